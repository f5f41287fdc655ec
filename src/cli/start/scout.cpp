#include "cli/start/scout.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <random>
#include <sstream>
#include <thread>

#include "cli/operate/supervisors.h"
#include "cluster/roster/assignment.h"
#include "cluster/roster/host_config.h"
#include "platform/os/files.h"
#include "platform/os/held_folder.h"
#include "platform/os/process.h"
#include "study/directory/trust.h"

namespace quorra::cli {
namespace {

namespace fs = std::filesystem;

constexpr auto kTimeToAnswer = 30s;
constexpr int kCalls = 2;
constexpr char kAnswerSuffix[] = ".errors";
// A remote shell need pass back neither output nor exit code. So the host's errors come by a file,
// whose arrival also shows that it has finished.
//
// A stranger may lead a path elsewhere, so the host enters each book, and checks it, before it
// writes. Only a true one has the mark, which is its own name, and a mode that keeps them from
// planting it. `ls` gives the reason for a failure, which `cd` may not.
// The arguments are the host, the mark, and then a path and a mode for each book. The errors go
// into the first.
constexpr char kSign[] =
    R"sh(export LC_ALL=C; mark=$1; shift; enter() { cd "$1" 2> /dev/null || )sh"
    R"sh({ ls -d "$1/." > /dev/null && echo "cannot enter $1" >&2; return 1; }; )sh"
    R"sh([ -O . ] && [ "$(command -p stat -c %a .)" = "$2" ] && ls "$mark" > /dev/null; }; )sh"
    R"sh(enter "$1" "$2" || exit; )sh"
    R"sh(while [ $# -gt 0 ]; do (enter "$1" "$2" && touch "./$0"); shift 2; done 2> "./$0.part"; )sh"
    R"sh(mv "./$0.part" "./$0.errors")sh";

// A new folder in each of these, for the hosts to sign, which is removed afterwards.
class Books {
 public:
  explicit Books(const std::set<fs::path>& folders) : folders_(folders) {
    for (const fs::path& folder : folders_) {
      if (make_folder(in(folder))) create_empty_file(in(folder) / name_);
    }
  }
  Books(const Books&) = delete;
  ~Books() {
    std::error_code ignored;
    for (const fs::path& folder : folders_) fs::remove_all(reach(in(folder)), ignored);
  }

  fs::path in(const fs::path& folder) const { return folder / name_; }

  // The line for `host`, which is to leave its errors in the book in `first`.
  std::string line_to_sign(const std::string& host, const fs::path& first) const {
    std::vector<std::string> words = {"sh", "-c", kSign, host, name_};
    const auto add = [&](const fs::path& folder) {
      std::error_code error;
      const fs::perms mode = fs::status(reach(in(folder)), error).permissions();
      if (error && may_pass(error.value())) throw FileError("examine", in(folder), error.value());
      words.insert(words.end(), {in(folder), fmt::format("{:o}", static_cast<unsigned>(mode))});
    };
    add(first);
    for (const fs::path& folder : folders_) {
      if (folder != first) add(folder);
    }
    return shell_line(words);
  }

 private:
  const std::set<fs::path>& folders_;
  const std::string name_ = fmt::format(".seen-by.{:x}", std::random_device()());
};

// Only a path that leads nowhere, or into somebody else's folder, shows that it is another disk.
void check_errors(const std::string& host, const std::string& errors) {
  std::istringstream lines(errors);
  for (std::string line; std::getline(lines, line);) {
    const auto is_reason = [&](int code) { return line.ends_with(std::strerror(code)); };
    if (std::ranges::any_of(std::array{ENOENT, ENOTDIR, EACCES}, is_reason)) continue;
    throw UserError(fmt::format(
        "{} could not tell whether it sees the study's data: {}\n  Nothing was changed. Mend that, "
        "or leave the host out, and give this command again.",
        host, line));
  }
}

}  // namespace

Scout::Scout(const cluster::Roster& roster, const std::vector<cluster::HostConfig>& host_configs,
             std::string remote_shell)
    : roster_(roster), remote_shell_(std::move(remote_shell)) {
  for (const cluster::HostConfig& host_config : host_configs) {
    if (!cluster::is_this_machine(host_config.host)) remote_hosts_.insert(host_config.host);
  }
}

bool Scout::can_start(const std::string& host) { return sees(host, roster_.directory().path()); }

bool Scout::finds_data(const std::string& host, const cluster::NodeSpec& rank) {
  return cluster::sees_its_data(roster_, rank) && sees(host, roster_.outer_folder(rank));
}

bool Scout::sees(const std::string& host, const fs::path& folder) {
  if (!remote_hosts_.contains(host)) return true;
  if (!std::exchange(asked_, true)) ask_hosts();
  return seen_.contains({host, folder});
}

void Scout::ask_hosts() {
  std::set<fs::path> folders = {roster_.directory().path()};
  std::vector<HeldFolder> held;
  const study::Trust trust(roster_.directory().path());
  for (const cluster::NodeSpec& spec : roster_.specs()) {
    const fs::path outer = roster_.outer_folder(spec);
    if (outer.empty() || folders.contains(outer) || !is_there(outer)) continue;
    if (!spec.host_config.data_dir.empty()) {  // a link's target is held with the study
      const FolderOnTrial found(outer);
      if (!found || !trust.trusts_owner_of(found)) continue;
      held.push_back(found.hold());
    }
    folders.insert(outer);
  }
  std::set<std::string> unheard = remote_hosts_;
  for (int call = 0; call < kCalls && !unheard.empty(); ++call) {
    const Books books(folders);
    const fs::path answers = books.in(roster_.directory().path());
    {
      std::vector<std::jthread> calls;
      for (const std::string& host : unheard) {
        std::vector<std::string> words = remote_command(remote_shell_, host);
        words.push_back(books.line_to_sign(host, roster_.directory().path()));
        calls.emplace_back([words] { run_tool(words, own_environment(), kTimeToAnswer); });
      }
    }
    for (const std::string& host : std::exchange(unheard, {})) {
      const std::optional<std::string> errors = read_file(answers / (host + kAnswerSuffix));
      if (!errors) {
        unheard.insert(host);
        continue;
      }
      check_errors(host, *errors);
      for (const fs::path& folder : folders) {
        if (is_there(books.in(folder) / host)) seen_.emplace(host, folder);
      }
    }
  }
}

}  // namespace quorra::cli
