// Summaries of a binned field that readers have counted, kept so that the next read of the same map
// need only add the runs since. They decide no bit of any answer. See journal/binned-reads.md.
#pragma once

#include <deque>
#include <list>
#include <map>
#include <mutex>
#include <optional>

#include "platform/env/loop.h"
#include "rank/shard_state.h"
#include "rank/store/recipe.h"

namespace quorra::rank {

// Thread-safe.
class WatchedStrips {
 public:
  // What a read wants of each of its strips.
  struct Subject {
    ShardId shard = 0;
    BundleIndex bundle = 0;
    uint32_t scenario = 0;
    std::vector<uint32_t> layers;  // ascending
    QUORRA_FIELDS(shard, bundle, scenario, layers)
    auto operator<=>(const Subject&) const = default;
  };
  // One strip, as it was after the record that has this label.
  struct Counted {
    Label label;
    std::vector<uint32_t> runs_by_scenario;
    std::vector<Buffer> summaries;  // of each of the subject's layers
    uint64_t series = 0;
  };
  struct Found {
    std::shared_ptr<const Counted> counted;  // null if there is none
    size_t records = 0;                      // of the recipe, which it has counted
  };
  struct Limits {
    uint64_t bytes = 0;
    uint64_t series_of_map = 0;  // in this rank's shards, at one step
  };

  // A strip is counted again only once so many runs have come since, and never for fewer.
  explicit WatchedStrips(uint32_t runs_worth_counting)
      : runs_worth_counting_(runs_worth_counting) {}
  uint32_t runs_worth_counting() const { return runs_worth_counting_; }

  // The newest that ends at one of the recipe's records. So nothing is ever used that belongs to
  // another history, or that the recipe's own checkpoint has overtaken.
  Found find(const Subject& subject, uint32_t strip, const Recipe& recipe);
  // Whether any of its strips is kept, and whether the first of those has been used since.
  bool has_any(const Subject& subject) const { return standing_of(subject).has_value(); }
  bool is_watched(const Subject& subject) const { return standing_of(subject) == kWatched; }
  // Whether keep() is likely to take another strip that is not a successor.
  bool has_room(bool is_watched = false);
  // Keeps it if there is room. It takes the place of `predecessor`, from which it was counted.
  void keep(const Subject& subject, uint32_t strip, std::shared_ptr<const Counted> counted,
            const Counted* predecessor, bool is_watched = false);
  void forget(const Subject& subject, uint32_t strip, const Counted& counted);
  // Notes a read, and says whether one of the latest few thousand was the same.
  bool is_repeated(const Subject& subject, std::span<const uint32_t> strips);

  // Lets go of those that are idle, and of any more that it must to stay within the limits.
  void trim(Limits limits, Time now);
  uint64_t bytes() const;

 private:
  using Key = std::tuple<Subject, uint32_t, Epoch, ProposalId>;
  // Those that have never been used may take less room than the others.
  enum Standing : uint8_t { kUnused, kWatched };
  struct Queue {
    std::list<const Key*> keys;  // the longest idle first
    uint64_t series = 0;
  };
  struct Kept {
    std::shared_ptr<const Counted> counted;
    Time used;
    Standing standing;
    std::list<const Key*>::iterator place;
  };
  using Place = std::map<Key, Kept>::iterator;

  std::optional<Standing> standing_of(const Subject& subject) const;
  void enqueue(Place kept, Standing standing);
  void dequeue(Place kept);
  void drop(Place kept);
  bool is_full(Standing standing, uint64_t more_series) const;
  // Drops those that have been idle for so long until that is no longer so, and says if it is not.
  bool make_room(Standing standing, uint64_t series, uint64_t bytes, Duration idle);
  bool drop_if_idle(Standing standing, Duration idle);

  const uint32_t runs_worth_counting_;
  mutable std::mutex mutex_;
  Limits limits_;
  Time now_;
  uint64_t bytes_ = 0;
  std::map<Key, Kept> kept_;
  Queue queues_[2];                    // by Standing
  std::deque<uint64_t> recent_reads_;  // their checksums
};

}  // namespace quorra::rank
