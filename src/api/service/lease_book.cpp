#include "api/service/lease_book.h"

namespace quorra::api {
namespace {

// A term ends with its leader's, so that two leaders never grant the same one.
constexpr uint64_t kLeadersTerms = 1 << 20;
// The latest term's attempts end last, but for those that were open when it began.
constexpr size_t kEndedAttemptsRead = 1 << 16;

}  // namespace

void LeaseBook::begin(Term leaders_term, const protocol::LedgerState& ledger) {
  leaders_term_ = leaders_term;
  silence_ = {};
  const auto note = [this](const protocol::Attempt& attempt) {
    const uint64_t term = term_of_owner(attempt.owner).value_or(0);
    if (term <= kMostTerm) term_ = std::max(term_, term);
  };
  for (const RunId run : ledger.running()) note(ledger.open_attempt(run));
  const size_t ended = ledger.attempts_ended();
  for (size_t place = ended - std::min(ended, kEndedAttemptsRead); place < ended; ++place)
    note(ledger.ended(place));
}

bool LeaseBook::renew(uint64_t term) {
  if (term < term_) return false;
  term_ = term;
  silence_ = {};
  return true;
}

std::optional<uint64_t> LeaseBook::take(const LeaseRequest& request) {
  if (request.only_if_lapsed && silence_ < kLeaseLapse) return std::nullopt;
  if (request.resumes && renew(request.known)) return term_;
  const uint64_t round = std::max(term_, request.known) / kLeadersTerms + 1;
  renew(round * kLeadersTerms + leaders_term_ % kLeadersTerms);
  return term_;
}

}  // namespace quorra::api
