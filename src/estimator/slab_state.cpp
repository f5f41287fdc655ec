#include "estimator/slab_state.h"

namespace quorra::estimator {

struct SlabState::Link {
  Buffer coded;
  std::shared_ptr<const Link> older;
};

SlabState::SlabState(Settled settled)
    : settled_(std::make_shared<const Settled>(std::move(settled))),
      settled_runs_(settled_->runs),
      runs_(settled_runs_) {}

SlabState SlabState::with(Buffer coded) const {
  SlabState next = *this;
  ++next.runs_;
  next.backlog_bytes_ += coded.size();
  next.newest_ = std::make_shared<const Link>(Link{std::move(coded), std::move(next.newest_)});
  return next;
}

const Settled& SlabState::settled() const {
  static const Settled kNothing;
  return settled_ ? *settled_ : kNothing;
}

size_t SlabState::bytes_apart_from(const SlabState& later) const {
  if (settled_ == later.settled_) return 0;
  const auto& [runs, keys, counts, escapes, kept] = settled();
  return (keys.data() == later.settled().keys.data() ? 0 : keys.size()) + counts.size() +
         escapes.size() + kept.size() + backlog_bytes_;
}

std::vector<ByteView> SlabState::backlog() const {
  std::vector<ByteView> runs(backlog_runs());
  auto place = runs.rbegin();
  for (const Link* link = newest_.get(); link; link = link->older.get()) {
    *place++ = link->coded.view();
  }
  return runs;
}

}  // namespace quorra::estimator
