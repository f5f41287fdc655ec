/* What the Fortran module cannot do for itself: use a C macro, and convert a communicator. */
#include <quorra/quorra_mpi.h>
#include <stdlib.h>
#include <string.h>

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

/* The module's type of the same name. */
struct row {
  int dimensions, width;
  size_t count;
  const char *first, *last;
};

/* One of `step` and `time` is NULL. */
int quorra_fortran_send(quorra_run* run, const char* field, const struct row* row,
                        const int64_t* step, const double* time) {
  if (row->dimensions != 1) return quorra_refuse_send(run, "send takes an array of one dimension");
  const size_t count = row->count;
  const ptrdiff_t stride =
      count > 1 ? (row->last - row->first) / (ptrdiff_t)(count - 1) : row->width;
  char* copy = NULL;
  if (stride != row->width) {
    copy = (char*)malloc(count * (size_t)row->width);
    if (!copy) return quorra_refuse_send(run, "there is no memory to copy an array that has gaps");
    for (ptrdiff_t i = 0; i < (ptrdiff_t)count; ++i) {
      const char* const value = row->first + i * stride;
      row->width == 8 ? memcpy(copy + 8 * i, value, 8) : memcpy(copy + 4 * i, value, 4);
    }
  }
  const void* const values = copy ? copy : row->first;
  const double* const doubles = (const double*)values;
  const float* const floats = (const float*)values;
  quorra_status status;
  if (row->width == 8) {
    status = step ? quorra_send_f64(run, field, *step, doubles, count)
                  : quorra_send_at_f64(run, field, *time, doubles, count);
  } else {
    status = step ? quorra_send_f32(run, field, *step, floats, count)
                  : quorra_send_at_f32(run, field, *time, floats, count);
  }
  free(copy);
  return (int)status;
}
