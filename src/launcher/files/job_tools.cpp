#include "launcher/files/job_tools.h"

#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <iterator>
#include <random>

#include "platform/os/files.h"
#include "platform/os/held_folder.h"
#include "platform/os/process.h"

namespace quorra::launcher {
namespace {

namespace fs = std::filesystem;

constexpr char kToolsVariable[] = "QUORRA_JOB_TOOLS";  // from the work directory
constexpr char kMarksVariable[] = "QUORRA_JOB_MARKS";  // likewise, and never a full path
constexpr char kTools[] = ".quorra-tools";
constexpr char kMarks[] = ".running";
constexpr char kLeftovers[] = ".leftovers";
// Debian's sh would drop the functions that a script exports for -exec. With -p, bash passes them
// on, and reads no BASH_ENV.
constexpr char kTool[] = R"sh(#!/bin/bash -p
set +p
{ : >"${0%/*}/.searched"; } 2>/dev/null
for start do [ -e "$start" ] && : "$start"/.quorra-walked/*; done
words=("$@")
[ "${0##*/}" != find ] || for at in "${!words[@]}"; do
  case ${words[at]} in -[HLP]) continue ;; [-\(!]*) break ;; esac
  [[ -L ${words[at]} && $(readlink -- "${words[at]}") = */. ]] && words[at]+=/
done
exec -a "${0##*/}" "$(PATH=$PATH:/usr/bin:/bin; PATH=${PATH##*/.quorra-tools:}; command -v "${0##*/}")" "${words[@]}"
)sh";
// Like find, these pass over a link without following it.
constexpr std::array kUnpackers = {"gzip", "gunzip", "pigz", "unpigz", "xz",    "unxz",
                                   "lzma", "unlzma", "zstd", "unzstd", "bzip2", "bunzip2"};
constexpr std::array kPacked = {".gz",   ".tgz", ".z",    ".Z",   ".xz",  ".txz",
                                ".lzma", ".zst", ".tzst", ".bz2", ".tbz2"};

}  // namespace

bool is_packed(const fs::path& file) {
  return std::ranges::count(kPacked, file.extension().native()) > 0;
}

bool may_be_unpacked(const study::UncopiedInputs& inputs) {
  return std::ranges::any_of(
      inputs.dead_ends, [](const study::DeadEnd& dead_end) { return is_packed(dead_end.path); });
}

void add_tools(const fs::path& top, JobSpec& spec, bool is_guarded, bool with_unpackers) {
  const fs::path full = top / kTools, tools = full.lexically_relative(spec.work_dir);
  replace_hint(full / "find", kTool);
  fs::permissions(reach(full / "find"), fs::perms::owner_all);
  for (const char* name : kUnpackers) {
    if (with_unpackers && on_search_path(name)) fs::create_symlink("find", reach(full / name));
  }
  spec.environment[kMarksVariable] = tools / kMarks;
  // Only a full path holds on other nodes, but in a guarded study a stranger might lead it
  // elsewhere.
  const bool splits_a_path = full.native().find(':') != std::string::npos;
  spec.environment[kToolsVariable] = is_guarded || splits_a_path ? tools : full;
}

fs::path begin_command() {
  const char *const way = std::getenv(kToolsVariable), *const path = std::getenv("PATH");
  const char* const marks = std::getenv(kMarksVariable);
  if (!way || !marks) return {};
  const fs::path tools = fs::path(fmt::format("/proc/{}/cwd", ::getpid())) / way;
  const std::string rest = path && *path ? path : "/usr/local/bin:/usr/bin:/bin";
  ::setenv("PATH", (tools.native() + ':' + rest).c_str(), 1);
  fs::path mark = fs::path(marks) / std::to_string(std::random_device()());
  ::mkdir(marks, 0755);
  std::ofstream(mark).close();
  return mark;
}

void note_leftovers(const fs::path& mark, const std::vector<uint64_t>& outputs) {
  if (mark.empty()) return;
  std::ofstream(mark.parent_path().parent_path() / kLeftovers)
      << fmt::to_string(fmt::join(outputs, " "));
}

std::vector<uint64_t> outputs_of_leftovers(const fs::path& top) {
  std::ifstream note(reach(top / kTools / kLeftovers));
  return {std::istream_iterator<uint64_t>(note), {}};
}

bool may_have_leftovers(const fs::path& top) {
  return state_of_command(top) == CommandState::kRunningOrKilled ||
         is_there_now(top / kTools / kLeftovers);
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
