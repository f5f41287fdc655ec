#include <sys/prctl.h>

#include <csignal>

#include "cli/command.h"
#include "launcher/files/job_watcher.h"
#include "platform/os/descriptor_limit.h"
#include "study/directory/job_signals.h"

int main(int argc, char** argv) {
  prctl(PR_SET_NAME, "quorra");  // for `ps`, which in a bundle would name the dynamic loader
  if (argc > 2 && std::string_view(argv[1]) == quorra::study::kWatcherOption)
    return quorra::launcher::watch_job(argv + 2);
  std::signal(SIGPIPE, SIG_IGN);  // a peer that hangs up is an error code, not the end
  std::signal(SIGCHLD, SIG_DFL);  // if our parent ignores it, no child of ours has an exit code
  quorra::raise_descriptor_limit();
  return quorra::cli::Command::main(argc, argv);
}
