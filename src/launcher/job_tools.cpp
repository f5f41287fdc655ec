#include "launcher/job_tools.h"

#include <fmt/core.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <random>

#include "platform/os/files.h"
#include "platform/os/held_folder.h"

namespace quorra::launcher {
namespace {

namespace fs = std::filesystem;

constexpr char kToolsVariable[] = "QUORRA_JOB_TOOLS";  // from the work directory
constexpr char kTools[] = ".quorra-tools";
constexpr char kMarks[] = ".running";
// Debian's sh would drop the functions that a script exports for -exec. With -p, bash passes them
// on, and reads no BASH_ENV.
constexpr char kTool[] = R"sh(#!/bin/bash -p
set +p
{1}
exec -a {0} "$(PATH=$PATH:/usr/bin:/bin; PATH=${{PATH##*/.quorra-tools:}}; type -P {0})" "$@"
)sh";
constexpr char kBeforeFind[] =
    R"sh(for start do [ -e "$start" ] && : "$start"/.quorra-walked/*; done)sh";
// A question about the checkout's state is put to the user's own.
constexpr char kBeforeGit[] = R"sh(top=$(cd -P "${0%/*}/.." && pwd) here=$(pwd -P) last=
for word do [[ $word = -* || $last = -[Cc] ]] || break; last=$word; done
if [[ $word =~ ^(describe|status|diff|diff-index|diff-files)$ && $* != *--no-index* &&
      $(git -C "$([ "$1" = -C ] && echo "$2")" rev-parse --absolute-git-dir) != "$top"/* ]] 2>&-
then
  while [[ $here = "$top"/* && ! -d ${here#"$top"} ]]; do here=${here%/*}; done
  cd "${here#"$top"}/" && set -- --no-optional-locks "${@#"$top"}"
fi)sh";

}  // namespace

void add_tools(const fs::path& top, JobSpec& spec, bool is_guarded, bool has_git) {
  const fs::path full = top / kTools, tools = full.lexically_relative(spec.work_dir);
  const auto add = [&](const char* name, const char* first) {
    replace_hint(full / name, fmt::format(kTool, name, first));
    fs::permissions(reach(full / name), fs::perms::owner_all);
  };
  add("find", kBeforeFind);
  if (has_git) add("git", kBeforeGit);
  // Only a full path holds on other nodes, but in a guarded study a stranger might lead it
  // elsewhere.
  const bool splits_a_path = full.native().find(':') != std::string::npos;
  spec.environment[kToolsVariable] = is_guarded || splits_a_path ? tools : full;
}

fs::path begin_command() {
  const char *const way = std::getenv(kToolsVariable), *const path = std::getenv("PATH");
  if (!way) return {};
  const fs::path tools = fs::path(fmt::format("/proc/{}/cwd", ::getpid())) / way;
  const std::string rest = path && *path ? path : "/usr/local/bin:/usr/bin:/bin";
  ::setenv("PATH", (tools.native() + ':' + rest).c_str(), 1);
  fs::path mark = tools / kMarks / std::to_string(std::random_device()());
  ::mkdir(mark.parent_path().c_str(), 0755);
  std::ofstream(mark).close();
  return mark;
}

CommandState state_of_command(const fs::path& top) {
  if (!is_there_now(top / kTools / kMarks)) return CommandState::kUnwatched;
  return list_folder(top / kTools / kMarks).empty() ? CommandState::kEnded
                                                    : CommandState::kRunningOrKilled;
}

fs::file_time_type end_of_command(const fs::path& top) {
  return fs::last_write_time(reach(top / kTools / kMarks));
}

bool is_by_a_signal(int wait_status) {
  const int signal = WEXITSTATUS(wait_status) - 128;
  return !WIFEXITED(wait_status) || (signal > 0 && signal < NSIG);
}

}  // namespace quorra::launcher
