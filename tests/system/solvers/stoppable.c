/* One of the solvers of test_cut_runs.py, which says what its arguments are. */
#include <quorra/quorra.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>

int main(int count, char** argv) {
  if (count != 6) return 1;
  const char* const way = argv[1];
  const int last = atoi(argv[2]), by_time = atoi(argv[3]);
  const int declares = atoi(argv[4]), stops = atoi(argv[5]);
  const struct timespec at_once = {0};
  const int64_t cell = 0;
  sigset_t term;
  sigemptyset(&term);
  sigaddset(&term, SIGTERM);
  sigprocmask(SIG_BLOCK, &term, NULL);
  quorra_run* run;
  if (quorra_attach(NULL, NULL, &cell, 1, &run)) return 1;
  for (int send = 0;; ++send) {
    if (send == declares) quorra_ends_at(run, "depth", last);
    if (send == stops && !strcmp(way, "exit")) exit(0);
    if (send == stops && strcmp(way, "signal")) break;
    if (send == stops) raise(SIGTERM);
    if (sigtimedwait(&term, NULL, &at_once) > 0 || send / 2 > last) break;
    const char* const field = send % 2 ? "speed" : "depth";
    const double value = send + 1;
    by_time ? quorra_send_at_f64(run, field, send / 2, &value, 1)
            : quorra_send_f64(run, field, send / 2, &value, 1);
  }
  quorra_finish(run);
  quorra_detach(run);
}
