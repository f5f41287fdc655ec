// Which of its files a ShardStore may part with.
#include <algorithm>
#include <ranges>

#include "rank/store/shard_store.h"

namespace quorra::rank {
namespace {

// Pins may hold this many older checkpoints, each with its log.
constexpr size_t kMostPinnedCheckpoints = 2;

}  // namespace

bool ShardStore::may_rebuild(const protocol::LedgerState& ledger, Epoch epoch) const {
  const std::lock_guard lock(mutex_);
  for (; epoch > 0 && !checkpoints_.contains(epoch); --epoch) {
    if (!records_.contains({epoch, ledger.at(epoch).proposal})) return false;
  }
  return true;
}

bool ShardStore::has_unscanned_own_file() const {
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(files_, [](const auto& file) {
    return file.second.partly_unscanned && !SharedFiles::is_shared(file.first);
  });
}

std::string ShardStore::spare_archive_file(const protocol::LedgerState& ledger) const {
  std::map<std::string_view, Epoch> last_in;
  for (const auto& [epoch, archive] : archives_) last_in[archive->file_name()] = epoch;
  if (last_in.size() < 2) return {};
  for (const auto& [name, last] : last_in) {
    std::vector<SegmentPtr> others;
    extend_chain(ledger, others, name);
    if (!others.empty() && epoch_of(others.back()) >= last) return std::string(name);
  }
  return {};
}

std::vector<std::string> ShardStore::truncate(const protocol::LedgerState& ledger,
                                              std::span<const Epoch> pins, bool at_rest) {
  const std::unique_lock is_not_scanning(scanning_again_, std::try_to_lock);
  Needs needs{.damage_reports = StoredSegment::damage_reports(),  // first, as in stored()
              .archive_bytes = archive_bytes_,
              .taken_on_trust = taken_on_trust_};
  const Epoch newest = needs.newest_checkpoint = epoch_of(checkpoint(ledger, ledger.epoch()));
  std::ranges::copy_if(pins, std::back_inserter(needs.earlier_pins),
                       [&](Epoch pin) { return 0 < pin && pin < newest; });
  std::unique_lock lock(mutex_);
  if (all_needed_ == needs) return {};
  const bool may_hold_more =
      std::ranges::any_of(std::views::values(files_), &StoredFile::partly_unscanned);
  lock.unlock();

  std::map<SegmentPtr, Epoch> kept;  // from a checkpoint, to the last epoch that is read from it
  for (const Epoch pin : needs.earlier_pins) {
    if (!may_hold_more && !record(pin, ledger.at(pin).proposal) && !may_rebuild(ledger, pin))
      continue;
    const SegmentPtr base = checkpoint(ledger, pin);
    if (kept.contains(base) || kept.size() < kMostPinnedCheckpoints)
      kept[base] = std::max(kept[base], pin);
  }
  Epoch awaited = 0;  // the last pin that may need something which is set aside
  for (const auto& [base, pin] : kept) {
    if (pin > awaited && !recipe(ledger, pin)) awaited = pin;
  }
  kept[checkpoint(ledger, newest)] = UINT32_MAX;
  const Epoch rebuilt = stored(ledger);
  const auto is_replaced = [&](Epoch epoch) {
    return !needs.taken_on_trust && (epoch <= rebuilt || (at_rest && rebuilt == ledger.epoch()));
  };

  // A tail may never be written to again, so an idle one can go like any other file.
  const std::unique_lock is_log_idle(log_.writing, std::try_to_lock);
  const std::unique_lock is_archive_idle(archive_.writing, std::try_to_lock);
  lock.lock();
  const std::string spare = needs.taken_on_trust ? "" : spare_archive_file(ledger);
  const auto is_needed = [&](const SegmentPtr& segment) {
    const Epoch epoch = epoch_of(segment);
    const SegmentKind kind = segment->label().kind;
    if (kind != SegmentKind::kArchive && epoch <= awaited) return true;
    if (segment->damaged()) return !is_replaced(epoch);
    if (kind == SegmentKind::kArchive) return segment->file_name() != spare;
    return epoch > newest || std::ranges::any_of(kept, [&](const auto& span) {
             const Epoch base = epoch_of(span.first);
             if (kind == SegmentKind::kRecord) return base < epoch && epoch <= span.second;
             return needs.taken_on_trust ? epoch == base : segment == span.first;
           });
  };
  const auto is_missed = [&](const SegmentPtr& each) { return each->damaged() && is_needed(each); };
  bool misses_something = false, all_needed = true;
  std::set<std::string> names;
  std::vector<StoredFile*> given_up;  // what has not been found in these is needed no more
  for (auto& [name, stored] : files_) {
    if (stored.partly_unscanned) {
      if (!stored.unscanned_since) stored.unscanned_since = ledger.epoch();
      if (!is_not_scanning || awaited > 0 ||
          !is_replaced(*stored.unscanned_since + Volume::kMostEpochsAhead)) {
        misses_something = true;
        continue;
      }
      given_up.push_back(&stored);
    }
    misses_something = misses_something || std::ranges::any_of(stored.segments, is_missed);
    if (std::ranges::any_of(stored.segments, is_needed)) continue;
    all_needed = false;
    if (!SharedFiles::is_shared(name) && volume_.inherited.protects(name)) continue;
    if ((is_log_idle || name != log_.name) && (is_archive_idle || name != archive_.name))
      names.insert(name);
  }
  if (!StoredSegment::all_unchanged_since(needs.damage_reports)) return {};
  for (StoredFile* stored : given_up) stored->partly_unscanned = false;
  misses_something_ = misses_something;
  all_needed_ = all_needed && !misses_something ? std::optional(needs) : std::nullopt;
  return forget(names);
}

std::vector<std::string> ShardStore::forget(const std::set<std::string>& names) {
  if (names.empty()) return {};
  for (Tail* tail : {&log_, &archive_}) {
    if (names.contains(tail->name)) tail->file.reset(), tail->name.clear();
  }
  const auto goes = [&](const auto& entry) { return names.contains(entry.second->file_name()); };
  for (const auto& entry : archives_) archive_bytes_ -= goes(entry) ? entry.second->bytes() : 0;
  std::erase_if(checkpoints_, goes);
  std::erase_if(records_, goes);
  if (std::erase_if(archives_, goes) > 0) chain_.clear();
  std::vector<std::string> own;
  for (const std::string& name : names) {
    const uint64_t bytes = files_.extract(name).mapped().bytes;
    total_bytes_ -= bytes;
    SharedFiles::is_shared(name) ? volume_.shared.release(name, bytes, true) : own.push_back(name);
  }
  own_files_ -= own.size();
  reach_.reset();
  log_size_.reset();
  return own;
}

}  // namespace quorra::rank
