/* bench/saves.py's solver. Usage: saved CELLS. The first time it sends every step and saves, and
 * the second it resumes and finishes. It prints the seconds that the save or the resume took. */
#include <quorra/quorra.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

static double now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return (double)time.tv_sec + 1e-9 * (double)time.tv_nsec;
}

int main(int argc, char** argv) {
  const size_t count = strtoul(argv[argc - 1], NULL, 10);
  int64_t* ids = malloc(count * sizeof *ids);
  float* values = malloc(count * sizeof *values);
  for (size_t cell = 0; cell < count; ++cell) ids[cell] = (int64_t)cell;
  quorra_run* run = NULL;
  if (quorra_attach(NULL, NULL, ids, count, &run) != QUORRA_OK) abort();
  int64_t found = 0;
  double began = now();
  quorra_status status = quorra_resume(run, QUORRA_NEWEST, NULL, &found);
  if (found < 0) {
    for (int64_t step = 0; step < quorra_step_count(run); ++step) {
      for (size_t cell = 0; cell < count; ++cell) values[cell] = (float)(ids[cell] + step);
      quorra_send_f32(run, "depth", step, values, count);
    }
    began = now();
    status = quorra_save(run, 0, NULL);
  }
  printf("%g\n", now() - began);
  if (found >= 0) status = quorra_finish(run);
  quorra_detach(run);
  free(ids);
  free(values);
  return (int)status;
}
