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

namespace quorra::cli {
namespace {

namespace fs = std::filesystem;

constexpr auto kTimeToAnswer = 30s;
constexpr int kCalls = 2;
constexpr char kAnswerSuffix[] = ".errors";
// A remote shell need pass back neither output nor exit code. So the host's errors come by a file,
// whose arrival also shows that it has finished.
constexpr char kSign[] = R"(LC_ALL=C touch "$@" 2> "$0.part"; mv "$0.part" "$0")";

// A new folder in each of these, for the hosts to sign, which is removed afterwards.
class Books {
 public:
  explicit Books(const std::set<fs::path>& folders) : folders_(folders) {
    for (const fs::path& folder : folders_) make_folder(in(folder));
  }
  Books(const Books&) = delete;
  ~Books() {
    std::error_code ignored;
    for (const fs::path& folder : folders_) fs::remove_all(reach(in(folder)), ignored);
  }

  fs::path in(const fs::path& folder) const { return folder / name_; }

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
  for (const cluster::NodeSpec& spec : roster_.specs()) {
    if (const fs::path outer = roster_.outer_folder(spec); !outer.empty() && is_there(outer))
      folders.insert(outer);
  }
  std::set<std::string> unheard = remote_hosts_;
  for (int call = 0; call < kCalls && !unheard.empty(); ++call) {
    const Books books(folders);
    const fs::path answers = books.in(roster_.directory().path());
    {
      std::vector<std::jthread> calls;
      for (const std::string& host : unheard) {
        std::vector<std::string> sign = {"sh", "-c", kSign, answers / (host + kAnswerSuffix)};
        for (const fs::path& folder : folders) sign.push_back(books.in(folder) / host);
        std::vector<std::string> words = remote_command(remote_shell_, host);
        words.push_back(shell_line(sign));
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
