#include "cluster/roster/assignment.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "platform/os/files.h"
#include "study/directory/stamp.h"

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

void add_spec(Roster& roster, NodeSpec spec) {
  const std::vector<NodeSpec> specs = roster.specs();
  spec.queue = specs.empty() ? 0 : specs.back().queue + 1;
  spec.port = free_port(roster, spec);
  roster.set(spec);
}

std::string unused_name(const Roster& roster, Role role, const std::string& joining_host) {
  const std::string stem = name_of(role) + (joining_host.empty() ? "" : "-" + joining_host);
  for (uint32_t number = 0;; ++number) {
    if (std::string name = fmt::format("{}-{}", stem, number); !roster.spec(name)) return name;
  }
}

// Of those that use this directory, since only they leave their nodes' data within reach.
std::set<std::string> stopped_hosts(const Roster& roster, const std::set<std::string>& answering) {
  std::set<std::string> hosts;
  for (const NodeSpec& spec : roster.specs()) {
    const std::string& host = spec.host_config.host;
    if (spec.role == Role::kSupervisor && !answering.contains(host) &&
        roster.is_shared_with(host) && !roster.is_running(spec.name)) {
      hosts.insert(host);
    }
  }
  return hosts;
}

// Less their supervisors.
std::vector<NodeSpec> nodes_on(const Roster& roster, const std::set<std::string>& hosts) {
  return roster.specs([&](const NodeSpec& spec) {
    return hosts.contains(spec.host_config.host) && spec.role != Role::kSupervisor &&
           spec.state != NodeSpec::State::kRetired;
  });
}

// For a node whose host has stopped. Only a rank needs its data.
bool can_move(const Roster& roster, const NodeSpec& spec, const std::string& host,
              const FindsData& finds_data) {
  if (roster.is_running(spec.name)) return false;
  if (spec.role != Role::kRank || roster.outer_folder(spec).empty()) return true;
  if (!is_there(roster.data_dir(spec))) return finds_data && finds_data(host, spec);
  return sees_its_data(roster, spec) && (!finds_data || finds_data(host, spec));
}

struct Move {
  NodeSpec spec;
  HostConfig taker;
};

// A move that is `allowed`, and narrows a gap between two of the hosts. The emptiest host takes
// first, from the fullest, and the node that is last in the queue.
std::optional<Move> evening_move(
    const Roster& roster, Role role, std::vector<HostConfig> host_configs,
    const std::function<bool(const NodeSpec&, const std::string& host)>& allowed) {
  std::map<std::string, std::vector<NodeSpec>> nodes;
  for (const NodeSpec& spec : active(roster, role)) nodes[spec.host_config.host].push_back(spec);
  const auto load = [&](const HostConfig& host_config) { return nodes[host_config.host].size(); };
  std::ranges::stable_sort(host_configs, {}, load);
  for (const HostConfig& taker : host_configs) {
    for (auto giver = host_configs.rbegin(); load(*giver) > load(taker) + 1; ++giver) {
      const std::vector<NodeSpec>& specs = nodes[giver->host];
      const auto found = std::find_if(specs.rbegin(), specs.rend(), [&](const NodeSpec& spec) {
        return allowed(spec, taker.host);
      });
      if (found != specs.rend()) return Move{*found, taker};
    }
  }
  return std::nullopt;
}

}  // namespace

bool is_first_start(const Roster& roster) {
  return !roster.start_keys() && !roster.definition_of_format_7();
}

bool has_been_used(const Roster& roster) {
  return std::ranges::any_of(roster.specs(), [&](const NodeSpec& spec) {
    return spec.role == Role::kSupervisor && roster.is_shared_with(spec.host_config.host);
  });
}

std::vector<NodeSpec> active(const Roster& roster, Role role, const std::string& host) {
  std::vector<NodeSpec> specs = roster.specs();
  std::set<std::string> drained;
  for (const NodeSpec& spec : specs) {
    if (spec.role == Role::kSupervisor && spec.state == NodeSpec::State::kRetired)
      drained.insert(spec.host_config.host);
  }
  std::erase_if(specs, [&](const NodeSpec& spec) {
    return spec.role != role || spec.state != NodeSpec::State::kActive ||
           drained.contains(spec.host_config.host) ||
           (!host.empty() && spec.host_config.host != host);
  });
  return specs;
}

