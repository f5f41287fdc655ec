#include "cli/start/scout.h"

#include <fmt/format.h>

#include <random>
#include <thread>

#include "cli/operate/supervisors.h"
#include "cluster/roster/host_config.h"
#include "platform/os/files.h"
#include "platform/os/held_folder.h"
#include "platform/os/process.h"

namespace quorra::cli {
namespace {

namespace fs = std::filesystem;

constexpr auto kTimeToAnswer = 30s;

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
  return is_there(roster_.data_dir(rank)) && sees(host, rank.host_config.data_dir);
}

bool Scout::sees(const std::string& host, const fs::path& folder) {
  if (!remote_hosts_.contains(host)) return true;
  if (!std::exchange(asked_, true)) ask_hosts();
  return seen_.contains({host, folder});
}

void Scout::ask_hosts() {
  std::set<fs::path> folders = {roster_.directory().path()};
  for (const cluster::NodeSpec& spec : roster_.specs()) {
    if (!spec.host_config.data_dir.empty() && is_there(spec.host_config.data_dir))
      folders.insert(spec.host_config.data_dir);
  }
  const std::string book = fmt::format(".seen-by.{:x}", std::random_device()());
  for (const fs::path& folder : folders) make_folder(folder / book);
  {
    std::vector<std::jthread> calls;
    for (const std::string& host : remote_hosts_) {
      std::vector<std::string> sign = {"touch"};
      for (const fs::path& folder : folders) sign.push_back(folder / book / host);
      std::vector<std::string> words = remote_command(remote_shell_, host);
      words.push_back(shell_line(sign));
      calls.emplace_back([words] { run_tool(words, own_environment(), kTimeToAnswer); });
    }
  }
  for (const fs::path& folder : folders) {
    std::error_code unseen;
    for (const std::string& host : remote_hosts_) {
      if (fs::exists(reach(folder / book / host), unseen)) seen_.emplace(host, folder);
    }
    fs::remove_all(reach(folder / book), unseen);
  }
}

}  // namespace quorra::cli
