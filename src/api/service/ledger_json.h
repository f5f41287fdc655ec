// The ledger's facts, in the JSON of docs/reference/http-api.md.
#pragma once

#include "api/service/call.h"
#include "api/service/manifest.h"
#include "estimator/scenarios.h"

namespace quorra::api {

inline const std::vector<std::string> kRunStates = {"waiting", "running", "committed", "failed"};

Json settings_json(const protocol::Settings& settings);
// `health` gives a live attempt's progress.
Json attempt_json(const protocol::Attempt& attempt, const coordinator::Health& health);

// Counts runs by state. It looks only at new attempts and at runs that have lost one, so a count
// stays cheap in a large study.
class RunTally {
 public:
  // Each ledger must extend the last.
  Json count(const protocol::LedgerState& ledger, const coordinator::Health& health);
  // Ascending.
  std::vector<RunId> failed(const protocol::LedgerState& ledger);
  // Those that were running when the epoch began, or had lost an attempt before the next did.
  Uncounted uncounted(const protocol::LedgerState& ledger, Epoch epoch,
                      const estimator::Scenarios& scenarios);

  // How a run's first attempt ended, as of the last ledger that was followed.
  enum Start : uint8_t { kUnknown = 1, kCounted = 2, kLost = 4 };
  void follow(const protocol::LedgerState& ledger);
  // The first run from `first` whose start is one of those bits, or else `end`.
  RunId next_with(unsigned starts, RunId first, RunId end) const;

 private:
  // Places among the ended attempts.
  struct Loss {
    size_t first;
    size_t counted = SIZE_MAX;
  };

  size_t cursor_ = 0;
  std::map<RunId, Loss> losses_;  // of the runs whose start is kLost
  std::vector<Start> starts_;     // by run
  std::set<RunId> troubled_;      // not committed, and has had an attempt that counted against it
};

}  // namespace quorra::api
