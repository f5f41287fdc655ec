/* Rank r has cell 2r + 1, but the last has none. It declares the number in its first argument. */
#include <quorra/quorra_mpi.h>
#include <stdlib.h>

int main(int argc, char** argv) {
  int rank, size;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  const int64_t id = 2 * rank + 1;
  const float value = (float)id;
  const size_t count = rank < size - 1;
  quorra_run* run;
  if (quorra_attach_mpi(NULL, MPI_COMM_WORLD, &id, count, &run)) return 1;
  quorra_declare_footprint(run, NULL, atoi(argv[1]));
  quorra_send_f32(run, "depth", 0, &value, count);
  const quorra_status status = quorra_finish(run);
  quorra_detach(run);
  MPI_Finalize();
  return (int)status;
}