bool sees_its_data(const Roster& roster, const NodeSpec& rank) {
  if (!is_there(roster.data_dir(rank))) return false;
  const std::optional<study::Stamp> stamp = study::stamp_in(roster.data_dir(rank));
  const uint64_t starts = roster.starts(rank.name);
  return !stamp || starts == Roster::kAnyStarts ||
         study::Stamp::folder_of(stamp->starts) >= study::Stamp::folder_of(starts);
}

void configure_host(Roster& roster, const HostConfig& host_config) {
  const std::string name = supervisor_name(host_config.host);
  if (active(roster, Role::kSupervisor, host_config.host).empty()) {
    add_spec(roster, {name, Role::kSupervisor, host_config});
  }
  roster.share_with(host_config.host);
  roster.set(host_config.host, Absence::kNone);
  for (NodeSpec spec : roster.specs()) {
    if (spec.host_config.host != host_config.host || spec.state == NodeSpec::State::kRetired)
      continue;
    if (spec.role == Role::kSupervisor) {
      spec.host_config.data_dir = host_config.data_dir;  // for new nodes
      spec.lent = false;
    }
    move_to(roster, spec, host_config);
  }
}

void lend(Roster& roster, const std::string& host) {
  NodeSpec supervisor = roster.spec(supervisor_name(host)).value();
  supervisor.lent = true;
  roster.set(supervisor);
}

std::string add_node(Roster& roster, Role role, const HostConfig& host_config, bool joining) {
  const bool knows_all = !joining && hosts_apart(roster).empty();
  const std::string name = unused_name(roster, role, knows_all ? "" : host_config.host);
  add_spec(roster, {name, role, host_config});
  return name;
}

void add_last_resorts(Roster& roster, HostConfig host_config) {
  host_config.data_dir.clear();
  for (const Role role : {Role::kCoordinator, Role::kEtcd}) {
    if (!active(roster, role, host_config.host).empty()) continue;
    add_spec(roster, {.name = unused_name(roster, role, host_config.host),
                      .role = role,
                      .host_config = host_config,
                      .last_resort = true});
  }
}

void replace_rank(Roster& roster, NodeSpec rank, const HostConfig& host_config) {
  rank.host_config.data_dir = host_config.data_dir;
  rank.home.reset();
  rank.state = std::min(rank.state, NodeSpec::State::kLeaving);
  move_to(roster, rank, host_config);
  roster.set_anew(roster.spec(rank.name).value());
}

void keep_only_ranks(Roster& roster, size_t count) {
  std::vector<NodeSpec> ranks = active(roster, Role::kRank);
  std::map<std::string, size_t> load;
  for (const NodeSpec& rank : ranks) ++load[rank.host_config.host];
  const auto crowding = [&](const NodeSpec& rank) { return load[rank.host_config.host]; };
  std::ranges::reverse(ranks);
  while (ranks.size() > count) {
    const auto next = std::ranges::max_element(ranks, {}, crowding);
    --load[next->host_config.host];
    roster.set(*next, NodeSpec::State::kLeaving);
    ranks.erase(next);
  }
}

void keep_enough_ranks(Roster& roster, const std::string& host, size_t least) {
  for (const NodeSpec& spec : roster.specs()) {
    if (spec.role != Role::kRank || spec.state != NodeSpec::State::kLeaving ||
        spec.host_config.host != host || active(roster, Role::kRank).size() >= least)
      continue;
    roster.set(spec, NodeSpec::State::kActive);
  }
}

void check_keeps_second_host(const Roster& roster, const std::vector<NodeSpec>& given_up,
                             const std::string& heir, const std::set<std::string>& up) {
  std::set<std::string> others, lost;
  for (const NodeSpec& rank : active(roster, Role::kRank)) others.insert(rank.host_config.host);
  for (const NodeSpec& spec : given_up) {
    if (spec.role == Role::kRank) lost.insert(spec.host_config.host);
  }
  lost.erase(heir);
  std::erase_if(others, [&](const std::string& host) {
    return host == heir || (lost.contains(host) && !up.contains(host));
  });
  const auto is_up = [&](const std::string& host) { return up.contains(host); };
  if (lost.empty() || others.empty() || std::ranges::any_of(others, is_up)) return;
  throw UserError(fmt::format(
      "that would leave every copy on {}, since {} does not answer.\n  No rank was replaced. Bring "
      "that back first. If it is gone too, name it, or its ranks, in the same command.",
      heir, fmt::join(others, ", ")));
}

