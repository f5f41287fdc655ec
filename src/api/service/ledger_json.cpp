#include "api/service/ledger_json.h"

namespace quorra::api {

Json settings_json(const protocol::Settings& settings) {
  return {{"run_count", settings.run_count},
          {"concurrency", settings.concurrency},
          {"max_attempts", settings.max_attempts},
          {"paused", settings.paused}};
}

Json attempt_json(const protocol::Attempt& attempt, const coordinator::Health& health) {
  constexpr const char* kStates[] = {"claimed", "live", "committed", "fenced"};
  Json json = {{"run", attempt.run},
               {"attempt", attempt.number},
               {"state", kStates[static_cast<size_t>(attempt.state)]},
               {"owner", attempt.owner}};
  if (attempt.open() && health.kept_waiting.contains(attempt.run)) json["kept_waiting"] = true;
  if (attempt.state == protocol::Attempt::State::kLive) {
    json["progress"] = health.progress.contains(attempt.run) ? health.progress.at(attempt.run) : 0;
    if (health.slow_runs.contains(attempt.run)) json["slowness"] = health.slow_runs.at(attempt.run);
  } else if (attempt.state == protocol::Attempt::State::kCommitted) {
    json["epoch"] = attempt.epoch;
  } else if (attempt.state == protocol::Attempt::State::kFenced) {
    json["reason"] = attempt.reason;
    json["counts"] = attempt.counts;
    json["final"] = attempt.final;
    if (attempt.doubtful) json["doubtful"] = true;
  }
  return json;
}

void RunTally::follow(const protocol::LedgerState& ledger) {
  starts_.resize(std::max<size_t>(starts_.size(), ledger.settings().run_count), kUnknown);
  for (; cursor_ < ledger.attempts_ended(); ++cursor_) {
    const protocol::Attempt attempt = ledger.ended(cursor_);
    if (attempt.counts || attempt.final) troubled_.insert(attempt.run);
    const bool counted = attempt.state == protocol::Attempt::State::kCommitted;
    if (counted) troubled_.erase(attempt.run);
    if (attempt.run >= starts_.size()) starts_.resize(attempt.run + 1, kUnknown);
    if (attempt.number == 1) starts_[attempt.run] = counted ? kCounted : kLost;
    if (!counted) losses_.try_emplace(attempt.run, Loss{cursor_});
    if (counted && attempt.number > 1) losses_.at(attempt.run).counted = cursor_;
  }
}

RunId RunTally::next_with(unsigned starts, RunId first, RunId end) const {
  QUORRA_CHECK(end <= starts_.size());
  while (first < end && !(starts_[first] & starts)) ++first;
  return first;
}

std::vector<RunId> RunTally::failed(const protocol::LedgerState& ledger) {
  follow(ledger);
  std::vector<RunId> runs;
  std::ranges::copy_if(troubled_, std::back_inserter(runs), [&](RunId run) {
    return ledger.state_of(run) == protocol::RunState::kFailed;
  });
  return runs;
}

// The ledger has how many runs were on their first attempt when an epoch began, but not which. They
// are among those whose first attempt has ended since, or is still open.
Uncounted RunTally::uncounted(const protocol::LedgerState& ledger, Epoch epoch,
                              const estimator::Scenarios& scenarios) {
  follow(ledger);
  const protocol::EpochRecord record = ledger.at(epoch);
  const size_t next = epoch < ledger.epoch() ? ledger.at(epoch + 1).ended : SIZE_MAX;
  std::vector<uint32_t> lost(scenarios.count()), since(scenarios.count());
  uint32_t running = record.uncounted;
  for (const auto& [run, loss] : losses_) {
    if (loss.counted < record.ended) continue;
    ++(loss.first < next ? lost : since)[scenarios.of(run)];
    running -= loss.first < record.ended;
  }
  QUORRA_CHECK(running <= record.uncounted);
  const auto add = [&](RunId run) { since[scenarios.of(run)] += !losses_.contains(run); };
  std::ranges::for_each(ledger.runs_between(epoch, ledger.epoch()), add);
  std::ranges::for_each(ledger.running(), add);
  Uncounted uncounted;
  uint32_t all_since = 0;
  for (uint32_t scenario = 0; scenario < scenarios.count(); ++scenario) {
    uncounted.by_scenario.push_back(lost[scenario] + std::min(running, since[scenario]));
    uncounted.all += lost[scenario], all_since += since[scenario];
  }
  uncounted.all += std::min(running, all_since);
  return uncounted;
}

Json RunTally::count(const protocol::LedgerState& ledger, const coordinator::Health& health) {
  const uint64_t failed = this->failed(ledger).size();
  const uint64_t resubmitted =
      ledger.attempts_ended() + ledger.running().size() - ledger.runs_tried();
  const uint64_t total = ledger.settings().run_count;
  const uint64_t committed = ledger.at(ledger.epoch()).runs;
  return {{"total", total},
          {"waiting", total - committed - failed - ledger.running().size()},
          {"running", ledger.running().size()},
          {"committed", committed},
          {"failed", failed},
          {"resubmitted", resubmitted},
          {"without_centres", ledger.runs_without_centres()},
          {"sealed", health.sealed}};
}

}  // namespace quorra::api
