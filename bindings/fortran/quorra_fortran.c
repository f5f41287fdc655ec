/* What the Fortran module cannot do for itself: use a C macro, and convert a communicator. */
#include <quorra/quorra_mpi.h>

/* `comm`, `dir` and `centres` may be NULL, and `run` negative. */
int quorra_fortran_attach(const MPI_Fint* comm, const char* dir, int64_t run,
                          const int64_t* cell_ids, size_t count, const double* centres, size_t axes,
                          quorra_run** handle) {
  quorra_options options = QUORRA_OPTIONS_INIT;
  options.dir = dir;
  options.run = run;
  options.centres = centres;
  options.axes = axes;
  if (!comm) return quorra_attach(&options, NULL, cell_ids, count, handle);
  return quorra_attach_mpi(&options, MPI_Comm_f2c(*comm), cell_ids, count, handle);
}