void adopt_abandoned_nodes(Roster& roster, const std::vector<HostConfig>& host_configs,
                           const std::set<std::string>& answering, const FindsData& finds_data) {
  std::set<std::string> left = stopped_hosts(roster, answering);
  for (const HostConfig& host_config : host_configs) left.erase(host_config.host);
  const std::vector<NodeSpec> nodes = nodes_on(roster, left);
  // A host that has no server is there to relay or to run solvers, which no other does in its
  // place.
  std::set<std::string> emptied = left;
  std::erase_if(emptied, [&](const std::string& host) {
    const NodeSpec supervisor = roster.spec(supervisor_name(host)).value();
    return !supervisor.lent && !supervisor.home &&
           std::ranges::none_of(nodes, [&](const NodeSpec& spec) {
             return spec.host_config.host == host && spec.role != Role::kLauncher;
           });
  });
  for (NodeSpec spec : nodes) {
    std::vector<HostConfig> takers = host_configs;
    std::erase_if(takers, [&](const HostConfig& taker) {
      return !can_move(roster, spec, taker.host, finds_data);
    });
    if (takers.empty()) {
      emptied.erase(spec.host_config.host);
    } else {
      spec.home.reset();
      move_to(roster, spec, least_busy(roster, spec.role, takers));
    }
  }
  for (const NodeSpec& supervisor : active(roster, Role::kSupervisor)) {
    if (emptied.contains(supervisor.host_config.host))
      roster.set(supervisor, NodeSpec::State::kRetired);
  }
}

void spread_nodes(Roster& roster, const std::vector<HostConfig>& host_configs,
                  const std::set<std::string>& answering, const FindsData& finds_data,
                  const std::function<bool(const std::string& host)>& can_start) {
  const std::set<std::string> stopped = stopped_hosts(roster, answering);
  const auto may_move = [&](const NodeSpec& spec, const std::string& host) {
    return stopped.contains(spec.host_config.host) && can_move(roster, spec, host, finds_data);
  };
  for (const Role role : {Role::kRank, Role::kCoordinator, Role::kEtcd}) {
    const std::vector<HostConfig> hosts =
        role == Role::kRank ? host_configs : hosts_open_to(roster, role, host_configs);
    while (const auto move = evening_move(roster, role, hosts, may_move))
      move_to(roster, move->spec, move->taker);

    std::set<std::string> lacking;
    if (active(roster, role).empty()) continue;  // the study uses another's etcd
    for (const HostConfig& host_config : hosts) {
      if (!active(roster, role, host_config.host).empty()) continue;
      if (role == Role::kRank) {
        lacking.insert(host_config.host);
      } else {
        add_node(roster, role, host_config, false);
      }
    }
    const auto may_replace = [&](const NodeSpec&, const std::string& host) {
      return lacking.contains(host) && can_start(host);
    };
    while (auto move = evening_move(roster, role, host_configs, may_replace)) {
      add_node(roster, role, move->taker, false);
      roster.set(move->spec, NodeSpec::State::kLeaving);
    }
  }
}

void borrow_node(Roster& roster, NodeSpec spec, const HostConfig& borrower) {
  if (!spec.home) spec.home = {spec.host_config, spec.port, roster.starts(spec.name)};
  move_to(roster, spec, borrower);
}

std::set<std::string> borrow_nodes(Roster& roster, const HostConfig& here,
                                   const std::set<std::string>& answering) {
  std::set<std::string> stopped = stopped_hosts(roster, answering), lenders;
  stopped.erase(here.host);
  for (const NodeSpec& spec : nodes_on(roster, stopped)) {
    if (!can_move(roster, spec, here.host, {})) continue;
    lenders.insert(spec.host_config.host);
    borrow_node(roster, spec, here);
  }
  return lenders;
}

