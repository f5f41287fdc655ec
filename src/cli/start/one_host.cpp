#include "cli/start/one_host.h"

#include <fmt/core.h>

#include <thread>

#include "cli/operate/invitation.h"
#include "cli/operate/original.h"
#include "cli/operate/stopping.h"
#include "cli/operate/supervisors.h"
#include "cli/start/host_start.h"
#include "cli/start/opening.h"
#include "cluster/roster/assignment.h"
#include "study/config/study_file.h"

namespace quorra::cli {
namespace {

void join(const study::StudyDirectory& directory, cluster::Roster& roster,
          const study::Study& study, const Request& request, const HostStart& start) {
  const cluster::HostConfig& host_config = start.host_config;
  std::map<cluster::Role, uint32_t> to_add = start.decision.to_add;
  if (to_add.empty() && !request.counts.empty()) {
    fmt::print("Starting the nodes that {} had. To add more, repeat this once it is serving.\n",
               host_config.host);
  }
  const size_t arriving = std::ranges::count_if(request.to_replace, [&](const std::string& name) {
    return roster.spec(name).value().host_config.host != host_config.host;
  });
  check_room(directory, roster, study, host_config, to_add[cluster::Role::kRank] + arriving);

  cluster::configure_host(roster, host_config);
  for (const std::string& name : request.to_replace) {
    cluster::replace_rank(roster, name, host_config);
    fmt::print("Replaced {}\n", name);
  }
  for (const auto& [role, count] : to_add) {
    for (uint32_t i = 0; i < count; ++i) {
      fmt::print("Added {}\n", cluster::add_node(roster, role, host_config, true));
    }
  }
  if (request.command == Request::Command::kServer &&
      (!roster.wants(host_config.host) || roster.mode().reading))
    roster.set(cluster::ServerMode{cluster::ServerMode::Kind::kUp});
}

void stay(const study::StudyDirectory& directory, cluster::Roster& roster,
          const cluster::HostConfig& host_config) try {
  const std::atomic<bool>& stop_requested = cluster::catch_stop_signals();
  {
    Supervisors supervisors(directory, roster, {host_config}, {});
    supervisors.wait_until_listening();
    std::fflush(stdout);
    for (; !stop_requested && roster.wants(host_config.host); roster.refresh()) {
      supervisors.restart();
      std::this_thread::sleep_for(200ms);
    }
  }
  stop_here(directory, host_config.host);
} catch (const UserError&) {
  stop_here(directory, host_config.host);
  throw;
}

}  // namespace

bool start_host(const std::string& path, const std::string& invitation, const Request& request,
                Wait wait) {
  std::vector<cluster::MapItem> heard;
  // A boot line names an invitation only in case the directory is lost.
  const bool dispensable = request.command == Request::Command::kBoot &&
                           study::StudyDirectory::holds_study(path) &&
                           !std::filesystem::exists(invitation);
  if (!invitation.empty() && !dispensable) heard = accept_invitation(invitation, path);
  const study::StudyDirectory directory(path);
  std::optional<FileLock> setup = lock_for_setup(directory.path());
  cluster::catch_stop_signals();  // a host that is half added, or half started, is of no use
  const study::Study study = study::read_study(directory);
  const HostStart start = prepare_start(directory, study, request, heard);
  if (!start.decision.why_idle.empty()) {
    fmt::print("Nothing was started, since {}.\n", start.decision.why_idle);
    return true;
  }
  cluster::Roster roster(directory);
  NewHostGuard new_host(directory, roster, start.host_config.host);
  join(directory, roster, study, request, start);
  setup.reset();

  if (wait == Wait::kUntilStopped) {
    stay(directory, roster, start.host_config);
    new_host.dismiss();
    return true;
  }
  Supervisors supervisors(directory, roster, {start.host_config}, {});
  supervisors.wait_until_listening();
  new_host.dismiss();
  if (wait == Wait::kUntilListening) return true;
  if (!supervisors.wait_until_ready(std::nullopt)) return false;
  fmt::print("{} is serving {}.\n", start.host_config.host, directory.identity().name);
  return true;
}

}  // namespace quorra::cli
