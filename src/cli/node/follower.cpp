#include "cli/node/follower.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <condition_variable>
#include <csignal>

#include "cli/operate/definition.h"
#include "cli/operate/results.h"
#include "cluster/roster/assignment.h"
#include "study/directory/high_water_mark.h"

namespace quorra::cli {
namespace {

constexpr Duration kPeriod = 250ms;
constexpr Duration kCalmPeriod = 1s;
constexpr Duration kLongPause = 5s;

}  // namespace

Follower::Follower(const study::StudyDirectory& directory, std::string host)
    : roster_(directory),
      host_(std::move(host)),
      thread_([this](const std::stop_token& stop) { work(stop); }) {}

Follower::~Follower() {
  thread_ = {};
  study::FileHighWaterMark::copy_to_notes(roster_.directory(), defined_at_);
}

void Follower::work(const std::stop_token& stop) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any stopping;
  for (Duration pause = kPeriod;
       !stopping.wait_for(lock, stop, pause, [&] { return stop.stop_requested(); });) {
    pause = kPeriod;
    try {
      pause = follow(stop);
    } catch (const api::ApiError& error) {
      if (!error.temporary()) spdlog::error("the study's file was refused: {}", error.what());
    } catch (const std::exception& error) {
      spdlog::warn("the study's file and the ledger are not in step: {}", error.what());
      pause = kLongPause;
    }
  }
  // It is killed with this thread, and would leave its draft.
  if (renewal_ && renewal_->running()) ::kill(renewal_->pid(), SIGTERM);
  for (Duration left = kLongPause; renewal_ && renewal_->running() && left > 0s; left -= kPeriod)
    std::this_thread::sleep_for(kPeriod);
}

Duration Follower::follow(const std::stop_token& stop) {
  if (acts_for_the_directory())
    study::FileHighWaterMark::copy_to_notes(roster_.directory(), defined_at_);
  renew_results();
  roster_.map().refresh(cluster::Roster::kRevisionKey);
  if (followed_ == roster_.revision() && !study::has_proposal(roster_.directory().path()))
    return kCalmPeriod;
  roster_.refresh();
  if (!acts_for_the_directory()) return kLongPause;
  const auto stops = [&] { return stop.stop_requested(); };
  api::ApiClient api(api::api_access(roster_.directory()), 0ms, stops);
  settle_pending(api, roster_, stops);
  if (const std::string revision = roster_.revision(); followed_ != revision) {
    if (const auto cache = catch_up(api, roster_)) {
      defined_at_ = cache->mark.entry;
      results_are_due_ = cache->mark.revision > 1;
      if (const std::optional<study::Definition> edit = roster_.take_late_edit(*cache))
        roster_.directory().store(study::Proposal{*edit, {study::digest_of(cache->definition)}});
    }
    followed_ = revision;
  }
  return kPeriod;
}

// In a process of its own, since that takes time and memory.
void Follower::renew_results() {
  if ((renewal_ && renewal_->running()) || !results_are_due_ || roster_.is_running(kResultsLock))
    return;
  results_are_due_ = false;
  if (!has_had_maps(roster_.directory())) return;
  renewal_.emplace(
      ProcessSpec{{own_program(), "renew-results", "--dir", roster_.directory().path()},
                  own_environment(),
                  STDERR_FILENO});
}

// Of the many hosts that may share it, the few that run coordinators are enough.
bool Follower::acts_for_the_directory() {
  const std::vector<std::string>& hosts = coordinators_hosts();
  return std::ranges::count(hosts, host_) > 0 ||
         std::ranges::none_of(hosts, [this](const std::string& host) {
           return roster_.is_shared_with(host) &&
                  roster_.is_running(cluster::supervisor_name(host));
         });
}

// Choosing them takes a pass over every host's nodes, so it is not done each second.
const std::vector<std::string>& Follower::coordinators_hosts() {
  if (std::exchange(hosts_found_at_, roster_.map().changes()) == roster_.map().changes())
    return coordinators_hosts_;
  coordinators_hosts_.clear();
  const cluster::StartKeys keys = roster_.start_keys().value_or(cluster::StartKeys());
  for (const cluster::NodeSpec& spec : roster_.wanted_nodes(keys.server)) {
    if (spec.role == cluster::Role::kCoordinator)
      coordinators_hosts_.push_back(spec.host_config.host);
  }
  return coordinators_hosts_;
}

}  // namespace quorra::cli
