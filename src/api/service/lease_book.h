// The leader's side of api/client/launcher_lease.h.
#pragma once

#include "api/client/launcher_lease.h"
#include "protocol/ledger/state.h"

namespace quorra::api {

// It writes nothing. The ledger has the terms that have claimed runs, and a holder that has yet to
// claim one tells a new leader at its next renewal.
class LeaseBook {
 public:
  // No request may name a greater term, so that every term is a whole number in any JSON reader.
  static constexpr uint64_t kMostTerm = (uint64_t{1} << 53) - 1;

  bool is_kept_for(Term leaders_term) const { return leaders_term_ == leaders_term; }
  // For each new leader, before it judges any term.
  void begin(Term leaders_term, const protocol::LedgerState& ledger);
  // Silence is counted in these calls, so that none passes while the leader itself is paused.
  void pass_a_second() { ++silence_; }

  // False if there is a later term.
  bool renew(uint64_t term);
  // The term that is granted, if one is.
  std::optional<uint64_t> take(const LeaseRequest& request);
  uint64_t term() const { return term_; }
  std::chrono::seconds silence() const { return silence_; }

 private:
  Term leaders_term_ = 0;
  uint64_t term_ = 0;
  std::chrono::seconds silence_{};
};

}  // namespace quorra::api
