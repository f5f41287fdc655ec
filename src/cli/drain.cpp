#include <fmt/format.h>

#include <thread>

#include "api/client/access.h"
#include "cli/command.h"
#include "cli/operate/handover.h"
#include "cli/operate/original.h"
#include "cli/operate/turn.h"
#include "cluster/custody/roll_call.h"
#include "cluster/roster/assignment.h"
#include "cluster/roster/gossip.h"
#include "cluster/roster/node_lock.h"
#include "cluster/supervisor/processes.h"
#include "platform/os/relay_survey.h"
#include "platform/os/socket.h"
#include "study/config/study_file.h"
#include "study/directory/trust.h"

namespace quorra::cli {
namespace {

constexpr auto kPoll = 200ms;
constexpr auto kTimeout = 60s;
constexpr auto kWaitBeforeStandingIn = 5s;
// For a study that was not serving to begin with, and may need more than this drain.
constexpr auto kShortTimeout = 10s;

// A name is a node's, or a host's, which stands for all of its nodes, even those that another
// host has borrowed.
std::vector<cluster::NodeSpec> named_nodes(const cluster::Roster& roster,
                                           const std::vector<std::string>& names) {
  std::vector<cluster::NodeSpec> nodes =
      roster.specs([](const auto& spec) { return spec.role != cluster::Role::kLauncher; });
  const auto is_called = [](const cluster::NodeSpec& spec, const std::string& name) {
    return spec.host_config.host == name || (spec.home && spec.home->host_config.host == name) ||
           (spec.name == name && spec.role != cluster::Role::kSupervisor);
  };
  for (const std::string& name : names) {
    if (std::ranges::any_of(nodes,
                            [&](const cluster::NodeSpec& spec) { return is_called(spec, name); }))
      continue;
    throw UserError(fmt::format(
        "the study has no rank, coordinator, etcd member or host called {}.\n  Nothing was "
        "drained. `quorra status` lists them.",
        name));
  }
  std::erase_if(nodes, [&](const cluster::NodeSpec& spec) {
    return std::ranges::none_of(names, [&](const auto& name) { return is_called(spec, name); });
  });
  return nodes;
}

void check_enough_remain(const cluster::Roster& roster, const study::ServerSpec& server,
                         const std::vector<cluster::NodeSpec>& leaving, uint32_t ranks,
                         std::string_view consequence) {
  const std::map<cluster::Role, size_t> least = {{cluster::Role::kRank, ranks},
                                                 {cluster::Role::kCoordinator, 1},
                                                 {cluster::Role::kEtcd, server.etcd.empty()}};
  for (const auto& [role, needed] : least) {
    const size_t left = std::ranges::count_if(
        cluster::active(roster, role),
        [&](const cluster::NodeSpec& spec) { return !is_among(spec.name, leaving); });
    if (left >= needed) continue;
    throw UserError(
        fmt::format("that would leave the study {} {} nodes, and it needs {}.\n  {} "
                    "Add another first, with `quorra server`.",
                    left, cluster::name_of(role), needed, consequence));
  }
}

// One that does not answer is lost already, and the study may need the drain before it can be
// edited.
void check_a_relay_remains(const study::StudyDirectory& directory, const study::ServerSpec& server,
                           const std::vector<cluster::NodeSpec>& leaving) {
  std::set<std::string> hosts;  // less the lent ones, which go whether or not they are drained
  for (const cluster::NodeSpec& spec : leaving) {
    if (spec.role == cluster::Role::kSupervisor && !spec.lent) hosts.insert(spec.host_config.host);
  }
  if (hosts.empty()) return;
  std::set<std::string> lost;
  for (const RelayFinding& relay :
       survey_relays(directory.credentials(), server.relay_addresses, {}, false)) {
    const std::string named = HostPort::parse(relay.address).host;
    if (!relay.host.empty() && !hosts.contains(relay.host)) return;
    if (!relay.host.empty()) {
      lost.insert(relay.host);
    } else if (hosts.contains(named)) {
      fmt::print(stderr, "warning: solvers call {}. Change that in server.relay_address.\n", named);
    }
  }
  if (lost.empty()) return;
  throw UserError(fmt::format(
      "solvers reach the servers only through {}, so no run could count without it.\n  Nothing was "
      "drained. First add another host's address to server.relay_address, and start the study "
      "again with that file.",
      fmt::join(lost, " and ")));
}

// Those hosts would lose their servers, though they are more likely to be serving than this one is.
void check_not_cut_off(const cluster::Roster& roster, const cluster::RollCall& roll,
                       const std::set<std::string>& suspended) {
  std::set<std::string> running = roll.silent;
  std::erase_if(running, [&](const std::string& host) {
    return suspended.contains(host) || !roster.is_running(cluster::supervisor_name(host));
  });
  if (running.size() <= roll.up.size()) return;
  // A host that has only just died still seems to hold its lock.
  const cluster::LockWatch locks(roster.lock_files());
  std::erase_if(running, [&](const std::string& host) {
    return !locks.is_held(roster.lock_file(cluster::supervisor_name(host)));
  });
  if (running.size() <= roll.up.size()) return;
  throw UserError(fmt::format(
      "{} are running, but do not answer, so this machine may be cut off.\n  Nothing was drained. "
      "Give the command on one of those, or switch them off first.",
      fmt::join(running, ", ")));
}

// Or the study would be handed to hosts that are dead.
void check_some_answer(const cluster::Roster& roster, const std::set<std::string>& silent,
                       const std::vector<cluster::NodeSpec>& leaving) {
  for (const cluster::Role role : {cluster::Role::kCoordinator, cluster::Role::kEtcd}) {
    bool one_leaves = false, one_stays = false;
    for (const cluster::NodeSpec& spec : cluster::active(roster, role)) {
      if (silent.contains(spec.host_config.host)) continue;
      (is_among(spec.name, leaving) ? one_leaves : one_stays) = true;
    }
    if (!one_leaves || one_stays) continue;
    throw UserError(fmt::format(
        "that would leave the study no {} node on a host that answers.\n  Nothing was drained. "
        "Bring back {}, or add another with `quorra server`.",
        cluster::name_of(role), fmt::join(silent, ", ")));
  }
}

// Throws if, for as long as `patience`, too few of the other ranks are up to take over the shards.
void await_live_ranks(const study::StudyDirectory& directory,
                      const std::vector<cluster::NodeSpec>& leaving, uint32_t replicas,
                      std::chrono::seconds patience, std::string_view consequence) try {
  api::ApiClient api(api::api_access(directory), 0ms);
  for (const auto deadline = std::chrono::steady_clock::now() + patience;;
       std::this_thread::sleep_for(kPoll)) {
    const nlohmann::json status = api.get("/v1/status");
    std::vector<std::string> down;
    size_t up = 0;
    bool any_to_move = false, any_alive = false;
    uint32_t shards = 0, room = 0;
    for (const nlohmann::json& node : status.at("nodes")) {
      if (node.at("role") != cluster::name_of(cluster::Role::kRank)) continue;
      const std::string name = node.at("name"), state = node.at("state");
      if (is_among(name, leaving)) {
        any_to_move |= node.at("primaries") != 0 || node.at("backups") != 0;
        any_alive |= state != "down" && node.at("primaries") != 0;
      } else if (state == "down") {
        down.push_back(name);
      } else if (state != "draining" && state != "retired") {
        ++up;
        room += node.value("most_primaries", 0u);
      }
      shards += node.at("primaries").get<uint32_t>();
    }
    if (any_alive && room < shards) {
      if (std::chrono::steady_clock::now() < deadline) continue;
      throw UserError(fmt::format(
          "the other ranks that are up have memory for only {} of the study's {} shards.\n  {} Add "
          "a host with `quorra server`, or bring back any that is down, and give this command "
          "again.",
          room, shards, consequence));
    }
    if (!any_to_move || down.empty() || up >= replicas) return;
    if (std::chrono::steady_clock::now() < deadline) continue;
    throw UserError(
        fmt::format("that would leave the study {} ranks that are up, and it needs {}.\n  {} Bring "
                    "back {}, or add a rank with `quorra server`, and give this command again.",
                    up, replicas, consequence, fmt::join(down, ", ")));
  }
} catch (const api::ApiError& error) {
  if (!error.temporary()) throw;  // otherwise the drain's own requests say what is wrong
}

bool are_all_ranks(const std::vector<cluster::NodeSpec>& nodes) {
  return std::ranges::all_of(
      nodes, [](const cluster::NodeSpec& spec) { return spec.role == cluster::Role::kRank; });
}

// Never back, since a rank that has been drained retires by itself.
void advance(cluster::Roster& roster, const std::string& name, cluster::NodeSpec::State state) {
  roster.refresh();
  const cluster::NodeSpec spec = roster.spec(name).value();
  roster.set(spec, std::max(spec.state, state));
}

struct Remaining {
  uint32_t shards = 0;
  bool votes = false;
  bool handoffs = false;
};

// Returns what the ranks still have, between them.
Remaining ask_to_leave(api::ApiClient& api, const std::vector<cluster::NodeSpec>& ranks) {
  Remaining remaining;
  for (const cluster::NodeSpec& rank : ranks) {
    // One that has yet to join may still do so, and must then be given nothing.
    const nlohmann::json answer = api.post("/v1/drain", {{"rank", rank.name}, {"expected", true}});
    remaining.shards += answer.at("shards").get<uint32_t>();
    remaining.votes |= answer.at("votes").get<bool>();
    remaining.handoffs |= answer.at("handoffs") != 0;
  }
  return remaining;
}

// So that a drain which cannot go on says why.
void report_wait(api::ApiClient& api, std::set<std::string>& said) try {
  const std::string wanted = api.get("/v1/status").at("waiting_for");
  if (!wanted.empty() && said.insert(wanted).second) fmt::print(stderr, "Waiting for {}\n", wanted);
} catch (const api::ApiError& error) {
  if (!error.temporary()) throw;
}

// A host that a person has not named may be wanted back as it was. A lent one is soon drained too.
void void_locks_of_the_suspended(const cluster::Roster& roster, const cluster::RollCall& roll,
                                 const std::vector<cluster::NodeSpec>& leaving) {
  for (const std::string& host : cluster::suspended_hosts(roster, roll)) {
    const cluster::NodeSpec supervisor = roster.spec(cluster::supervisor_name(host)).value();
    if (!supervisor.lent && !is_among(supervisor.name, leaving)) continue;
    cluster::void_locks_of(roster, host);
    fmt::print("{} is suspended, so its locks no longer count\n", host);
  }
}

// The ledger comes first, since it may refuse. Once it has the request, the leader finishes the
// work, whatever becomes of this command.
void drain_ranks(const study::StudyDirectory& directory, cluster::Roster& roster,
                 const std::vector<cluster::NodeSpec>& leaving, uint32_t replicas,
                 Decided decided) {
  std::vector<cluster::NodeSpec> ranks = leaving;
  std::erase_if(ranks,
                [](const cluster::NodeSpec& spec) { return spec.role != cluster::Role::kRank; });
  api::ApiClient api(api::api_access(directory), kWaitBeforeStandingIn);
  const auto ask = [&] {
    for (const auto deadline = std::chrono::steady_clock::now() + kTimeout;;) {
      try {
        return ask_to_leave(api, ranks);
      } catch (const api::ApiError& error) {
        if (!error.temporary() || std::chrono::steady_clock::now() > deadline) throw;
      }
      const cluster::RollCall roll = cluster::call_the_roll(directory, roster);
      void_locks_of_the_suspended(roster, roll, leaving);
      if (!are_all_ranks(leaving)) cluster::pass_over_silent_hosts(roster, roll);
      stand_in_for_the_dead(directory, roster, leaving, roll.up, decided);
    }
  };
  Remaining remaining = ask();
  for (const cluster::NodeSpec& rank : ranks)
    advance(roster, rank.name, cluster::NodeSpec::State::kLeaving);
  if (remaining.shards > 0) fmt::print("Moving {} shard copies to other ranks\n", remaining.shards);
  if (remaining.handoffs) fmt::print("Waiting for late shards to catch up\n");
  std::fflush(stdout);
  std::set<std::string> said;
  const auto quiet_until = std::chrono::steady_clock::now() + kShortTimeout;
  while (remaining.shards > 0 || remaining.votes || remaining.handoffs) {
    std::this_thread::sleep_for(kPoll);
    await_live_ranks(directory, ranks, replicas, kTimeout, "The drain cannot finish.");
    if (std::chrono::steady_clock::now() > quiet_until) report_wait(api, said);
    remaining = ask();
  }
  // A takeover asks for their votes until a later entry records that they were given up.
  ask();
}

// `nodes` may include some that are still wanted. The drain of a host `frees_data` for deletion.
// A replaced rank's may be the only copy, and only a study that serves shows that it is not.
void await_handover(const study::StudyDirectory& directory, cluster::Roster& roster,
                    const std::vector<cluster::NodeSpec>& nodes,
                    const std::set<std::string>& hosts_up, bool was_serving, bool frees_data) {
  if (const auto alive = await_departure(directory, roster, nodes, hosts_up, kTimeout);
      !alive.empty()) {
    throw UserError(fmt::format(
        "{} should have stopped, and has not.\n  The study may still depend on it, so leave its "
        "machine on. Check that the hosts can reach each other, and give this command again.",
        fmt::join(alive, ", ")));
  }
  const bool is_stopped = roster.mode().kind == cluster::ServerMode::Kind::kDown;
  if (is_stopped && (was_serving || !frees_data)) return;
  const auto wanted =
      is_stopped ? "`quorra up`"
                 : await_service(directory, roster, was_serving ? kTimeout : kShortTimeout);
  if (wanted && (was_serving || frees_data)) {
    throw UserError(fmt::format(
        "the nodes have retired, but the study does not serve without them yet.\n  It is waiting "
        "for {}\n  Delete nothing until `quorra status` shows that it serves. If a replaced "
        "rank's old host has its data, give `quorra server --replace RANK` there.",
        *wanted));
  }
  if (wanted) fmt::print(stderr, "warning: the study is still waiting for {}\n", *wanted);
}

// It is not moved while it works, since that would end the runs on its machine.
void warn_of_launcher(const cluster::Roster& roster, const std::vector<cluster::NodeSpec>& named) {
  const std::optional<cluster::NodeSpec> launcher = roster.spec(cluster::kLauncherName);
  const bool launching = roster.mode().kind == cluster::ServerMode::Kind::kRun ||
                         roster.is_running(cluster::Roster::kRunLock) ||
                         (launcher && roster.runner(launcher->host_config.host));
  if (!launcher || !launching ||
      !is_among(cluster::supervisor_name(launcher->host_config.host), named)) {
    return;
  }
  fmt::print(stderr,
             "warning: the runs are launched from {}. Once that is off, another host takes over if "
             "it can, and `quorra status` says if none does.\n",
             launcher->host_config.host);
}

// Those with ranks, since the others only run solvers; and of them those that are `up`, if any is.
std::vector<cluster::NodeSpec> hosts_for_servers(const cluster::Roster& roster,
                                                 const std::set<std::string>& up) {
  std::vector<cluster::NodeSpec> hosts = cluster::active(roster, cluster::Role::kSupervisor);
  std::erase_if(hosts, [&](const cluster::NodeSpec& spec) {
    return cluster::active(roster, cluster::Role::kRank, spec.host_config.host).empty();
  });
  const auto is_silent = [&](const auto& spec) { return !up.contains(spec.host_config.host); };
  if (!std::ranges::all_of(hosts, is_silent)) std::erase_if(hosts, is_silent);
  return hosts;
}

// Hosts with their own directories cannot take turns, so each may have retired what another counted
// on. The last to tell the others sees that.
void make_up_for_other_drains(const study::StudyDirectory& directory, cluster::Roster& roster,
                              const study::ServerSpec& server, const std::set<std::string>& up) {
  for (const cluster::Role role : {cluster::Role::kCoordinator, cluster::Role::kEtcd}) {
    if (!cluster::active(roster, role).empty() ||
        (role == cluster::Role::kEtcd && !server.etcd.empty()))
      continue;
    for (const cluster::NodeSpec& host : hosts_for_servers(roster, up)) {
      fmt::print(stderr, "warning: added {}, since other drains have left no such node\n",
                 cluster::add_node(roster, role, host.host_config, true));
    }
    cluster::gossip_once(directory, roster, cluster::Tell::kNodeSpecs);
  }
}

int drain(const std::string& path, const std::vector<std::string>& names, Decided decided) {
  const study::StudyDirectory directory = open_original(path);
  study::check_owner(path);
  cluster::Roster roster(directory);
  const cluster::RollCall roll = cluster::call_the_roll(directory, roster);
  const std::vector<cluster::NodeSpec> named = named_nodes(roster, names);
  std::vector<cluster::NodeSpec> leaving = named;
  std::erase_if(leaving, [](const cluster::NodeSpec& spec) {
    return spec.state == cluster::NodeSpec::State::kRetired;
  });
  const study::ServerSpec server = cluster::start_keys(roster).server;
  const uint32_t replicas = study::fewest_replicas(server);
  check_enough_remain(roster, server, leaving, replicas, "Nothing was drained.");
  check_some_answer(roster, roll.silent, leaving);
  check_a_relay_remains(directory, server, leaving);
  check_not_cut_off(roster, roll, cluster::suspended_hosts(roster, roll));
  await_live_ranks(directory, leaving, replicas, kShortTimeout, "Nothing was drained.");

  drain_ranks(directory, roster, leaving, replicas, decided);
  const bool was_serving = !await_service(directory, roster, 0s);
  // With fewer hosts, nodes that were not named may stop being wanted too.
  std::vector<cluster::NodeSpec> watched = roster.wanted_nodes(server);
  watched.insert(watched.end(), named.begin(), named.end());
  // The roster is about to choose coordinators and etcd members afresh.
  std::set<std::string> hosts_up;
  if (!are_all_ranks(leaving)) {
    const cluster::RollCall latest = cluster::call_the_roll(directory, roster);
    cluster::pass_over_silent_hosts(roster, latest);
    hosts_up = latest.up;
  }
  // Supervisors last, or a command that was killed would leave nodes that no host can run.
  std::ranges::stable_sort(leaving, {}, &cluster::NodeSpec::role);
  take_turn(directory.path(), [&] {
    roster.refresh();  // another drain may have counted on these nodes meanwhile
    const auto is_new = [&](const cluster::NodeSpec& spec) {
      return spec.state == cluster::NodeSpec::State::kActive && !is_among(spec.name, named);
    };
    if (std::ranges::any_of(named_nodes(roster, names), is_new)) {
      throw UserError(
          fmt::format("{} was given further nodes while it was being drained.\n  It stays in the "
                      "study. If it is to leave, give this command again.",
                      fmt::join(names, ", ")));
    }
    check_enough_remain(roster, server, leaving, 0,
                        "Any ranks have been drained, but no other node.");
    for (const cluster::NodeSpec& spec : leaving)
      advance(roster, spec.name, cluster::NodeSpec::State::kRetired);
  });
  for (const cluster::NodeSpec& spec : leaving) {
    if (spec.role == cluster::Role::kSupervisor) roster.set_joining(spec.host_config.host, {});
  }
  const cluster::Replies told = cluster::gossip_once(directory, roster, cluster::Tell::kNodeSpecs);
  make_up_for_other_drains(directory, roster, server, told.answering);
  cluster::stop_nodes(roster, leaving);
  const auto hosts =
      std::ranges::count(named, cluster::Role::kSupervisor, &cluster::NodeSpec::role);
  const bool frees_data = hosts > 0 && hosts < std::ssize(named);  // unless they only ran solvers
  await_handover(directory, roster, watched, hosts_up, was_serving, frees_data);

  for (const cluster::NodeSpec& spec : leaving) {
    if (spec.role != cluster::Role::kSupervisor) fmt::print("Retired {}\n", spec.name);
  }
  warn_of_launcher(roster, named);
  return 0;
}

Command::Action define_drain(CLI::App& app) {
  const auto names = std::make_shared<std::vector<std::string>>();
  app.add_option("names", *names,
                 "Servers, such as rank-1, or whole hosts. They need not be running")
      ->required();
  const auto path = add_directory_option(app);
  const auto unattended = std::make_shared<bool>();
  // Lets a study go on with no person after a lent host is killed; there is no gain to measure. It
  // replaces a rank only where that can hide no loss. Off because a person may know more. Only a
  // supervisor turns it on. See journal/bugs/killed-batch-job-stops-study.md.
  app.add_flag("--unattended", *unattended)->group("");  // a supervisor drains a dead batch job
  return [=] {
    return drain(*path, *names, *unattended ? Decided::kByItsSilence : Decided::kByAPerson);
  };
}

const Command kDrain("drain",
                     "Retire servers or hosts for good, after moving their data to the others",
                     define_drain);

}  // namespace
}  // namespace quorra::cli
