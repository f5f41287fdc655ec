#include "cli/start/held_lease.h"

#include <fmt/core.h>

#include <condition_variable>

#include "api/client/access.h"
#include "api/client/launcher_lease.h"
#include "cluster/roster/assignment.h"
#include "cluster/roster/gossip.h"
#include "cluster/supervisor/processes.h"
#include "platform/os/files.h"

namespace quorra::cli {
namespace {

constexpr auto kTimeToConfirm = 5min;
constexpr Duration kSignalPoll = 100ms;

// False once it is to stop.
bool sleep_unless_stopped(const std::stop_token& stop, Duration time) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  return !std::condition_variable_any().wait_for(lock, stop, time,
                                                 [&] { return stop.stop_requested(); });
}

// At once, since this host's supervisor may be about to stop, or have been drained.
void tell_hosts_apart(cluster::Roster& roster) {
  if (!cluster::hosts_apart(roster).empty())
    cluster::gossip_once(roster.directory(), roster, cluster::Tell::kStatuses);
}

bool is_asked_to_stop() {
  static const std::atomic<bool>& stop_requested = cluster::catch_stop_signals();
  return stop_requested;
}

}  // namespace

HeldLease::HeldLease(const study::StudyDirectory& directory, const cluster::HostConfig& host_config,
                     cluster::Commission commission)
    : directory_(directory),
      commission_(std::move(commission)),
      stands_in_(commission_.command != ProcessId::own().text()),
      api_(api::api_access(directory_), kTimeToConfirm, is_asked_to_stop) {
  cluster::Roster roster(directory_);
  const cluster::LeaseHolder last = cluster::lease_holder(roster);
  const std::string& host = host_config.host;
  const bool resumes = last.host == host && !last.stands_in && !stands_in_;
  const std::optional<ProcessId> predecessor = ProcessId::parse(last.process);
  follows_another_ = predecessor && !predecessor->has_ended();
  term_ = api::take_lease(api_, {last.term, resumes, stands_in_});
  keeper_ = std::jthread([this](const std::stop_token& stop) { keep(stop); });
  cluster::post_lease_holder(roster, {term_, host, ProcessId::own().text(), stands_in_});
  if (stands_in_) {
    cluster::post_why_not_standing_in(roster, host, "");
  } else {
    // The other hosts are told before a second Ctrl-C ends this process, or they would go on.
    cluster::defer_second_interrupt(true);
    cluster::post_commission(roster, commission_);
    herald_ = std::jthread([this](const std::stop_token& stop) {
      while (!is_asked_to_stop() && sleep_unless_stopped(stop, kSignalPoll)) {
      }
      if (is_asked_to_stop() && !cluster::machine_is_shutting_down()) tell_of_the_end(true);
      cluster::defer_second_interrupt(false);
    });
  }
  roster.set(cluster::NodeSpec{cluster::kLauncherName, cluster::Role::kLauncher, host_config});
  // A launcher that is only paused still has its lock. It stops when it finds another there.
  if (!resumes && roster.is_running(cluster::kLauncherName))
    remove_file(roster.lock_file(cluster::kLauncherName));
  tell_hosts_apart(roster);
}

HeldLease::~HeldLease() {
  herald_ = {};
  keeper_ = {};
  if (!is_lost_ && !is_asked_to_stop()) tell_of_the_end(false);
}

void HeldLease::keep(const std::stop_token& stop) {
  std::optional<api::ApiClient> api;
  std::optional<cluster::Roster> roster;
  while (!is_lost_ && sleep_unless_stopped(stop, api::kLeaseRenewal)) {
    try {
      if (!api)
        api.emplace(api::api_access(directory_), 0ms, [&] { return stop.stop_requested(); });
      api::renew_lease(*api, term_);
      if (!roster) roster.emplace(directory_);
      roster->map().refresh(cluster::kCommissionKey);
      roster->map().refresh(cluster::Roster::kModeKey);
      // A start or a stop that came to nothing has withdrawn it.
      if (!cluster::commission_in(*roster) && !is_asked_to_stop() &&
          roster->mode().kind != cluster::ServerMode::Kind::kDown)
        cluster::post_commission(*roster, commission_);
    } catch (const api::Superseded&) {
      is_lost_ = true;
    } catch (const std::runtime_error&) {
      // The servers or the disk are out. If the lease is taken meanwhile, a later round tells.
    }
  }
}

void HeldLease::tell_of_the_end(bool is_stopped) const try {
  cluster::Roster roster(directory_);
  if (is_stopped) {
    cluster::stop_commission(roster, commission_.command);
  } else if (cluster::lease_holder(roster).term == term_) {
    cluster::withdraw_commission(roster);
  }
  tell_hosts_apart(roster);
} catch (const UserError& error) {
  fmt::print(stderr, "warning: another host may go on launching, until `quorra down`: {}\n",
             error.what());
}

void HeldLease::check(const cluster::Roster& roster) {
  if (cluster::lease_holder(roster).term > term_) is_lost_ = true;
  if (is_lost_) throw api::Superseded();
}

void HeldLease::confirm() try {
  api::renew_lease(api_, term_, /*is_sure=*/true);
} catch (const api::Superseded&) {
  is_lost_ = true;
  throw;
}

bool HeldLease::is_confirmed_now() const try {
  api::ApiClient api(api::api_access(directory_), 0ms, is_asked_to_stop);
  api::renew_lease(api, term_, /*is_sure=*/true);
  return true;
} catch (const std::runtime_error&) {
  return false;
}

bool HeldLease::is_called_off(const cluster::Roster& roster) const {
  if (!stands_in_) return false;
  const std::optional<cluster::Commission> now = cluster::commission_in(roster);
  return now && now->is_stopped && now->command == commission_.command;
}

}  // namespace quorra::cli
