#include "coordinator/log/sequencer.h"

#include <algorithm>

namespace quorra {
namespace {

// An entry costs a sync on every rank, and in etcd as much CPU as folding a million values. So what
// no commit waits for is gathered, and for longer when many runs will go on meanwhile.
Duration gathering(size_t running) { return std::clamp<Duration>(running * 500us, 10ms, 150ms); }
// A ledger that has gone quiet gets an empty entry, which records that all before were published.
constexpr Duration kQuiet = 250ms;

}  // namespace

Sequencer::Ticket Sequencer::submit(Operation operation) {
  ++submitted_;
  if (std::holds_alternative<Commit>(operation) || std::holds_alternative<Place>(operation) ||
      std::holds_alternative<Appoint>(operation)) {
    last_reshaping_ = submitted_;
  }
  queue_.push_back(std::move(operation));
  reign_.changed();
  return submitted_;
}

bool Sequencer::append_due() {
  const Ledger& ledger = reign_.ledger;
  const Duration idle = reign_.now() - last_append_;
  if (ledger.head().term != reign_.term || reshaping()) return true;
  if (!queue_.empty()) {
    const bool due = idle >= gathering(ledger.decided().running().size());
    if (!due) wake_.request();
    return due;
  }
  const uint64_t published = ledger.published().index();
  if (idle < kQuiet || published < ledger.head().index) return false;
  const Entry& last = ledger.entry(published);
  return !last.operations.empty() || last.published + 1 < published;
}

void Sequencer::append_if_due() {
  if (appending_ || !append_due()) return;
  Entry entry{.term = reign_.term, .published = reign_.published().index()};
  for (size_t bytes = 0; !queue_.empty() && bytes < EtcdLedger::kMostBytesPerWrite;) {
    bytes += encode(queue_.front()).size();
    entry.operations.push_back(std::move(queue_.front()));
    queue_.pop_front();
  }
  appending_ = true;
  etcd_.append(entry, [this, entry] {
    appending_ = false;
    last_append_ = reign_.now();
    decided_ += entry.operations.size();
    reign_.ledger.append(entry);
    last_ticket_of_entry_[reign_.ledger.head().index] = decided_;
    reign_.changed();
  });
}

uint64_t Sequencer::marked_by_all(const std::vector<RankName>& ranks) const {
  uint64_t least = UINT64_MAX;
  for (const RankName& rank : ranks) least = std::min(least, roster_.marked(roster_.at(rank)));
  return least;
}

// A voter that is not vouched may have forgotten a promise to a later leader. Only processes that
// began before an entry vote on it, so that the disks which they lost were all lost at one moment.
uint64_t Sequencer::marked_decisively(const Electorate& electorate) const {
  struct Vote {
    uint64_t from, through;
    bool vouched;
  };
  std::vector<Vote> votes;
  std::set<uint64_t, std::greater<>> marks;
  for (const RankName& voter : electorate.voters) {
    const RankView& rank = roster_.at(voter);
    votes.push_back({reign_.decided().members().at(voter).enlisted_at, roster_.marked(rank),
                     rank.report.vouched});
    marks.insert(votes.back().through);
  }
  for (const uint64_t index : marks) {
    size_t heard = 0, unvouched = 0;
    for (const Vote& vote : votes) {
      if (index < vote.from || vote.through < index) continue;
      ++heard;
      unvouched += !vote.vouched;
    }
    if (electorate.is_decisive(reign_.config.replicas, heard, unvouched)) return index;
  }
  return 0;
}

// Every holder had synced the epoch when it was decided, but one may have lost its disk since.
bool Sequencer::newest_epoch_is_replicated() const {
  const LedgerState& ledger = reign_.decided();
  for (ShardId shard = 0; shard < ledger.shards(); ++shard) {
    for (const RankName& holder : ledger.holders(shard)) {
      if (!roster_.current(roster_.at(holder), shard)) return false;
    }
  }
  return true;
}

void Sequencer::publish_if_marked() {
  Ledger& ledger = reign_.ledger;
  if (ledger.published().index() == ledger.head().index) return;
  const std::span<const Electorate> electorates = ledger.electorates();
  uint64_t best = 0;
  uint64_t allowed = ledger.head().index;  // by this electorate and the earlier ones
  for (size_t i = 0; i < electorates.size(); ++i) {
    const Electorate& electorate = electorates[i];
    allowed = std::min(allowed, marked_decisively(electorate));
    uint64_t index = std::min(allowed, marked_by_all(electorate.holders));
    if (i + 1 < electorates.size()) index = std::min(index, electorates[i + 1].from - 1);
    if (index >= electorate.from) best = index;
  }
  const LedgerState& decided = ledger.decided();
  if (decided.epoch() > ledger.published().epoch() && !newest_epoch_is_replicated()) {
    best = std::min(best, decided.at(ledger.published().epoch() + 1).index - 1);
  }
  if (best <= ledger.published().index() || ledger.head_at(best).term != reign_.term) return;
  ledger.publish_through(best);
  published_ = last_ticket_of_entry_.at(best);
  last_ticket_of_entry_.erase(last_ticket_of_entry_.begin(),
                              last_ticket_of_entry_.upper_bound(best));
}

std::vector<RankName> Sequencer::missing_voters() const {
  std::set<RankName> names;
  for (const Electorate& electorate : reign_.ledger.electorates()) {
    size_t heard = 0, unvouched = 0;
    std::vector<RankName> down;
    for (const RankName& voter : electorate.voters) {
      const RankView& rank = roster_.at(voter);
      if (rank.down() && !roster_.follows(rank)) {
        down.push_back(voter);
      } else {
        ++heard;
        unvouched += !rank.report.vouched;
      }
    }
    if (!electorate.is_decisive(reign_.config.replicas, heard, unvouched)) {
      names.insert(down.begin(), down.end());
    }
  }
  return {names.begin(), names.end()};
}

std::vector<RankName> Sequencer::unmarked() const {
  std::vector<RankName> names;
  for (const auto& [name, shards] : reign_.decided().loads()) {
    // One that has no marks yet is waiting for etcd to enlist it.
    const uint64_t marked = roster_.marked(roster_.at(name));
    if (0 < marked && marked < reign_.ledger.head().index) names.push_back(name);
  }
  return names;
}

}  // namespace quorra
