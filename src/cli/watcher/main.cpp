// `quorra --watch-job` as a program of its own, which loads no library that a job does not need.
#include <sys/prctl.h>

#include <cstdio>
#include <string_view>

#include "launcher/files/job_watcher.h"
#include "study/directory/job_signals.h"

int main(int argc, char** argv) {
  prctl(PR_SET_NAME, "quorra");  // for `ps`, which in a bundle would name the dynamic loader
  if (argc > 2 && std::string_view(argv[1]) == quorra::study::kWatcherOption)
    return quorra::launcher::watch_job(argv + 2);
  std::fputs("The launcher starts this program around a job's command. Use `quorra`.\n", stderr);
  return 2;
}
