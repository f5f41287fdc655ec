#include "rank/past_states.h"

#include <algorithm>

namespace quorra::rank {
namespace {

constexpr Duration kLongestIdle = 10min;  // as long as a pin lasts by default
// One that was read this recently does not make way for another. If they do not all fit, taking
// turns would have every one rebuilt for every map.
constexpr Duration kInUse = 10s;
constexpr Duration kShownFor = 30s;  // as long as a map pins its epoch
constexpr size_t kMostKept = 4096;   // even if they are empty
// Any viewer would double a larger state, for a pin that may never come.
constexpr uint64_t kLargestKeptAsShown = 512 << 20;
constexpr uint64_t kBookkeepingOfSlab = 512;

// As if it shared nothing with the newest state, as it soon does not.
uint64_t bytes_of_slab(const estimator::SlabState& slab) {
  return std::max(slab.bytes_apart_from({}), slab.backlog_bytes()) + kBookkeepingOfSlab;
}

uint64_t bytes_of_state(const ShardState& state) {
  uint64_t bytes = 0;
  for (const estimator::SlabState& slab : state.slabs) bytes += bytes_of_slab(slab);
  return bytes;
}

}  // namespace

bool PastMemory::take(uint64_t bytes) {
  for (uint64_t before = used; before + bytes <= room;) {
    if (used.compare_exchange_weak(before, before + bytes)) return true;
  }
  lacked += bytes;
  return false;
}

PastState::Slabs PastState::get(std::span<const BundleIndex> bundles, const Rebuild& rebuild) {
  std::unique_lock lock(mutex_);
  rebuilt_.wait(lock, [&] {
    return std::ranges::none_of(bundles,
                                [&](BundleIndex one) { return rebuilding_.contains(one); });
  });
  Slabs slabs(bundles.size());
  std::vector<BundleIndex> missing;
  for (size_t i = 0; i < bundles.size(); ++i) {
    if (const auto found = slabs_.find(bundles[i]); found != slabs_.end()) {
      slabs[i] = found->second;
    } else {
      missing.push_back(bundles[i]);
    }
  }
  if (missing.empty()) return slabs;
  rebuilding_.insert(missing.begin(), missing.end());
  lock.unlock();

  Slabs rebuilt;
  std::exception_ptr failure;
  try {
    rebuilt = rebuild(missing);
  } catch (...) {
    failure = std::current_exception();
  }
  lock.lock();
  for (const BundleIndex one : missing) rebuilding_.erase(one);
  rebuilt_.notify_all();
  if (failure) std::rethrow_exception(failure);
  QUORRA_CHECK(rebuilt.size() == missing.size());
  for (size_t i = 0; i < missing.size(); ++i) {
    keep(missing[i], rebuilt[i]);
    slabs[std::ranges::lower_bound(bundles, missing[i]) - bundles.begin()] = std::move(rebuilt[i]);
  }
  return slabs;
}

void PastState::keep(const ShardState& state) {
  const std::lock_guard lock(mutex_);
  for (BundleIndex bundle = 0; bundle < state.slabs.size(); ++bundle)
    keep(bundle, state.slabs[bundle]);
}

void PastState::keep(BundleIndex bundle, const estimator::SlabState& slab) {
  if (closed_ || slabs_.contains(bundle) || !memory_->take(bytes_of_slab(slab))) return;
  bytes_ += bytes_of_slab(slab);
  slabs_.emplace(bundle, slab);
}

void PastState::close() {
  const std::lock_guard lock(mutex_);
  closed_ = true;
  slabs_.clear();
  memory_->used -= std::exchange(bytes_, 0);
}

std::shared_ptr<PastState> PastStates::of(ShardId shard, Label label, Time now) {
  const Key key(shard, label.epoch, label.proposal);
  Kept& kept = kept_.try_emplace(key, Kept{nullptr, now}).first->second;
  if (!kept.state) kept.state = std::make_shared<PastState>(memory_);
  by_use_.erase({kept.used, key});
  kept.used = std::max(kept.used, now);
  by_use_.emplace(kept.used, key);
  return kept.state;
}

void PastStates::hold(ShardId shard, const ShardState& state, Time now) {
  if (!kept_.contains({shard, state.label.epoch, state.label.proposal})) {
    memory_->lacked += bytes_of_state(state);
    trim(memory_->room, now);
  }
  of(shard, state.label, now - kInUse)->keep(state);
}

void PastStates::note_shown(ShardId shard, const ShardState& state, Time now) {
  const Key key(shard, state.label.epoch, state.label.proposal);
  auto& last = shown_[shard];
  if (last.second == key || kept_.contains(key)) return;
  if (by_use_.contains(last)) drop(last.second);
  last = {now - kLongestIdle + kShownFor, key};
  const uint64_t more = bytes_of_state(state);
  if (bytes() + more <= memory_->room && shown_.size() * more <= kLargestKeptAsShown)
    of(shard, state.label, last.first)->keep(state);
}

void PastStates::drop(Key key) {
  const Kept kept = std::move(kept_.extract(key).mapped());
  kept.state->close();
  by_use_.erase({kept.used, key});
}

void PastStates::trim(uint64_t room, Time now) {
  memory_->room = room;
  const uint64_t lacked = memory_->lacked.exchange(0);
  while (!by_use_.empty()) {
    const auto [used, key] = *by_use_.begin();
    const uint64_t wanted = bytes() + (now - used >= kInUse ? lacked : 0);
    if (wanted <= room && now - used < kLongestIdle && kept_.size() <= kMostKept) break;
    drop(key);
  }
  QUORRA_CHECK(kept_.size() == by_use_.size());
}

}  // namespace quorra::rank
