/* A solver of 64 cells that heeds a signal. With a folder, it saves there once it has been told
 * that its time is up. Without one, a timer's handler forks again and again while it sends. */
#define _XOPEN_SOURCE 700
#include <quorra/quorra.h>
#include <signal.h>
#include <stdio.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

enum { CELLS = 64 };
static volatile sig_atomic_t has_come;

static void on_signal(int number) {
  const pid_t child = number == SIGALRM ? fork() : -1;
  if (child == 0) _exit(0);
  if (child > 0) waitpid(child, NULL, 0);
  has_come = number;
}

static int time_is_up(void* unused) { return (void)unused, has_come == SIGUSR1; }

int main(int argc, char** argv) {
  static int64_t ids[CELLS];
  static double depth[CELLS];
  const struct itimerval soon = {{0, 0}, {0, 50}};
  struct sigaction action = {.sa_handler = on_signal};
  quorra_options options = QUORRA_OPTIONS_INIT;
  quorra_run* run;
  quorra_status status;
  sigaction(SIGALRM, &action, NULL);
  sigaction(SIGUSR1, &action, NULL);
  options.interrupted = time_is_up;
  for (int i = 0; i < CELLS; ++i) ids[i] = i, depth[i] = i;
  status = quorra_attach(&options, NULL, ids, CELLS, &run);
  if (!status) status = quorra_declare_footprint(run, NULL, CELLS);
  if (argc > 1) {
    if (!status) status = quorra_send_f64(run, "depth", 0, depth, CELLS);
    raise(SIGUSR1);
    if (!status) status = quorra_save(run, 1, argv[1]);
  } else {
    has_come = SIGALRM;
    for (int step = 0; !status && step < quorra_step_count(run); ++step) {
      if (has_come) has_come = 0, setitimer(ITIMER_REAL, &soon, NULL);
      status = quorra_send_f64(run, "depth", step, depth, CELLS);
    }
    signal(SIGALRM, SIG_IGN);
    if (!status) status = quorra_finish(run);
  }
  if (status) fprintf(stderr, "%s\n", quorra_error());
  quorra_detach(run);
  return status;
}
