#include "cluster/roster/assignment.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "platform/os/files.h"

namespace quorra::cluster {
namespace {

uint32_t ports_of(Role role) {
  return role == Role::kEtcd ? 3 : role == Role::kCoordinator ? 2 : 1;
}

uint16_t free_port(const Roster& roster, const NodeSpec& spec) {
  if (spec.host_config.base_port == 0) return 0;
  std::set<uint32_t> taken;
  for (const NodeSpec& other : roster.specs()) {
    if (other.host_config.host != spec.host_config.host || other.name == spec.name) continue;
    for (uint32_t i = 0; other.port && i < ports_of(other.role); ++i) taken.insert(other.port + i);
  }
  uint32_t port = spec.host_config.base_port;
  const auto clashes = [&] {
    return taken.lower_bound(port) != taken.lower_bound(port + ports_of(spec.role));
  };
  while (clashes()) ++port;
  if (port + ports_of(spec.role) > 65536) {
    throw UserError(
        fmt::format("{} would need a port above 65535.\n  Lower the base port.", spec.name));
  }
  return static_cast<uint16_t>(port);
}

// A node's data stays where it is.
void move_to(Roster& roster, NodeSpec spec, const HostConfig& host_config) {
  const HostConfig old = std::exchange(spec.host_config, host_config);
  spec.host_config.data_dir = old.data_dir;
  if (old.host != host_config.host || old.base_port != host_config.base_port)
    spec.port = free_port(roster, spec);
  roster.set(spec);
}

void add_spec(Roster& roster, const std::string& name, Role role, const HostConfig& host_config) {
  const std::vector<NodeSpec> specs = roster.specs();
  NodeSpec spec{name, role, host_config, 0, specs.empty() ? 0 : specs.back().queue + 1};
  spec.port = free_port(roster, spec);
  roster.set(spec);
}

}  // namespace

std::vector<NodeSpec> active(const Roster& roster, Role role, const std::string& host) {
  std::vector<NodeSpec> specs = roster.specs();
  std::erase_if(specs, [&](const NodeSpec& spec) {
    return spec.role != role || spec.state != NodeSpec::State::kActive ||
           (!host.empty() && spec.host_config.host != host);
  });
  return specs;
}

bool uses_this_directory(const Roster& roster, const std::string& host) {
  return is_there(roster.lock_file(supervisor_name(host)));
}

void configure_host(Roster& roster, const HostConfig& host_config) {
  const std::string name = supervisor_name(host_config.host);
  if (active(roster, Role::kSupervisor, host_config.host).empty()) {
    add_spec(roster, name, Role::kSupervisor, host_config);
  }
  if (!uses_this_directory(roster, host_config.host)) FileLock::try_take(roster.lock_file(name));
  for (NodeSpec spec : roster.specs()) {
    if (spec.host_config.host != host_config.host || spec.state == NodeSpec::State::kRetired)
      continue;
    if (spec.role == Role::kSupervisor)
      spec.host_config.data_dir = host_config.data_dir;  // for new nodes
    move_to(roster, spec, host_config);
  }
}

std::string add_node(Roster& roster, Role role, const HostConfig& host_config, bool joining) {
  const std::string stem = name_of(role) + (joining ? "-" + host_config.host : "");
  for (uint32_t number = 0;; ++number) {
    const std::string name = fmt::format("{}-{}", stem, number);
    if (roster.spec(name)) continue;
    add_spec(roster, name, role, host_config);
    return name;
  }
}

void replace_rank(Roster& roster, const std::string& name, const HostConfig& host_config) {
  NodeSpec spec = roster.spec(name).value();
  spec.host_config.data_dir = host_config.data_dir;
  move_to(roster, spec, host_config);
}

void adopt_abandoned_nodes(Roster& roster, const std::vector<HostConfig>& host_configs,
                           const std::set<std::string>& answering) {
  for (NodeSpec supervisor : active(roster, Role::kSupervisor)) {
    const std::string& host = supervisor.host_config.host;
    if (std::ranges::count(host_configs, host, &HostConfig::host) || answering.contains(host))
      continue;
    if (!uses_this_directory(roster, host)) continue;
    if (roster.is_running(supervisor.name)) continue;
    bool emptied = true;
    for (const NodeSpec& spec : roster.specs()) {
      if (spec.host_config.host != host || spec.state == NodeSpec::State::kRetired) continue;
      if (spec.role == Role::kSupervisor) continue;
      const bool out_of_reach = spec.role == Role::kRank && !spec.host_config.data_dir.empty() &&
                                !is_there(roster.data_dir(spec));
      if (out_of_reach || roster.is_running(spec.name)) {
        emptied = false;
      } else {
        move_to(roster, spec, least_busy(roster, spec.role, host_configs));
      }
    }
    if (emptied) {
      supervisor.state = NodeSpec::State::kRetired;
      roster.set(supervisor);
    }
  }
}

const HostConfig& least_busy(const Roster& roster, Role role,
                             const std::vector<HostConfig>& host_configs) {
  if (host_configs.size() == 1) return host_configs.front();
  std::map<std::string, size_t> load;
  for (const NodeSpec& spec : active(roster, role)) ++load[spec.host_config.host];
  return *std::ranges::min_element(
      host_configs, {}, [&](const HostConfig& host_config) { return load[host_config.host]; });
}

}  // namespace quorra::cluster
