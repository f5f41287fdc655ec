#include "coordinator/commit/epochs.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace quorra::coordinator {
namespace {

// An epoch costs a pass over the state and a round of syncs, however few runs it has. So when runs
// are ending quickly, a batch is given a moment to grow.
constexpr Duration kLinger = 500ms;
constexpr size_t kFullBatch = 64;
constexpr uint64_t kQuickSealsPerSecond = 8;
// A record travels in one frame.
constexpr uint64_t kMostRecordBytes = 512 << 20;
// A batch is chosen so that its records still fit if each run adds this much more than lately.
constexpr double kRecordMargin = 1.15;
// These two double each time that they expire, until an epoch commits.
constexpr Duration kStall = 4s;
constexpr Duration kProposalTimeout = 60s;
// Until then nobody asks which shards are behind, which saves each rank many reports.
constexpr Duration kItemizeAfter = 200ms;
constexpr size_t kRatesRemembered = 16;

Duration doubled(Duration duration, uint32_t times) {
  return duration * (1 << std::min(times, 6u));
}

}  // namespace

void Epochs::give_up(const std::string& why) {
  spdlog::info("gave up a proposal for epoch {}: {}", proposal_->commit.epoch, why);
  proposal_.reset();
}

void Epochs::commit_or_give_up() {
  if (!proposal_) return;
  const protocol::Commit& commit = proposal_->commit;
  const protocol::LedgerState& ledger = context_.appended();
  if (commit_ticket_ != 0) {
    if (!sequencer_.is_appended(commit_ticket_)) return;
    recent_rates_.push_back(double(commit.tokens.size()) /
                            seconds(context_.now() - proposed_at_ + 1ms));
    if (recent_rates_.size() > kRatesRemembered) recent_rates_.pop_front();
    commit_ticket_ = stalls_ = timeouts_ = 0;
    return proposal_.reset();
  }
  if (sequencer_.reshaping() || ledger.placement_version() != proposal_->placement_version) {
    return give_up("the placement has changed");
  }
  if (!std::ranges::all_of(commit.tokens,
                           [&](Token token) { return ledger.find(token)->open(); })) {
    return give_up("one of its attempts was fenced");
  }
  for (const auto& [name, shards] : ledger.loads()) {
    const RankView& rank = sessions_.at(name);
    if (!rank.up()) return give_up(name + " is away");
    if (rank.report.refused == commit.proposal)
      return give_up(name + " lacks one of its attempts, or room for its records");
  }
  if (context_.now() - proposed_at_ > kItemizeAfter) proposal_->itemize = true;
  if (every_holder_has_prepared()) {
    commit_ticket_ = sequencer_.submit(commit);
  } else if (!every_copy_is_ready()) {
    give_up("a copy was lost");
  } else if (context_.now() - proposed_at_ > doubled(kProposalTimeout, timeouts_)) {
    ++timeouts_;
    give_up("it took too long");
  }
}

bool Epochs::every_copy_is_ready() const {
  const protocol::LedgerState& ledger = context_.appended();
  for (ShardId shard = 0; shard < ledger.shards(); ++shard) {
    const std::vector<RankName>& holders = ledger.holders(shard);
    if (holders.size() < context_.config.replicas) return false;
    for (const RankName& holder : holders) {
      const RankView& rank = sessions_.at(holder);
      const bool ready = &holder == &holders.front() ? sessions_.loaded(rank, shard)
                                                     : sessions_.current(rank, shard);
      if (!ready || !sessions_.informed(rank)) return false;
    }
  }
  return true;
}

bool Epochs::every_holder_has_prepared() const {
  return std::ranges::all_of(context_.appended().loads(), [this](const auto& holder) {
    return sessions_.at(holder.first).report.prepared == proposal_->commit.proposal;
  });
}

std::map<Token, size_t> Epochs::count_whole(
    const protocol::LedgerState::Primaries& primaries) const {
  std::map<Token, size_t> counts;
  for (const auto& [name, shards] : primaries) {
    for (Token token : sessions_.at(name).report.whole) ++counts[token];
  }
  return counts;
}

uint64_t Epochs::most_record_bytes() const {
  return std::min(kMostRecordBytes, sessions_.record_room());
}

// A record's size depends on the data. It is about that of the values during the warm-up, or while
// every run sets new extremes, and otherwise a seventh of that or less.
size_t Epochs::runs_in_a_record() const {
  uint64_t per_run = 0;
  for (const auto& [name, shards] : context_.appended().loads()) {
    per_run = std::max(per_run, sessions_.at(name).report.record_bytes_per_run);
  }
  if (per_run == 0) per_run = context_.config.layout.run_bytes({0, 1});
  return static_cast<size_t>(double(most_record_bytes()) / (kRecordMargin * double(per_run)));
}

size_t Epochs::batch_limit() const {
  return std::clamp<size_t>(runs_in_a_record(), 1, 2 * kFullBatch);
}

// A batch takes all that is staged. But it never waits to fill more than half of the staging, so
// that on a slow network the next one arrives meanwhile.
size_t Epochs::awaited_batch() const {
  return std::clamp<size_t>(sessions_.staging_slots().value_or(1) / 2, 1, batch_limit());
}

bool Epochs::worth_waiting(size_t ready) {
  const Time now = context_.now();
  if (!ready_since_) ready_since_ = now;
  const bool quick = attempts_.seals_seen() - seal_counts_.front().second >= kQuickSealsPerSecond;
  // Solvers that wait are solvers that do not compute, so never many of them.
  const size_t enough = std::min({kFullBatch, awaited_batch(), attempts_.live() / 4});
  return quick && ready < enough && now - *ready_since_ < kLinger;
}

void Epochs::propose_if_ready() {
  const Time now = context_.now();
  seal_counts_.emplace_back(now, attempts_.seals_seen());
  while (now - seal_counts_.front().first > 1s) seal_counts_.pop_front();
  const protocol::LedgerState& ledger = context_.appended();
  if (proposal_ || sequencer_.reshaping() || attempts_.sealed().empty() ||
      context_.published().epoch() != ledger.epoch() || !every_copy_is_ready()) {
    return stalled_since_.reset();
  }
  const protocol::LedgerState::Primaries ranks = ledger.primaries();
  std::map<Token, size_t> whole = count_whole(ranks);
  std::vector<Token> batch;
  std::ranges::copy_if(attempts_.sealed(), std::back_inserter(batch),
                       [&](Token token) { return whole[token] == ranks.size(); });
  if (batch.empty()) return note_stall();
  stalled_since_.reset();
  if (worth_waiting(batch.size())) return wake_.request();
  ready_since_.reset();
  batch.resize(std::min(batch.size(), batch_limit()));
  proposal_ = {
      {ledger.epoch() + 1, context_.loop.random() | 1, batch, attempts_.rounded_fields(batch)},
      ledger.placement_version(),
      most_record_bytes()};
  proposed_at_ = now;
}

void Epochs::note_stall() {
  if (!stalled_since_) stalled_since_ = context_.now();
  if (context_.now() - *stalled_since_ < doubled(kStall, stalls_)) return;
  stalled_since_.reset();
  ++stalls_;
  attempts_.rotate_sealed(awaited_batch());
}

bool Epochs::ranks_are_waiting() const {
  if (!proposal_) return context_.published().epoch() != context_.appended().epoch();
  return every_holder_has_prepared();
}

double Epochs::capacity() const {
  return recent_rates_.empty() ? 0 : std::ranges::max(recent_rates_);
}

}  // namespace quorra::coordinator
