#include "cluster/custody/roll_call.h"

#include <algorithm>

#include "cluster/roster/assignment.h"
#include "cluster/roster/gossip.h"
#include "cluster/roster/node_lock.h"
#include "platform/os/files.h"
#include "platform/os/os_disk.h"

namespace quorra::cluster {

RollCall call_the_roll(const study::StudyDirectory& directory, Roster& roster) {
  RollCall roll;
  const auto is_news = [&](const std::string& host) {
    return roster.absence(host) == Absence::kNone;
  };
  for (int call = 0; call == 0 || (call == 1 && std::ranges::any_of(roll.silent, is_news));
       ++call) {
    roll.up.merge(gossip_once(directory, roster).answering);
    roll.silent.clear();
    for (const NodeSpec& spec : active(roster, Role::kSupervisor)) {
      if (!roll.up.contains(spec.host_config.host)) roll.silent.insert(spec.host_config.host);
    }
  }
  return roll.up.empty() ? RollCall() : roll;
}

std::set<std::string> suspended_hosts(const Roster& roster, const RollCall& roll) {
  std::map<std::filesystem::path, std::string> hosts;
  std::vector<std::filesystem::path> locks;
  for (const NodeSpec& spec : roster.specs()) {
    if (!roll.silent.contains(spec.host_config.host) || !roster.is_running(spec.name)) continue;
    hosts[locks.emplace_back(roster.lock_file(spec.name))] = spec.host_config.host;
  }
  const std::set<std::filesystem::path> frozen = frozen_locks(locks);
  std::set<std::string> suspended;
  for (const std::filesystem::path& lock : frozen) suspended.insert(hosts.at(lock));
  for (const auto& [lock, host] : hosts) {
    if (!frozen.contains(lock) && NodeLock::holder(lock)) suspended.erase(host);
  }
  return suspended;
}

// The folders first, since without its locks the host is no longer known to be suspended.
void void_locks_of(const Roster& roster, const std::string& host) {
  std::vector<NodeSpec> specs = roster.specs();
  std::erase_if(specs, [&](const NodeSpec& spec) { return spec.host_config.host != host; });
  std::vector<std::filesystem::path> beside_data;  // which another copy of the study may hold
  for (const NodeSpec& spec : specs) {
    if (spec.role != Role::kRank || !sees_its_data(roster, spec)) continue;
    const std::filesystem::path folder = roster.data_dir(spec);
    void_disk_lock(folder);
    beside_data.emplace_back(roster.directory().place_outside(folder).value_or(folder)) += ".lock";
  }
  std::ranges::for_each(frozen_locks(beside_data), remove_file);
  for (const NodeSpec& spec : specs) remove_file(roster.lock_file(spec.name));
}

void pass_over_silent_hosts(Roster& roster, const RollCall& roll) {
  for (const std::string& host : roll.silent) {
    if (roster.absence(host) == Absence::kNone && !roster.is_running(supervisor_name(host))) {
      set_absent(roster, host, Absence::kSilent);
    }
  }
}

}  // namespace quorra::cluster
