// One slab's estimators after some runs: what was last worked out, and the codes of the runs since.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "platform/base/bytes.h"

namespace quorra::estimator {

// What is known of the first `runs` runs, in parts that change at different times, so that a state
// shares with the next all that they have in common. Every byte is a function of those runs' values
// and their order. Each part may have any size, and all are empty before the first run.
struct Settled {
  uint32_t runs = 0;
  Buffer keys;           // all that classifying reads; after the warm-up, only a round changes them
  Buffer counts;         // what the codes add up to
  Buffer escapes;        // what the escapes since the last round come to
  Buffer kept;           // the values of the series that keep them, as [run][kept cell]
  bool slotted = false;  // see old_formats/converting.h
};

// Immutable, and cheap to copy: any thread may read one while later ones are made from it.
class SlabState {
 public:
  SlabState() = default;  // before the first run
  explicit SlabState(Settled settled);
  // It counts the runs of them all, and has nothing else of its own.
  static SlabState of_scenarios(std::vector<SlabState> states);

  // With one more run, of which `coded` is the part of the log. It copies nothing.
  SlabState with(Buffer coded) const& { return SlabState(*this).with(std::move(coded)); }
  SlabState with(Buffer coded) &&;
  // Asks for the memory that with() will touch.
  void prefetch() const { __builtin_prefetch(newest_.get(), 1); }

  uint32_t runs() const { return runs_; }
  const Settled& settled() const;
  // The backlog is the coded runs that have not been settled, oldest first. It never goes past a
  // round. The views last as long as this state.
  std::vector<ByteView> backlog() const;
  uint32_t backlog_runs() const { return runs_ - settled_runs_; }
  size_t backlog_bytes() const { return backlog_bytes_; }
  // The state of the field's supplement (supplement.h). Without one, it has no runs.
  const SlabState& supplement() const;
  SlabState with_supplement(SlabState supplement) const;
  // Only itself, unless it was made by of_scenarios().
  std::span<const SlabState> scenarios() const;
  // Before the first run, any index gives the state of no runs.
  const SlabState& scenario(uint32_t index) const;
  // About how much of its memory `later` has no share in.
  size_t bytes_apart_from(const SlabState& later) const;

 private:
  struct Link;

  // The oldest link owns the settled part. So a copy changes only one count of references, which
  // is seldom in a cache.
  std::shared_ptr<const Link> newest_;
  const Settled* settled_ = nullptr;
  uint32_t settled_runs_ = 0;
  uint32_t runs_ = 0;
  size_t backlog_bytes_ = 0;
  std::shared_ptr<const SlabState> supplement_;
  std::shared_ptr<const std::vector<SlabState>> scenarios_;
};

}  // namespace quorra::estimator
