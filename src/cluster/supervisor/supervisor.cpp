#include "cluster/supervisor/supervisor.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <thread>

#include "cluster/roster/assignment.h"
#include "cluster/roster/host_config.h"
#include "cluster/roster/node_lock.h"
#include "platform/os/files.h"
#include "platform/os/held_folder.h"
#include "study/directory/whereabouts.h"

namespace quorra::cluster {
namespace {

constexpr size_t kHostsToldOfNews = 3;
constexpr Duration kTick = 100ms;
constexpr Duration kCalmTick = 500ms;
constexpr Duration kCalmAfter = 10s;
constexpr Duration kHostSilence = 30s;
constexpr Duration kSuspectAfter = 500ms;
// A host that is alone may only have gone back to when it was, so it first listens for the others.
constexpr Duration kWarningPeriod = 500ms;
constexpr Duration kTimeToBeWarned = 4 * kWarningPeriod;
constexpr uintmax_t kLongestLog = 64 << 20;

// A full disk or process table must not stop the supervisor's other work.
void log_failure(const Task& task) {
  try {
    task();
  } catch (const UserError& error) {
    spdlog::error(error.what());
  }
}

NodeSpec keeper_of(const std::string& host) {
  return {std::string(kKeeperPrefix) + host, Role::kSupervisor};
}

}  // namespace

Supervisor::Supervisor(Loop& loop, Network& network, study::StudyDirectory directory,
                       study::ServerSpec server, std::string host, Task on_done)
    : loop_(loop),
      directory_(std::move(directory)),
      server_(std::move(server)),
      host_(std::move(host)),
      on_done_(std::move(on_done)),
      roster_(directory_),
      restarter_(directory_, roster_),
      gossip_(loop, network, roster_),
      gossip_ticker_(
          loop, 1s,
          [this] {
            if (stopping_) return;
            log_failure([this] { demote_silent_hosts(); });
            log_failure([this] { drain_dead_lenders(); });
            // While most are silent, one that boots may hear of the start from no other.
            const bool are_silent = gossip_.unanswered().size() > gossip_.last_answered().size();
            gossip_.call(host_, 1 + (are_silent ? gossip_.hosts() / kSecondsToAskRound : 0));
          }),
      warning_ticker_(loop, kWarningPeriod,
                      [this] {
                        if (stopping_) return;
                        for (const Address& address : to_warn_) gossip_.call_address(address);
                      }),
      log_ticker_(loop, 30s, [this] { trim_logs(); }) {
  if (roster_.is_alone() && !roster_.addresses_when_alone(host_).empty())
    listen_until_ = loop_.now() + kTimeToBeWarned;
  gossip_.listen();
  tick();
}

void Supervisor::tick() {
  if (stopping_) return;
  make_a_pass();
  const Time now = loop_.now();
  tick_.request_by(now + loop_.until_tick(now > disturbed_ + kCalmAfter ? kCalmTick : kTick));
}

// Not at once, since whoever has killed that child may be killing everything.
void Supervisor::wake() { tick_.request_by(loop_.now() + kTick / 2); }

void Supervisor::make_a_pass() {
  const Time now = loop_.now();
  const std::vector<std::string> endings = restarter_.reap();
  if (!endings.empty() || changes_followed_ != roster_.map().changes()) disturbed_ = now;
  roster_.refresh();
  if (changes_followed_ != roster_.map().changes()) log_failure([this] { note_other_hosts(); });
  if (!roster_.wants(host_)) return on_done_();
  for (const std::string& ending : endings) spdlog::warn(ending);
  if (changes_followed_ != roster_.map().changes()) {
    disturbed_ = now;
    log_failure([this] { follow_roster(); });
  }
  // So that other hosts, which may not see its lock, let another be started.
  if (roster_.runner(host_) && roster_.run_has_ended(host_))
    log_failure([this] { roster_.set_runner(host_, std::nullopt); });
  for (const std::string& name : to_stop_) {
    if (const auto pid = local_pid(roster_, name)) {
      ::kill(*pid, SIGTERM);
      ::kill(*pid, SIGCONT);
    }
  }
  for (const NodeSpec& spec : to_run_) {
    if (spec.role != Role::kCoordinator || now >= listen_until_)
      log_failure([&] { restarter_.keep(spec); });
  }
}

void Supervisor::note_other_hosts() {
  const std::set<std::string> hosts = hosts_serving_apart(roster_);
  // A directory that is being deleted loses its marks, and then seems to be no host's.
  if (hosts == hosts_noted_ || directory_.is_replaced() || !roster_.is_shared_with(host_)) return;
  study::note_whereabouts(directory_.path(), hosts_noted_ = hosts);
}

void Supervisor::follow_roster() {
  server_ = roster_.start_keys().value_or(StartKeys{server_}).server;
  // A `quorra run` stops only servers that it has started, even if it had not heard of their start.
  if (const ServerMode mode = roster_.mode(); mode.kind == ServerMode::Kind::kUp) {
    up_by_ = roster_.map().version_of(Roster::kModeKey);
  } else if (mode.kind == ServerMode::Kind::kRun && mode.follows < up_by_) {
    roster_.set(ServerMode{ServerMode::Kind::kUp});
  }
  give_back_nodes(roster_, host_);
  // A host that is back on an old disk may only now have heard of the one that it used meanwhile.
  log_failure([this] {
    if (!roster_.is_shared_with(host_)) roster_.share_with(host_);
  });
  if (roster_.absence(host_) == Absence::kSilent) roster_.set(host_, Absence::kNone);
  const std::vector<NodeSpec> wanted_nodes = roster_.wanted_nodes(server_);
  present_.clear();
  for (const NodeSpec& spec : active(roster_, Role::kSupervisor)) {
    const std::string& host = spec.host_config.host;
    if (roster_.absence(host) == Absence::kNone) present_.insert(host);
  }
  of_voters_ = roster_.hosts_of_voters();
  to_run_.clear();
  to_stop_.clear();
  for (const NodeSpec& spec : roster_.specs()) {
    const bool mine = spec.host_config.host == host_ && spec.role != Role::kSupervisor;
    if (!mine || spec.role == Role::kLauncher) continue;  // that is the lease holder's
    if (is_among(spec.name, wanted_nodes)) {
      to_run_.push_back(spec);
    } else {
      to_stop_.push_back(spec.name);
    }
  }
  if (to_run_.empty()) to_run_.push_back(keeper_of(host_));
  restarter_.disown_all_but(to_run_);
  changes_followed_ = roster_.map().changes();
  gossip_.call(host_, kHostsToldOfNews);
  log_failure([&] { relay_.follow(roster_, server_, host_, wanted_nodes); });
  list_coordinators(roster_, wanted_nodes);
  follow_hosts_that_were_alone();
}

// A drained host is called too, since it would not know of that either. A few callers are enough.
void Supervisor::follow_hosts_that_were_alone() {
  to_warn_.clear();
  size_t earlier_callers = 0;
  for (const std::string& host : present_) earlier_callers += host < host_;
  for (const NodeSpec& spec : roster_.specs()) {
    const std::string& host = spec.host_config.host;
    if (spec.role != Role::kSupervisor || host == host_ || earlier_callers >= kHostsToldOfNews)
      continue;
    const std::vector<Address> addresses = roster_.addresses_when_alone(host);
    if (!addresses.empty() && !roster_.is_shared_with(host))
      to_warn_.insert(to_warn_.end(), addresses.begin(), addresses.end());
  }
  // No other machine can have joined one on loopback.
  const Address own = roster_.node_status(supervisor_name(host_)).address;
  if (roster_.is_alone() && !is_loopback(host_) && !own.empty())
    roster_.add_address_when_alone(host_, own);
}

// Marks a host that has long been silent as absent, so that spares take over before a second host
// fails, and so that it is never chosen as a spare itself. Only a host that hears a majority may do
// so, or one that was cut off would demote all the others.
//
// A host's turn to be called comes seldom if there are many, but each second somebody calls it.
// Whoever gets no answer calls again, and asks round to learn whether it is itself cut off.
void Supervisor::demote_silent_hosts() {
  if (changes_followed_ != roster_.map().changes()) return;  // or we might post an old spec
  const Time now = loop_.now();
  std::set<std::string> suspects;
  for (const auto& [host, since] : gossip_.unanswered()) {
    if (host != host_ && present_.contains(host) && now - since >= kSuspectAfter &&
        can_do_without(host)) {
      suspects.insert(host);
    }
  }
  std::erase_if(watched_since_, [&](const auto& each) { return !suspects.contains(each.first); });
  if (suspects.empty()) return;
  for (const std::string& host : suspects) gossip_.call_host(host);
  gossip_.call(host_, present_.size() / kSecondsToAskRound);

  if (!hears_a_majority()) return watched_since_.clear();

  for (const std::string& host : suspects) {
    Time& since = watched_since_.try_emplace(host, now).first->second;
    if (now - gossip_.unanswered().at(host) < kHostSilence / 2) since = now;
    if (now - since < kHostSilence / 2 || !can_do_without(host)) continue;
    spdlog::warn("{} has gone silent, and gives way to any spares", host);
    set_absent(roster_, host, Absence::kSilent);
  }
}

// How many more of these hosts it hears than not.
std::ptrdiff_t Supervisor::lead_among(const std::set<std::string>& hosts) const {
  const auto heard = [this](const std::string& host) {
    const auto answer = gossip_.last_answered().find(host);
    return host == host_ || (answer != gossip_.last_answered().end() &&
                             loop_.now() - answer->second < kHostSilence / 2);
  };
  return 2 * std::ranges::count_if(hosts, heard) - std::ssize(hosts);
}

// Of the voters' hosts, so that it is on the side that can go on. Other hosts may answer both
// sides.
bool Supervisor::hears_a_majority() const { return lead_among(of_voters_) > 0; }

// A batch job drains its host when it is told to stop. If it is killed instead, the first host that
// is not itself lent does that for it.
void Supervisor::drain_dead_lenders() {
  const Time now = loop_.now();
  if (drain_ && drain_->running()) {
    next_drain_ = now + kHostSilence;
    return;
  }
  const std::map<std::string, Time>& unanswered = gossip_.unanswered();
  if (unanswered.empty() || now < next_drain_) return;
  const std::vector<NodeSpec> hosts = active(roster_, Role::kSupervisor);
  const auto first = std::ranges::find_if(hosts, [&](const NodeSpec& spec) {
    const auto since = unanswered.find(spec.host_config.host);
    return !spec.lent && (spec.host_config.host == host_ || since == unanswered.end() ||
                          now - since->second < kHostSilence / 2);
  });
  if (first == hosts.end() || first->host_config.host != host_) return;

  const bool only_lenders_are_silent = std::ranges::all_of(hosts, [&](const NodeSpec& spec) {
    return spec.lent || spec.host_config.host == host_ ||
           !unanswered.contains(spec.host_config.host);
  });
  // Lenders drain no others, so against them the hosts without votes may break a tie.
  const bool prevails =
      hears_a_majority() ||
      (only_lenders_are_silent && lead_among(of_voters_) == 0 && lead_among(present_) > 0);
  std::vector<std::string> dead;
  for (const NodeSpec& spec : hosts) {
    const std::string& host = spec.host_config.host;
    if (!spec.lent || !unanswered.contains(host)) continue;
    gossip_.call_host(host);
    // One that holds its lock in a shared directory may be suspended or cut off, and then the other
    // side might be draining this one. The directory settles which wins, and otherwise only a
    // majority can.
    const Duration silence = now - unanswered.at(host);
    const bool shares = roster_.is_shared_with(host);
    if ((shares && silence >= kHostSilence / 3 && !roster_.is_running(spec.name)) ||
        (silence >= kHostSilence && ((shares && only_lenders_are_silent) || prevails))) {
      dead.push_back(host);
    }
  }
  if (dead.empty()) return;
  spdlog::warn("draining {}, whose batch job has ended or fallen silent", fmt::join(dead, ", "));
  std::vector<std::string> command = {own_program(), "drain", "--unattended", "--dir",
                                      directory_.path()};
  command.insert(command.end(), dead.begin(), dead.end());
  next_drain_ = now + kHostSilence;
  drain_.emplace(ProcessSpec{command, own_environment(), STDERR_FILENO});
}

// A smaller etcd would survive no more than one that has a dead member, and takes seconds to found.
bool Supervisor::can_do_without(const std::string& host) const {
  const auto members = [this](const std::string& absent) {
    return std::ranges::count(roster_.wanted_nodes(server_, absent), Role::kEtcd, &NodeSpec::role);
  };
  return members(host) >= members({});
}

// Nodes append to their logs, so one can be emptied under its writer.
void Supervisor::trim_logs() {
  namespace fs = std::filesystem;
  for (const NodeSpec& spec : roster_.specs()) {
    const fs::path log = reach(directory_.log_file(spec.name));
    std::error_code error;
    if (spec.host_config.host != host_ || fs::file_size(log, error) < kLongestLog || error)
      continue;
    fs::remove(log.string() + ".1", error);  // a copy that is made of hard links may share it
    fs::copy_file(log, log.string() + ".1", error);
    fs::resize_file(log, 0, error);
  }
}

std::future<void> Supervisor::stop_host(Task on_stopped) {
  stopping_ = true;
  drain_.reset();
  restarter_.await_newborns();
  std::vector<NodeSpec> specs = roster_.specs();
  // `quorra run` goes on after its host has been drained.
  const bool spares_launcher = active(roster_, Role::kSupervisor, host_).empty() &&
                               roster_.mode().kind != ServerMode::Kind::kDown;
  std::erase_if(specs, [&](const NodeSpec& spec) {
    if (spec.role == Role::kLauncher && spares_launcher) return true;
    // A node that runs here for a host with another directory has been replaced there.
    const std::string& host = spec.host_config.host;
    return spec.role == Role::kSupervisor || (host != host_ && roster_.is_shared_with(host));
  });
  specs.push_back(keeper_of(host_));
  return std::async(std::launch::async, [roster = roster_, specs, on_stopped] {
    try {
      stop_nodes(roster, specs);
    } catch (const std::exception&) {
      on_stopped();
      throw;
    }
    on_stopped();
  });
}

void be_keeper(const study::StudyDirectory& directory, const std::string& name) {
  Roster roster(directory);
  const auto lock = NodeLock::try_take(directory, roster.lock_file(name));
  if (!lock) return;
  const std::string host = name.substr(kKeeperPrefix.size());
  Restarter restarter(directory, roster);
  while (local_pid(roster, supervisor_name(host)) == ::getppid()) std::this_thread::sleep_for(1s);
  std::this_thread::sleep_for(2s);  // so that whoever is killing everything gets here first
  roster.refresh();
  if (roster.wants(host)) restarter.keep(roster.spec(supervisor_name(host)).value());
}

void list_coordinators(const Roster& roster, const std::vector<NodeSpec>& wanted_nodes) {
  study::FileContacts contacts(roster.directory().path());
  std::set<std::string> wanted;
  for (const NodeSpec& spec : wanted_nodes) {
    if (spec.role == Role::kCoordinator) wanted.insert(spec.name);
  }
  for (const NodeSpec& spec : roster.specs()) {
    if (spec.role != Role::kCoordinator) continue;
    const NodeStatus node_status = roster.node_status(spec.name);
    if (wanted.contains(spec.name) && !node_status.address.empty()) {
      contacts.announce(spec.name, node_status.address, node_status.url);
    } else {
      contacts.withdraw(spec.name);
    }
  }
}

}  // namespace quorra::cluster
