#include <sys/prctl.h>

#include <csignal>

#include "cli/command.h"
#include "platform/os/descriptor_limit.h"

int main(int argc, char** argv) {
  prctl(PR_SET_NAME, "quorra");   // for `ps`, which in a bundle would name the dynamic loader
  std::signal(SIGPIPE, SIG_IGN);  // a peer that hangs up is an error code, not the end
  std::signal(SIGCHLD, SIG_DFL);  // if our parent ignores it, no child of ours has an exit code
  quorra::raise_descriptor_limit();
  return quorra::cli::Command::main(argc, argv);
}
