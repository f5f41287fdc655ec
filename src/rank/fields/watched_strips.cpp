#include "rank/fields/watched_strips.h"

#include <algorithm>

#include "estimator/binned/shape.h"

namespace quorra::rank {
namespace {

constexpr Duration kLongestUnwatched = 2min;
// A strip that was read this recently does not make way for another. If the watched maps do not all
// fit, taking turns would have every one counted afresh each time.
constexpr Duration kStillWatched = 10s;
// By Standing. With two copies, readers ask a rank for half of its shards, so twice as many fit.
constexpr uint64_t kMostMaps[] = {1, 4};
constexpr uint64_t kSeriesWorthKeeping = 256 << 10;  // however small a map is
constexpr size_t kReadsRemembered = 4096;
constexpr uint64_t kBookkeeping = 256;  // of a strip, and of each of its summaries

uint64_t bytes_held_by(const WatchedStrips::Counted& counted) {
  uint64_t bytes = kBookkeeping;
  for (const Buffer& summary : counted.summaries) bytes += summary.size() + kBookkeeping;
  return bytes;
}

}  // namespace

WatchedStrips::Found WatchedStrips::find(const Subject& subject, uint32_t strip,
                                         const Recipe& recipe) {
  if (recipe.records.empty()) return {};
  const Key first{subject, strip, recipe.records.front()->label().epoch, 0};
  const Key end{subject, strip, recipe.records.back()->label().epoch + 1, 0};
  const std::lock_guard lock(mutex_);
  for (auto oldest = kept_.lower_bound(first), kept = kept_.lower_bound(end); kept != oldest;) {
    const Label& label = (--kept)->second.counted->label;
    const auto record = std::ranges::lower_bound(recipe.records, label.epoch, {}, epoch_of);
    if (epoch_of(*record) != label.epoch || (*record)->label().proposal != label.proposal) continue;
    dequeue(kept);
    enqueue(kept, kWatched);
    return {kept->second.counted, size_t(record - recipe.records.begin()) + 1};
  }
  return {};
}

bool WatchedStrips::has_room(bool is_watched) {
  const std::lock_guard lock(mutex_);
  const uint64_t usual_bytes = kept_.empty() ? kBookkeeping : bytes_ / kept_.size();
  return make_room(kWatched, estimator::binned::kStripCells, usual_bytes, kStillWatched) &&
         (is_watched ||
          make_room(kUnused, estimator::binned::kStripCells, usual_bytes, kStillWatched));
}

void WatchedStrips::keep(const Subject& subject, uint32_t strip,
                         std::shared_ptr<const Counted> counted, const Counted* predecessor,
                         bool is_watched) {
  if (predecessor) forget(subject, strip, *predecessor);
  const Standing standing = predecessor || is_watched ? kWatched : kUnused;
  const uint64_t bytes = bytes_held_by(*counted);
  const std::lock_guard lock(mutex_);
  if (!make_room(standing, counted->series, bytes, kStillWatched)) return;
  const auto [kept, is_new] =
      kept_.try_emplace({subject, strip, counted->label.epoch, counted->label.proposal});
  if (!is_new) return;
  kept->second.counted = std::move(counted);
  bytes_ += bytes;
  enqueue(kept, standing);
}

void WatchedStrips::forget(const Subject& subject, uint32_t strip, const Counted& counted) {
  const std::lock_guard lock(mutex_);
  const auto kept = kept_.find({subject, strip, counted.label.epoch, counted.label.proposal});
  if (kept != kept_.end()) drop(kept);
}

bool WatchedStrips::is_repeated(const Subject& subject, std::span<const uint32_t> strips) {
  const uint64_t read = checksum(std::as_bytes(strips), checksum(encode(subject)));
  const std::lock_guard lock(mutex_);
  if (std::ranges::find(recent_reads_, read) != recent_reads_.end()) return true;
  recent_reads_.push_back(read);
  if (recent_reads_.size() > kReadsRemembered) recent_reads_.pop_front();
  return false;
}

void WatchedStrips::trim(Limits limits, Time now) {
  const std::lock_guard lock(mutex_);
  limits_ = limits, now_ = now;
  for (const Standing standing : {kUnused, kWatched}) {
    while (drop_if_idle(standing, kLongestUnwatched)) {
    }
    make_room(standing, 0, 0, {});
  }
}

uint64_t WatchedStrips::bytes() const {
  const std::lock_guard lock(mutex_);
  return bytes_;
}

auto WatchedStrips::standing_of(const Subject& subject) const -> std::optional<Standing> {
  const std::lock_guard lock(mutex_);
  const auto first = kept_.lower_bound({subject, 0, 0, 0});
  if (first == kept_.end() || std::get<Subject>(first->first) != subject) return std::nullopt;
  return first->second.standing;
}

void WatchedStrips::enqueue(Place kept, Standing standing) {
  Queue& queue = queues_[standing];
  kept->second.used = now_;
  kept->second.standing = standing;
  kept->second.place = queue.keys.insert(queue.keys.end(), &kept->first);
  queue.series += kept->second.counted->series;
}

void WatchedStrips::dequeue(Place kept) {
  Queue& queue = queues_[kept->second.standing];
  queue.keys.erase(kept->second.place);
  queue.series -= kept->second.counted->series;
}

void WatchedStrips::drop(Place kept) {
  dequeue(kept);
  bytes_ -= bytes_held_by(*kept->second.counted);
  kept_.erase(kept);
}

bool WatchedStrips::is_full(Standing standing, uint64_t more_series) const {
  return queues_[standing].series + more_series >
         kMostMaps[standing] * std::max(limits_.series_of_map, kSeriesWorthKeeping);
}

bool WatchedStrips::make_room(Standing standing, uint64_t series, uint64_t bytes, Duration idle) {
  while (is_full(standing, series)) {
    if (!drop_if_idle(standing, idle)) return false;
  }
  while (bytes_ + bytes > limits_.bytes) {
    if (!drop_if_idle(kUnused, idle) && !drop_if_idle(kWatched, idle)) return false;
  }
  return true;
}

bool WatchedStrips::drop_if_idle(Standing standing, Duration idle) {
  if (queues_[standing].keys.empty()) return false;
  const auto kept = kept_.find(*queues_[standing].keys.front());
  if (now_ - kept->second.used < idle) return false;
  drop(kept);
  return true;
}

}  // namespace quorra::rank