void give_back_nodes(Roster& roster, const std::string& host, const FindsData& finds_data) {
  const auto may_lack_data = [&](const NodeSpec& spec) {
    return !host.empty() && spec.role == Role::kRank && !roster.outer_folder(spec).empty();
  };
  // Only its own host can tell whether it sees that folder too.
  const auto has_changed_folder = [&](const NodeSpec& spec) {
    return spec.role == Role::kRank && !roster.outer_folder(spec).empty() &&
           study::Stamp::folder_of(roster.starts(spec.name)) !=
               study::Stamp::folder_of(spec.home->starts);
  };
  std::vector<NodeSpec> borrowed = roster.specs();
  std::erase_if(borrowed, [&](const NodeSpec& spec) {
    return !spec.home || spec.state == NodeSpec::State::kRetired ||
           (host.empty() ? has_changed_folder(spec) : spec.home->host_config.host != host) ||
           (finds_data && may_lack_data(spec) && !finds_data(host, spec));
  });
  std::ranges::stable_sort(borrowed, {}, &NodeSpec::role);  // so that supervisors come last
  for (NodeSpec& spec : borrowed) {
    const bool is_elsewhere =
        may_lack_data(spec) &&
        (!sees_its_data(roster, spec) ||
         (has_changed_folder(spec) && !study::stamp_in(roster.data_dir(spec))));
    const Home home = std::exchange(spec.home, std::nullopt).value();
    if (spec.role == Role::kSupervisor) {
      const std::vector<NodeSpec> left = nodes_on(roster, {spec.host_config.host});
      if (std::ranges::any_of(left, [](const NodeSpec& node) { return node.home.has_value(); }))
        continue;
      if (left.empty()) spec.state = NodeSpec::State::kRetired;
    } else if (is_elsewhere) {
      // The borrower has used a copy of its folder, which alone has what was counted since.
      if (spec.state == NodeSpec::State::kActive)
        add_node(roster, Role::kRank, home.host_config, true);
      spec.state = NodeSpec::State::kLeaving;
    } else if (!active(roster, Role::kSupervisor, home.host_config.host).empty()) {
      spec.host_config.host = home.host_config.host;
      spec.host_config.listen = home.host_config.listen;
      spec.host_config.base_port = home.host_config.base_port;
      spec.port = home.port;
    }
    roster.set(spec);
  }
}

void set_absent(Roster& roster, const std::string& host, Absence absence) {
  roster.set(host, absence);
  for (const Role role : {Role::kCoordinator, Role::kEtcd}) {
    for (NodeSpec spec : active(roster, role, host)) {
      spec.queue = roster.specs().back().queue + 1;
      roster.set(spec);
    }
  }
}

std::vector<HostConfig> hosts_open_to(const Roster& roster, Role role,
                                      std::vector<HostConfig> host_configs) {
  const auto was_drained = [&](const HostConfig& host_config) {
    const std::string& host = host_config.host;
    const std::optional<NodeSpec> supervisor = roster.spec(supervisor_name(host));
    return supervisor && active(roster, role, host).empty() &&
           std::ranges::any_of(roster.specs(), [&](const NodeSpec& spec) {
             return spec.role == role && spec.host_config.host == host &&
                    spec.queue > supervisor->queue;
           });
  };
  if (!std::ranges::all_of(host_configs, was_drained)) std::erase_if(host_configs, was_drained);
  return host_configs;
}

const HostConfig& least_busy(const Roster& roster, Role role,
                             const std::vector<HostConfig>& host_configs) {
  if (host_configs.size() == 1) return host_configs.front();
  std::map<std::string, size_t> load;
  for (const NodeSpec& spec : active(roster, role)) ++load[spec.host_config.host];
  return *std::ranges::min_element(
      host_configs, {}, [&](const HostConfig& host_config) { return load[host_config.host]; });
}

std::set<std::string> hosts_apart(const Roster& roster) {
  std::set<std::string> hosts;
  for (const NodeSpec& spec : active(roster, Role::kSupervisor)) {
    if (!roster.is_shared_with(spec.host_config.host)) hosts.insert(spec.host_config.host);
  }
  return hosts;
}

std::set<std::string> hosts_serving_apart(const Roster& roster) {
  if (roster.mode().kind == ServerMode::Kind::kDown) return {};
  std::set<std::string> apart = hosts_apart(roster);
  const auto stays_here = [&](const NodeSpec& spec) {
    return !spec.lent && !apart.contains(spec.host_config.host);
  };
  if (std::ranges::none_of(active(roster, Role::kSupervisor), stays_here)) apart.clear();
  return apart;
}

}  // namespace quorra::cluster
