/* A flood that fills a channel. Usage: mpirun -n 4 solver_c INFLOW */
#include <quorra/quorra_mpi.h>
#include <stdio.h>

enum { kCells = 1000 };

static void check(quorra_status status) {
  if (status == QUORRA_OK) return;
  fprintf(stderr, "error: %s\n", quorra_error());
  MPI_Abort(MPI_COMM_WORLD, 1);
}

int main(int argc, char** argv) {
  int rank, ranks;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  const double inflow = argc > 1 ? atof(argv[1]) : 100;

  /* Any partition will do. Here the cells are dealt out like cards. */
  int64_t cell_ids[kCells];
  double centres[kCells];
  size_t count = 0;
  for (int cell = rank; cell < kCells; cell += ranks) cell_ids[count++] = cell;

  /* With the cells' centres, Quorra can refuse a run whose mesh is not the study's. */
  for (size_t i = 0; i < count; ++i) centres[i] = cell_ids[i] + 0.5;
  quorra_options options = QUORRA_OPTIONS_INIT;
  options.centres = centres;
  options.axes = 1;

  quorra_run* run;
  check(quorra_attach_mpi(&options, MPI_COMM_WORLD, cell_ids, count, &run));
  for (int step = 0; step < quorra_step_count(run); ++step) {
    double depth[kCells];
    for (size_t i = 0; i < count; ++i) depth[i] = inflow * (step + 1) / (cell_ids[i] + 100);
    check(quorra_send_f64(run, "depth", step, depth, count));
  }
  check(quorra_finish(run));
  quorra_detach(run);
  return MPI_Finalize();
}
