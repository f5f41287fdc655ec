/* One rank of bench/library.py's solver. Usage: timed FOLDER STEPS. It uses MPI under mpirun. */
#include <quorra/quorra_mpi.h>
#include <stdio.h>
#include <time.h>

static void require(int succeeded) {
  if (succeeded) return;
  fprintf(stderr, "error: the solver failed. %s\n", quorra_error());
  exit(1);
}

int main(int argc, char** argv) {
  const char* rank = getenv("OMPI_COMM_WORLD_RANK");
  require(argc == 3);
  if (rank) MPI_Init(&argc, &argv);
  char path[4096];
  snprintf(path, sizeof path, "%s/%s", argv[1], rank ? rank : "0");
  FILE* file = fopen(path, "rb");
  uint64_t count = 0;
  require(file && fread(&count, sizeof count, 1, file) == 1);
  int64_t* ids = malloc(count * sizeof *ids);
  double* values = malloc(2 * count * sizeof *values);
  require(fread(ids, sizeof *ids, count, file) == count);
  require(fread(values, sizeof *values, 2 * count, file) == 2 * count);
  const int steps = atoi(argv[2]);
  if (rank) MPI_Barrier(MPI_COMM_WORLD);

  quorra_run* run = NULL;
  const clock_t began = clock();
  require((rank ? quorra_attach_mpi(NULL, MPI_COMM_WORLD, ids, count, &run)
                : quorra_attach(NULL, NULL, ids, count, &run)) == QUORRA_OK);
  const clock_t attached = clock();
  for (int step = 0; step < steps; ++step)
    require(quorra_send_f64(run, "depth", step, values + step % 2 * count, count) == QUORRA_OK);
  require(quorra_finish(run) == QUORRA_OK);
  quorra_detach(run);
  printf("%g %g\n", (double)(attached - began) / CLOCKS_PER_SEC,
         (double)(clock() - began) / CLOCKS_PER_SEC);
  if (rank) MPI_Finalize();
  free(ids);
  free(values);
  return fclose(file);
}
