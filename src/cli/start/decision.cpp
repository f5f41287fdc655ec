#include "cli/start/decision.h"

#include <fmt/format.h>

#include <algorithm>

#include "cli/operate/original.h"
#include "cluster/roster/host_config.h"

namespace quorra::cli {
namespace {

using Command = Request::Command;
using Mode = cluster::ServerMode::Kind;
using Supervisor = HostState::Supervisor;

// A host that the study has never had counts as drained.
HostState state_of(const Observation& seen, const std::string& host) {
  const auto found = seen.hosts.find(host);
  return found == seen.hosts.end() ? HostState{.drained = true} : found->second;
}

template <class Test>
bool any_other_host(const Observation& seen, Test test) {
  return std::ranges::any_of(seen.hosts, [&](const auto& each) {
    return each.first != seen.host && !each.second.drained && std::invoke(test, each.second);
  });
}

std::string why_idle(const Observation& seen) {
  if (!seen.hosts.contains(seen.host)) {
    throw UserError(
        fmt::format("{} is not a host of the study.\n  Nothing was started. Give the "
                    "--host that it joined with, or join with `quorra server`.",
                    seen.host));
  }
  if (seen.hosts.at(seen.host).drained) return seen.host + " has been drained";
  if (seen.mode.kind == Mode::kDown) return "the study has been stopped";
  if (seen.mode.kind == Mode::kRun && seen.mode.host == seen.host && !seen.run_pid &&
      !seen.mode.was_up && !seen.may_be_stood_in_for)
    return "the study's `quorra run` has ended";
  return "";
}

// A host's own old directory is only an old disk to a study that is running. Any other possible
// copy could come to serve beside its original, or be the original.
void check_origin(Command command, const Observation& seen) {
  const HostState own = state_of(seen, seen.host);
  const bool returns = command != Command::kRead && !own.drained && own.uses_this_directory &&
                       !own.running() && any_other_host(seen, &HostState::running) &&
                       !any_other_host(seen, &HostState::uses_this_directory);
  const std::string refusal = copy_refusal(seen.path, seen.origin);
  if (!refusal.empty() && !returns) throw UserError(refusal);
  // Through another mount, neither the servers' locks nor their ports need be visible.
  const bool may_run_unseen =
      seen.origin == study::Origin::kUnknown ||
      (seen.origin == study::Origin::kMoved && seen.mode.kind != Mode::kDown);
  if (command == Command::kRead && may_run_unseen) {
    throw UserError(fmt::format(
        "the study in {} may be running under another path.\n  Nothing was started. Give the "
        "command where it was started. If it is not running, use `quorra up` first.",
        seen.path));
  }
}

void check_not_in_use(Command command, const Observation& seen) {
  std::string elsewhere;  // a host whose lock cannot be seen from here
  for (const auto& [name, host] : seen.hosts) {
    // A start takes the servers over from a reader there, which may be waiting for this very host.
    if (seen.mode.reading && seen.mode.host == name && command != Command::kRead) continue;
    const bool runs = (seen.mode.kind == Mode::kRun && seen.mode.host == name) ||
                      (command == Command::kRun && host.launches);
    if (runs && name != seen.host && host.running() && !host.uses_this_directory) elsewhere = name;
  }
  if (!seen.run_pid && elsewhere.empty()) return;
  const std::string where = !seen.run_pid   ? "on " + elsewhere
                            : *seen.run_pid ? fmt::format("process {}", *seen.run_pid)
                                            : "on another machine";
  if (command == Command::kRead) {
    throw InUse(fmt::format(
        "{0} is in use by another command ({1}), whose servers do not answer.\n  Nothing was "
        "changed. `quorra status --dir {0}` says what they wait for.",
        seen.path, where));
  }
  throw InUse(fmt::format(
      "{0} is in use by another `quorra run` ({1}).\n  Nothing was changed. Watch it "
      "with `quorra status --dir {0}`, or stop it first. `quorra reweight` changes its weights.",
      seen.path, where));
}

// A reader can start only the hosts that share its directory. If those have no rank, it would wait
// in vain, and meanwhile countermand a `quorra down` that may still be under way.
void check_reader_can_start_ranks(const Observation& seen) {
  const auto has_ranks = [](const HostState& host) { return !host.ranks.empty(); };
  const auto can_start = [&](const HostState& host) {
    return has_ranks(host) && host.uses_this_directory;
  };
  if (seen.mode.kind != Mode::kDown || has_ranks(state_of(seen, seen.host)) ||
      any_other_host(seen, can_start) || !any_other_host(seen, has_ranks)) {
    return;
  }
  throw UserError(
      "the study has been stopped, and its ranks are on other hosts, which cannot be started from "
      "here.\n  Nothing was started. Start them with `quorra up` and `quorra server`, and give "
      "this command again.");
}

void check_reachable(const Observation& seen) {
  std::string out_of_reach;
  for (const auto& [name, host] : seen.hosts) {
    if (!host.has_coordinator) continue;
    if (cluster::is_loopback(name) == cluster::is_loopback(seen.host)) return;
    out_of_reach = name;
  }
  if (out_of_reach.empty()) return;
  throw UserError(
      fmt::format("the study listens on {}, and this host on {}, so they cannot reach each other."
                  "\n  Nothing was started. Start both with --host auto, or with their names.",
                  out_of_reach, seen.host));
}

// Ranks that start empty catch up, so this refuses only where there is nobody to catch up with.
// Copies of a shard are on different hosts wherever they can be.
void check_data(const Request& request, const Observation& seen) {
  std::map<std::string, std::string> lost = seen.lost_ranks;
  for (const std::string& rank : request.to_replace) {
    lost.erase(rank);
    if (seen.retired_ranks.contains(rank) || std::ranges::any_of(seen.hosts, [&](auto& host) {
          return host.second.ranks.contains(rank);
        }))
      continue;
    throw UserError(fmt::format(
        "the study has no rank called {}, so it was not replaced.\n  `quorra status` lists them.",
        rank));
  }
  const auto has_ranks = [](const HostState& host) { return !host.ranks.empty(); };
  if (lost.size() < seen.replicas || (seen.replicas > 1 && any_other_host(seen, has_ranks))) return;
  std::vector<std::string> names;
  for (const auto& [rank, folder] : lost) names.push_back(rank);
  throw UserError(fmt::format(
      "{} is missing, and no other host has a copy of the results that it held.\n  Nothing was "
      "started. Mount its disk, or put it back. To start its ranks empty all the same, use `quorra "
      "server --dir {} --host {} --replace {}`.",
      lost.begin()->second, seen.path, seen.host, fmt::join(names, " ")));
}

// A new host brings one node of each role, unless counts say otherwise. A serving host grows only
// by a count. A stopped one just gets its own nodes back, so that it may return by the command that
// it joined with.
std::map<cluster::Role, uint32_t> additions(const Request& request, const HostState& own) {
  std::map<cluster::Role, uint32_t> to_add = request.counts;
  if (own.drained) {
    to_add.try_emplace(cluster::Role::kRank, request.to_replace.empty());
    to_add.try_emplace(cluster::Role::kCoordinator, 1);
    to_add.try_emplace(cluster::Role::kEtcd, 1);
  } else if (own.supervisor != Supervisor::kHere || own.left_behind) {
    to_add.clear();
  }
  return to_add;
}

}  // namespace

Decision decide(const Request& request, const Observation& seen) {
  Decision decision;
  if (request.command == Command::kBoot) decision.why_idle = why_idle(seen);
  if (!decision.why_idle.empty()) return decision;

  // First, since the rest may be about a copy's original.
  check_origin(request.command, seen);
  const bool whole_study = request.command != Command::kServer && request.command != Command::kBoot;
  whole_study ? check_not_in_use(request.command, seen) : check_reachable(seen);
  if (request.command == Command::kRead) check_reader_can_start_ranks(seen);
  const HostState own = state_of(seen, seen.host);
  if (own.supervisor == Supervisor::kElsewhere && !own.left_behind) {
    throw UserError(fmt::format(
        "the study's host {} is running, but not on this machine or not from this directory.\n  "
        "Nothing was changed. Give the command where the study was started. To use it from other "
        "machines, stop it with `quorra down`, and start it with --host auto.",
        seen.host));
  }
  check_data(request, seen);

  const bool started_elsewhere = seen.mode.kind == Mode::kRun && seen.mode.host != seen.host;
  bool runs_here = false;
  for (const auto& [name, host] : seen.hosts) {
    // What a killed `quorra run` left running on its own machine is on its way down.
    const bool goes_on = seen.mode.kind == Mode::kUp || (started_elsewhere && name == seen.host);
    if (host.left_behind || (whole_study && host.runs_here && !goes_on)) {
      decision.to_stop.insert(name);
    } else if (host.running()) {
      decision.running.insert(name);
      runs_here |= host.runs_here;
    }
  }
  // Those may be serving out of this host's hearing, or be about to boot.
  decision.has_unseen_hosts =
      any_other_host(seen, [](const HostState& host) { return !host.uses_this_directory; });
  const bool may_run = !decision.running.empty() || decision.has_unseen_hosts;
  decision.are_anothers = may_run && started_elsewhere;
  decision.was_up = (may_run && seen.mode.kind == Mode::kUp) ||
                    (decision.are_anothers && request.command == Command::kRead);
  if (whole_study && runs_here && !own.runs_here && !request.host_config.host.empty()) {
    throw UserError(
        fmt::format("the study is up already, but not at {}.\n  Nothing was changed. Give the "
                    "--host that it has, or use `quorra "
                    "down` first to move it, or `quorra server` to add a host.",
                    seen.host));
  }
  if (request.command == Command::kServer) decision.to_add = additions(request, own);
  return decision;
}

}  // namespace quorra::cli
