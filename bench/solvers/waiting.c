// Usage: solver CELLS. It sends the values of harness/waits/studies.py, and prints when it began,
// had attached, had sent, was acknowledged and had detached. With no cells it only starts.
#include <quorra/quorra.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

static double now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec + time.tv_nsec * 1e-9;
}

static void check(quorra_status status) {
  if (status != QUORRA_OK) fprintf(stderr, "%s\n", quorra_error()), exit(1);
}

static double value_of(uint64_t run, uint64_t step, uint64_t cell) {
  const uint64_t mixer = 0x9e3779b97f4a7c15, bits = (run << 48 | step << 32 | cell) * mixer;
  return ((bits ^ bits >> 32) * mixer >> 40) / 1048576.0;
}

int main(int argc, char** argv) {
  const size_t cells = argc == 2 ? atol(argv[1]) : 0;
  if (cells == 0) return 0;
  int64_t* ids = malloc(cells * sizeof *ids);
  double* values = malloc(cells * sizeof *values);
  for (size_t i = 0; i < cells; ++i) ids[i] = i;
  const uint64_t number = atol(getenv("QUORRA_RUN"));
  quorra_run* run;
  const double began = now();
  check(quorra_attach(NULL, NULL, ids, cells, &run));
  const double attached = now();
  for (int step = 0; step < quorra_step_count(run); ++step) {
    for (size_t i = 0; i < cells; ++i) values[i] = value_of(number, step, i);
    check(quorra_send_f64(run, "depth", step, values, cells));
  }
  const double sent = now();
  check(quorra_finish(run));
  const double finished = now();
  quorra_detach(run);
  printf("times %.6f %.6f %.6f %.6f %.6f\n", began, attached, sent, finished, now());
}
