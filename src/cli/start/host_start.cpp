#include "cli/start/host_start.h"

#include <fmt/core.h>
#include <unistd.h>

#include <thread>

#include "cli/operate/original.h"
#include "cli/operate/stopping.h"
#include "cluster/roster/assignment.h"
#include "cluster/roster/commission.h"
#include "cluster/roster/gossip.h"
#include "cluster/roster/host_config.h"
#include "cluster/roster/node_lock.h"
#include "cluster/supervisor/processes.h"
#include "platform/os/files.h"
#include "platform/os/held_folder.h"
#include "platform/os/os_network.h"
#include "study/directory/high_water_mark.h"
#include "study/directory/trust.h"
#include "study/directory/whereabouts.h"

namespace quorra::cli {
namespace {

constexpr auto kWaitForOwnSupervisor = 10s;

// Not merely unreadable, as on a failing disk.
bool is_absent(const std::filesystem::path& path) {
  std::error_code error;
  return !std::filesystem::exists(path, error) && !error;
}

Observation observe(const study::StudyDirectory& directory, cluster::Roster& roster,
                    const Request& request, const cluster::LockWatch& locks,
                    uint64_t& others_mark) {
  const cluster::Replies replies = cluster::gossip_once(directory, roster);
  const std::set<std::string>& answering = replies.answering;
  others_mark = std::max(others_mark, replies.highest_mark);
  Observation seen{.path = directory.path(),
                   .origin = origin_of(directory),
                   .host = cluster::local_host_config(roster, request.host_config).host,
                   .mode = roster.mode(),
                   .may_be_stood_in_for = cluster::may_be_stood_in_for(roster),
                   .replicas = cluster::start_keys(roster).server.replicas};
  if (const auto run_lock = roster.lock_file(cluster::Roster::kRunLock); locks.is_held(run_lock))
    seen.run_pid = cluster::NodeLock::holder(run_lock).value_or(0);
  const bool has_begun = study::FileHighWaterMark(directory, "").read() != 0;
  for (const cluster::NodeSpec& spec : roster.specs()) {
    const std::string& name = spec.host_config.host;
    HostState& host = seen.hosts[name];
    const bool retired = spec.state == cluster::NodeSpec::State::kRetired;
    const bool locked = locks.is_held(roster.lock_file(spec.name));
    const bool here = cluster::local_pid(roster, spec.name).has_value();
    host.holds_a_lock |= locked;
    host.runs_here |= here;
    host.left_behind |= cluster::was_left_behind(directory, roster, spec.name);
    host.has_coordinator |= spec.role == cluster::Role::kCoordinator && !retired;
    host.launches |= spec.role == cluster::Role::kLauncher && roster.runner(name) &&
                     !cluster::lease_holder(roster).stands_in;
    if (spec.role == cluster::Role::kSupervisor) {
      host.drained = retired;
      host.uses_this_directory = roster.is_shared_with(name);
      if (locked || answering.contains(name))
        host.supervisor = here ? HostState::Supervisor::kHere : HostState::Supervisor::kElsewhere;
    } else if (spec.role == cluster::Role::kRank && retired) {
      seen.retired_ranks.insert(spec.name);
    } else if (spec.role == cluster::Role::kRank) {
      host.ranks.insert(spec.name);
      const std::filesystem::path above = roster.data_dir(spec).parent_path();
      if (name == seen.host && has_begun && is_absent(above)) seen.lost_ranks[spec.name] = above;
    }
  }
  return seen;
}

// The host's supervisor may be just ending, or about to take again a lock whose file was deleted.
bool is_unsettled(const Observation& seen) {
  const auto own = seen.hosts.find(seen.host);
  return copy_refusal(seen.path, seen.origin).empty() && own != seen.hosts.end() &&
         own->second.supervisor == HostState::Supervisor::kElsewhere && !own->second.left_behind;
}

std::vector<cluster::NodeSpec> nodes_of(const cluster::Roster& roster, const std::string& host) {
  return roster.specs([&](const cluster::NodeSpec& spec) {
    return spec.host_config.host == host && spec.state != cluster::NodeSpec::State::kRetired;
  });
}

// A host that has resumed the study at another address cannot be called. But it calls the others
// in turn, at the addresses that they last had.
void listen_for_a_start(cluster::Roster& known, const std::string& host) try {
  const size_t others = cluster::hosts_apart(known).size();
  const std::string name = cluster::supervisor_name(host);
  const Address last = known.node_status(name).address;
  if (others == 0 || last.empty()) return;
  const std::string listen = known.spec(name).value().host_config.listen;
  OsLoop loop;
  OsNetwork network(loop, known.directory().credentials(),
                    listen.empty() ? last : listen + last.substr(last.rfind(':')), host);
  cluster::RosterGossip gossip(loop, network, known);
  gossip.listen_while_stopped();
  loop.after(std::chrono::seconds(std::min(others, cluster::kSecondsToAskRound) + 3),
             [&] { loop.stop(); });
  loop.run();
} catch (const UserError&) {
  // Another program has that port.
}

// A start that finds no roster deals out the nodes from their first names on. That is right for a
// study which has not begun, and for the directory that has the first rank's data. In a directory
// that no host has used, the names would pass to empty folders while other hosts have the data.
void check_knows_the_nodes(const cluster::Roster& roster, const cluster::HostConfig& here) {
  const study::StudyDirectory& directory = roster.directory();
  if (!cluster::is_first_start(roster) || study::FileHighWaterMark(directory, "").read() == 0 ||
      cluster::has_been_used(roster) ||
      !is_absent(roster.data_dir({.name = "rank-0", .host_config = here})))
    return;
  throw UserError(fmt::format(
      "{0} does not list the study's nodes, which may be running on other hosts.\n  Nothing was "
      "started. Bring this host back with `quorra boot --dir {0} --invitation FILE`, or join with "
      "`quorra server --invitation FILE`. If the study has no other host, put the folder roster/ "
      "back from a backup.",
      directory.path().string()));
}

}  // namespace

HostStart prepare_start(const study::StudyDirectory& directory, const Request& request,
                        const std::vector<cluster::MapItem>& heard) {
  cluster::Roster known(directory, cluster::Roster::Changes::kInMemory);
  known.map().hear(heard);
  const auto deadline = std::chrono::steady_clock::now() + kWaitForOwnSupervisor;
  cluster::LockWatch locks(known.lock_files());
  uint64_t others_mark = 0;
  Observation seen = observe(directory, known, request, locks, others_mark);
  if (request.command == Request::Command::kBoot &&
      seen.mode.kind == cluster::ServerMode::Kind::kDown &&
      copy_refusal(seen.path, seen.origin).empty()) {
    listen_for_a_start(known, seen.host);
    if (known.mode() != seen.mode) seen = observe(directory, known, request, locks, others_mark);
  }
  while (is_unsettled(seen) && std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(100ms);
    locks = cluster::LockWatch(known.lock_files());
    seen = observe(directory, known, request, locks, others_mark);
  }

  cluster::HostConfig here = cluster::local_host_config(known, request.host_config);
  if (request.command == Request::Command::kServer && here.base_port == 0 &&
      !known.spec(cluster::supervisor_name(here.host))) {
    here.base_port = cluster::start_keys(known).server.base_port;
  }
  check_knows_the_nodes(known, here);
  HostStart start{here, decide(request, seen), known, seen.origin, others_mark};
  start.is_a_boot = request.command == Request::Command::kBoot;
  if (!start.decision.why_idle.empty()) return start;
  const auto holds_a_lock = [](const auto& host) { return host.second.holds_a_lock; };
  if (std::ranges::any_of(seen.hosts, holds_a_lock) && directory.is_of_an_earlier_format()) {
    throw UserError(
        "the study's servers are of an earlier release of Quorra.\n  Nothing was changed. Stop "
        "them with `quorra down`, and give this command again.");
  }
  if (!request.group.empty())
    start.group = study::group_to_open_to(directory.path(), request.group);
  if (!start.host_config.data_dir.empty())
    study::Trust(directory.path()).hold_data_folder(start.host_config.data_dir);

  WriteGuard::check();  // or what was seen may be long out of date
  locks.forget_the_silent();
  for (const std::string& host : start.decision.to_stop) stop_here(directory, host);
  start.roster.refresh();
  return start;
}

// The servers are then this command's, so no import must stop them, unless this is its own child.
// See bindings/python/quorra/feed/import_servers.py.
static void take_over_from_an_import(const study::StudyDirectory& directory) {
  const std::filesystem::path mark = directory.path() / "import" / "has-the-servers";
  if (FileLock::holder(mark) != ::getppid()) ::unlink(reach_name(mark).c_str());
}

// A reader records itself there, and on a full disk it can only overwrite an item.
static void make_room_for_a_runner(cluster::Roster& roster, const std::string& host) try {
  if (!roster.runner(host)) roster.set_runner(host, std::nullopt);
} catch (const FileError& error) {
  if (!lacks_room(error.code())) throw;
}

void commit_to_start(const HostStart& start) {
  const study::StudyDirectory& directory = start.roster.directory();
  const cluster::HostConfig& here = start.host_config;
  WriteGuard::check();
  if (!here.data_dir.empty()) study::Trust(directory.path()).make_data_folder(here.data_dir);
  mend(directory);
  if (!start.is_a_boot) take_over_from_an_import(directory);
  directory.migrate();
  directory.renew_spares();
  study::FileHighWaterMark::give_a_name(directory);
  cluster::Roster stored(directory);
  stored.heed_mark(start.roster.map().list(), start.others_mark);
  stored.store(start.roster);
  make_room_for_a_runner(stored, here.host);
  stored.map().mend(start.decision.running.empty());
  if (start.origin != study::Origin::kInPlace) {
    study::record_origin(directory.path());
  } else if (!start.decision.running.contains(here.host)) {
    study::renew_origin(directory.path());
  }
  study::note_whereabouts(directory.path(), cluster::hosts_serving_apart(stored));
  if (start.group) study::open_to_group(directory.path(), *start.group);
}

NewHostGuard::NewHostGuard(const study::StudyDirectory& directory, const cluster::Roster& roster,
                           std::string host)
    : directory_(directory),
      host_(std::move(host)),
      before_(roster.specs()),
      armed_(nodes_of(roster, host_).empty()) {}

NewHostGuard::~NewHostGuard() {
  try {
    if (!armed_ || directory_.is_replaced() || may_be_needed()) return;
    stop_here(directory_, host_);
    if (may_be_needed()) return;  // a server began just then
    cluster::Roster roster(directory_);
    for (const cluster::NodeSpec& spec : nodes_of(roster, host_))
      roster.set(spec, cluster::NodeSpec::State::kRetired);
    cluster::gossip_once(directory_, roster, cluster::Tell::kNodeSpecs);
  } catch (const std::exception& error) {
    fmt::print(stderr, "warning: {} is left in the study: {}\n", host_, error.what());
  }
}

bool NewHostGuard::may_be_needed() const {
  const cluster::Roster roster(directory_);
  return std::ranges::any_of(nodes_of(roster, host_), [&](const cluster::NodeSpec& spec) {
    return spec.role != cluster::Role::kSupervisor &&
           (is_among(spec.name, before_) || !roster.node_status(spec.name).address.empty());
  });
}

}  // namespace quorra::cli
