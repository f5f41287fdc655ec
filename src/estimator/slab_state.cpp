#include "estimator/slab_state.h"

#include <array>
#include <atomic>

#include "platform/base/errors.h"

namespace quorra::estimator {

// Consecutive runs of a backlog. It has room for several, since a link for each would cost an
// allocation, and later a cache miss. A state looks only at the places of its own runs, and the
// first successor that takes the next place is the only one to write there.
struct SlabState::Link {
  Link(uint32_t runs_before, std::shared_ptr<const Link> older_link)
      : first(runs_before), older(std::move(older_link)) {}

  bool take(uint32_t place) const {
    return place < coded.size() && taken.compare_exchange_strong(place, place + 1);
  }

  mutable std::atomic<uint32_t> taken = 0;
  const uint32_t first;
  const std::shared_ptr<const Link> older;
  mutable std::array<Buffer, 12> coded;
};

SlabState::SlabState(Settled settled) : settled_runs_(settled.runs), runs_(settled_runs_) {
  struct Oldest : Link {
    Oldest(uint32_t runs, Settled own) : Link(runs, nullptr), settled(std::move(own)) {}
    Settled settled;
  };
  const auto oldest = std::make_shared<const Oldest>(runs_, std::move(settled));
  newest_ = oldest;
  settled_ = &oldest->settled;
}

SlabState SlabState::with(Buffer coded) && {
  if (!newest_ || !newest_->take(runs_ - newest_->first)) {
    newest_ = std::make_shared<const Link>(runs_, std::move(newest_));
    QUORRA_CHECK(newest_->take(0));
  }
  backlog_bytes_ += coded.size();
  newest_->coded[runs_++ - newest_->first] = std::move(coded);
  return std::move(*this);
}

const Settled& SlabState::settled() const {
  static const Settled kNothing;
  return settled_ ? *settled_ : kNothing;
}

const SlabState& SlabState::supplement() const {
  static const SlabState kNoRuns;
  return supplement_ ? *supplement_ : kNoRuns;
}

SlabState SlabState::with_supplement(SlabState supplement) const {
  SlabState next = *this;
  next.supplement_ = std::make_shared<const SlabState>(std::move(supplement));
  return next;
}

SlabState SlabState::of_scenarios(std::vector<SlabState> states) {
  SlabState all;
  for (const SlabState& one : states) all.runs_ += one.runs_;
  all.settled_runs_ = all.runs_;
  all.scenarios_ = std::make_shared<const std::vector<SlabState>>(std::move(states));
  return all;
}

std::span<const SlabState> SlabState::scenarios() const {
  return scenarios_ ? std::span(*scenarios_) : std::span(this, 1);
}

const SlabState& SlabState::scenario(uint32_t index) const {
  if (!scenarios_ && runs_ == 0) return *this;
  QUORRA_CHECK(index < scenarios().size());
  return scenarios()[index];
}

size_t SlabState::bytes_apart_from(const SlabState& later) const {
  if (scenarios_) {
    size_t bytes = 0;
    for (uint32_t i = 0; i < scenarios_->size(); ++i)
      bytes += scenario(i).bytes_apart_from(later.scenario(i));
    return bytes;
  }
  const size_t beside = supplement_ ? supplement_->bytes_apart_from(later.supplement()) : 0;
  if (settled_ == later.settled_) return beside;
  const auto& [runs, keys, counts, escapes, kept, slotted] = settled();
  return (keys.data() == later.settled().keys.data() ? 0 : keys.size()) + counts.size() +
         escapes.size() + kept.size() + backlog_bytes_ + beside;
}

std::vector<ByteView> SlabState::backlog() const {
  std::vector<ByteView> runs(backlog_runs());
  const Link* link = newest_.get();
  for (uint32_t run = runs_; run-- > settled_runs_;) {
    while (run < link->first) link = link->older.get();
    runs[run - settled_runs_] = link->coded[run - link->first].view();
  }
  return runs;
}

}  // namespace quorra::estimator
