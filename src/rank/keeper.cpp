#include "rank/keeper.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "protocol/wire/handoff_limit.h"

namespace quorra::rank {
namespace {

// A sender opens a new link whenever its order changes, and should not have to begin again.
constexpr Duration kAwaitSenderFor = 1s;
// A round of scrubbing takes one handoff a second, or as many more as let it end in this time.
// Those that come meanwhile wait for the next, so none goes unread for as long as two rounds.
constexpr Duration kLongestScrubRound = 30min;
constexpr Duration kBetweenScrubs = 1s;
// One job reads about this much at most, so that it does not hold a thread for long.
constexpr uint64_t kBytesReadAtOnce = 32 << 20;
// Small handoffs share a file until it has this much. Larger ones are better written side by side.
constexpr uint64_t kBytesWorthAFile = 2 << 20;
// The search for spent handoffs looks at them all, so it rests this long for each thousand.
constexpr Duration kRestAfterSweep = 20ms;

}  // namespace

Keeper::Keeper(RankContext& context, protocol::InboundChannels& inbound)
    : context_(context), inbound_(inbound) {
  FoundHandoffs found = recover_handoffs(context.volume, context.config.unindexed_bytes);
  std::set<std::string> names = found.unreadable_files;
  for (const auto& [name, bytes] : found.read_files) names.insert(name);
  take(found, names);
  unread_ = std::move(found.unread_files);
  for (const UnreadFile& file : unread_) file_bytes_ += file.bytes;
}

void Keeper::receive(protocol::ChannelId channel_id, const wire::OpenStream& opening,
                     size_t most_senders) {
  if (std::ranges::max(opening.handoffs) >= context_.config.layout.shards())
    throw CorruptData("no such shard");
  if (hears(channel_id)) return;
  if (senders_.size() >= most_senders) return inbound_.dismiss(channel_id);
  senders_[channel_id] = {opening};
  context_.hurry();
}

void Keeper::forget(protocol::ChannelId channel_id) {
  if (senders_.erase(channel_id) > 0) context_.changed();
}

void Keeper::receive(protocol::ChannelId channel_id, const wire::Values& values,
                     const Buffer& payload) {
  const Token token = senders_.at(channel_id).opening.token;
  context_.count_received(values, payload);
  bool completed = false;
  for (auto it = arrivals_.lower_bound({token, values.shards.first});
       it != arrivals_.end() && it->first < wire::HandoffId{token, values.shards.end}; ++it) {
    const std::shared_ptr<StagedRun>& run = it->second.run;
    if (run->whole()) continue;
    run->receive(values, payload);
    completed |= run->whole();
  }
  if (completed) write_arrived(token);
}

bool Keeper::is_arriving(Token token) const {
  const auto is_partial = [&](ShardId shard) {
    const auto arrival = arrivals_.find({token, shard});
    return arrival != arrivals_.end() && !arrival->second.run->whole();
  };
  return std::ranges::any_of(std::views::values(senders_), [&](const Sender& sender) {
    return sender.opening.token == token &&
           std::ranges::any_of(sender.opening.handoffs, is_partial);
  });
}

// The run needs them all, so none is any later for waiting to share a file and its syncs.
void Keeper::write_arrived(Token token) {
  if (is_arriving(token)) return;
  Runs runs;
  uint64_t bytes = 0;
  for (auto it = arrivals_.lower_bound({token, 0});
       it != arrivals_.end() && it->first.token == token; ++it) {
    auto& [id, arrival] = *it;
    if (!arrival.run->whole() || std::exchange(arrival.writing, true)) continue;
    runs[id] = arrival.run;
    if ((bytes += arrival.bytes) < kBytesWorthAFile) continue;
    write(std::exchange(runs, {}));
    bytes = 0;
  }
  if (!runs.empty()) write(runs);
}

void Keeper::write(const Runs& runs) {
  const auto written = std::make_shared<HandoffExtents>();
  const auto work = [&volume = context_.volume, runs, written] {
    HandoffSlabs handoffs;
    for (const auto& [id, run] : runs) {
      for (SlabIndex slab = 0; slab < volume.slabs; ++slab)
        handoffs[id].push_back(run->part(0, slab));
    }
    *written = write_handoffs(volume, handoffs);
  };
  context_.run(Lane::kCommitDisk, work, [this, written, runs](bool sound) {
    for (const auto& [id, run] : runs) arrivals_.erase(id);
    for (const auto& [id, extent] : *written) {
      QUORRA_CHECK(sound);
      // The same handoffs may have been found in an older file meanwhile.
      kept_.contains(id) ? void(unused_.insert(extent.file)) : add(id, extent);
      context_.stats.values_kept += context_.config.layout.run_values({id.shard, id.shard + 1});
    }
  });
}

void Keeper::receive(protocol::ChannelId channel_id, const wire::GetHandoff& request) {
  read(request.id, [this, channel_id, id = request.id](const Buffer& segment) {
    inbound_.send_bulk(channel_id, wire::Handoff{id}, {segment});
  });
}

void Keeper::read(wire::HandoffId id, std::function<void(const Buffer&)> done) {
  if (!kept_.contains(id)) return done({});
  const HandoffExtent extent = kept_.at(id);
  const auto segment = std::make_shared<Buffer>();
  context_.run(
      Lane::kCommitDisk,
      [&volume = context_.volume, extent, segment] { *segment = read_handoff(volume, extent); },
      [this, id, file = extent.file, segment, done = std::move(done)](bool sound) {
        if (!sound) note_damage(id, file);
        done(*segment);
      });
}

void Keeper::note_damage(wire::HandoffId id, const std::string& file) {
  const auto found = kept_.find(id);
  if (found == kept_.end() || found->second.file != file) return;
  spdlog::warn("a handoff of shard {} is damaged here", id.shard);
  ++context_.volume.damage_found;
  UnreadableFile& damaged = unreadable_[file];
  damaged.handoffs.push_back(id);
  damaged.least_bytes = std::max(damaged.least_bytes, found->second.offset + found->second.bytes);
  damaged.last_epoch.reset();
  drop(found);
}

void Keeper::take(const FoundHandoffs& found, const std::set<std::string>& names) {
  for (const auto& [id, extent] : found.sound) add(id, extent);
  for (const std::string& name : names) {
    const auto read = found.read_files.find(name);
    if (read == found.read_files.end() || !context_.volume.inherited.is_all(name, read->second))
      read_again(name);
    unused_.insert(name);
  }
}

// Whoever drops the last handoff of a file, or gives up reading it, lists it again.
void Keeper::remove_unused() {
  if (context_.volume.inherited.is_released()) unused_.merge(std::exchange(protected_, {}));
  std::set<std::string> names = std::exchange(unused_, {});
  if (names.empty()) return;
  for (const auto& [id, extent] : kept_) names.erase(extent.file);
  for (const auto& [name, file] : unreadable_) names.erase(name);
  std::erase_if(names, [this](const std::string& name) {
    if (context_.volume.inherited.protects(name)) protected_.insert(name);
    return protected_.contains(name);
  });
  if (names.empty()) return;
  const auto work = [&volume = context_.volume, names = std::move(names)] {
    for (const std::string& name : names) volume.discard(name);
    volume.disk.sync_names();
  };
  context_.run(Lane::kBackground, work, nullptr);
}

// The newest come first, since a primary that is only a little late needs only those.
void Keeper::read_unread() {
  if (unread_.empty() || std::exchange(reading_unread_, true)) return;
  const uint64_t enough = std::min(kBytesReadAtOnce, context_.config.unindexed_bytes);
  std::set<std::string> names;
  uint64_t bytes = 0;
  for (const UnreadFile& file : unread_ | std::views::reverse) {
    names.insert(file.name);
    if ((bytes += file.bytes) >= enough) break;
  }
  const auto found = std::make_shared<FoundHandoffs>();
  const auto work = [&volume = context_.volume, names, found] {
    for (const std::string& name : names) find_handoffs(volume, name, *found);
    volume.damage_found += found->unreadable_files.size();
  };
  context_.run(Lane::kCommitDisk, work, [this, names, bytes, found](bool sound) {
    reading_unread_ = false;
    if (!sound) return;
    unread_.resize(unread_.size() - names.size());
    file_bytes_ -= bytes;
    take(*found, names);
    read_unread();
  });
}

// The failure may pass, and may have struck the other keepers too. So a file is given up only when
// it would be if it could be read, or every epoch that could have counted on it has all its copies.
bool Keeper::is_needless(UnreadableFile& file) const {
  if (!context_.caught_up_at || (file.may_hold_others && !context_.inheritance_replicated))
    return false;
  if (!file.last_epoch) file.last_epoch = context_.appended().epoch() + Volume::kMostEpochsAhead;
  return *file.last_epoch <= context_.directive.replicated ||
         std::ranges::all_of(file.handoffs, [this](auto id) { return spent(id, true); });
}

void Keeper::retry_unreadable() {
  if (unreadable_.empty() || context_.loop.now() < retry_at_) return;
  retry_at_ = Time::max();
  std::vector<std::string> names;
  for (const auto& [name, file] : unreadable_) names.push_back(name);
  const auto found = std::make_shared<FoundHandoffs>();
  context_.run(
      Lane::kBackground,
      [&volume = context_.volume, names, found] {
        for (const std::string& name : names) find_handoffs(volume, name, *found);
      },
      [this, found, names](bool) {
        retry_at_ = context_.loop.now() + kBetweenScrubs;
        for (const auto& [id, extent] : found->sound) add(id, extent);
        for (const std::string& name : names) {
          UnreadableFile& file = unreadable_.at(name);
          const auto read = found->read_files.find(name);
          const bool is_read = read != found->read_files.end() &&
                               read->second >= file.least_bytes &&
                               context_.volume.inherited.is_all(name, read->second);
          if (!is_read && !is_needless(file)) continue;
          unreadable_.erase(name);
          unused_.insert(name);
        }
      });
}

// Only the published ledger can say so. An attempt that it does not know may well have been
// committed, unless this rank has caught up: only published attempts are handed off, so this one
// was left by a history that a restore has undone.
bool Keeper::spent(wire::HandoffId id, bool caught_up) const {
  if (!context_.appended().find(id.token)) return caught_up;
  const protocol::Attempt* attempt = context_.ledger.published().find(id.token);
  if (!attempt || attempt->open()) return false;
  return attempt->state == protocol::Attempt::State::kFenced ||
         attempt->epoch <= context_.progress_of(id.shard).replicated;
}

void Keeper::add(wire::HandoffId id, const HandoffExtent& extent) {
  if (!kept_.try_emplace(id, extent).second) return;
  file_bytes_ += extent.bytes;
  changes_.insert(id);
}

HandoffExtents::iterator Keeper::drop(HandoffExtents::iterator handoff) {
  file_bytes_ -= handoff->second.bytes;
  changes_.insert(handoff->first);
  return kept_.erase(handoff);
}

void Keeper::delete_spent(bool caught_up) {
  // A report without handoffs may end a drain, so it must not come while some files are unread.
  if (context_.loop.now() < sweep_at_ || !unread_.empty()) return;
  sweep_at_ = context_.loop.now() + std::ssize(kept_) / 1000 * kRestAfterSweep;
  std::set<std::string> names;
  for (const auto& [id, extent] : kept_) {
    if (spent(id, caught_up)) names.insert(extent.file);
  }
  if (names.empty()) return;
  for (const auto& [id, extent] : kept_) {
    if (!spent(id, caught_up)) names.erase(extent.file);  // they may share it
  }
  for (auto it = kept_.begin(); it != kept_.end();)
    it = names.contains(it->second.file) ? drop(it) : std::next(it);
  unused_.merge(names);
}

bool Keeper::wanted(wire::HandoffId id) const {
  const protocol::LedgerState& ledger = context_.appended();
  const protocol::Attempt* attempt = ledger.find(id.token);
  const auto me = ledger.members().find(context_.name());
  return attempt && attempt->open() && me != ledger.members().end() && !me->second.draining &&
         !kept_.contains(id);
}

void Keeper::drop_unwanted_arrivals() {
  std::erase_if(arrivals_, [this](const auto& entry) {
    const auto& [id, arrival] = entry;
    return !arrival.writing &&
           (!wanted(id) || context_.loop.now() - arrival.offered_at > kAwaitSenderFor);
  });
}

uint64_t Keeper::most_bytes(ShardId shard, uint64_t code_bytes) const {
  const uint64_t values = sizes_.room(shard, code_bytes);
  return values + most_preface_bytes(context_.config.layout.slabs(), values);
}

// A handoff goes only once its shard's copies are current, so it must not take the room for those.
// Beyond what the plan set aside, it leaves that room for every rank that shares the disk.
bool Keeper::has_disk_for(uint64_t bytes) const {
  const uint64_t total = file_bytes_ + arriving_bytes_ + bytes;
  const uint32_t heirs =
      total > context_.space.free_for_handoffs() ? context_.space.ranks_on_disk() : 1;
  return total <= context_.space.handoff_budget() &&
         context_.space.can_spare(double(arriving_bytes_ + bytes + heirs * room_for_copies_)) &&
         kept_.size() + arrivals_.size() < protocol::kMostHandoffs;
}

// Each handoff is given room for all its values at once, so that none waits for another.
void Keeper::grant(protocol::ChannelId channel_id, Sender& sender) {
  const uint64_t memory = context_.memory.records / 2;
  wire::Grant grant;
  uint64_t newest = 0;
  for (const ShardId shard : sender.opening.handoffs) {
    const wire::HandoffId id{sender.opening.token, shard};
    if (kept_.contains(id)) continue;
    const uint64_t codes = sizes_.most_codes(shard, sender.opening),
                   bytes = most_bytes(shard, codes);
    uint64_t& largest = asked_[id.token];
    largest = std::max(largest, bytes);
    if (!arrivals_.contains(id) && wanted(id) && has_disk_for(bytes) &&
        (arrivals_.empty() || arriving_bytes_ + bytes <= memory)) {
      arrivals_[id] = {
          ++last_serial_,
          std::make_shared<StagedRun>(context_.config.layout, id.token, std::vector{shard}), bytes};
      arrivals_[id].run->limit_codes(0, codes);
      arriving_bytes_ += bytes;
    }
    if (const auto arrival = arrivals_.find(id); arrival != arrivals_.end()) {
      arrival->second.offered_at = context_.loop.now();
      grant.shards.push_back({shard, arrival->second.run->held(0)});
      newest = std::max(newest, arrival->second.serial);
    }
  }
  // A Grant makes the sender repeat what is on its way, so a shorter list is not worth one.
  if (newest <= sender.newest_granted) return;
  sender.newest_granted = newest;
  inbound_.send(channel_id, grant);
}

void Keeper::reconcile(bool caught_up, uint64_t room_for_copies) {
  delete_spent(caught_up);
  remove_unused();
  for (const auto& [id, arrival] : arrivals_) {
    if (!arrival.writing && arrival.run->whole()) write_arrived(id.token);  // if a sender has left
  }
  drop_unwanted_arrivals();
  arriving_bytes_ = 0;
  for (const auto& [id, arrival] : arrivals_) arriving_bytes_ += arrival.bytes;
  // If the copies could not be made anyway, nothing is gained by refusing every handoff.
  const double room = std::max(context_.space.room() + double(file_bytes_), 0.0);
  room_for_copies_ = double(room_for_copies) <= room ? room_for_copies : uint64_t(room * 3 / 4);
  for (auto& [channel_id, sender] : senders_) grant(channel_id, sender);

  // If it reopened whenever a little was freed, a shard could stay a whole budget behind for ever.
  const auto awaits_a_late_shard = [this](const auto& handoff) {
    const protocol::Attempt* attempt = context_.appended().find(handoff.first.token);
    return !attempt || !attempt->open();
  };
  // A sender leaves a keeper that is shut, so what it asked for stands until its attempt has ended.
  std::erase_if(asked_, [this](const auto& asked) {
    const protocol::Attempt* attempt = context_.appended().find(asked.first);
    return !attempt || !attempt->open();
  });
  uint64_t largest = most_bytes(0, 0);
  for (const auto& [token, bytes] : asked_) largest = std::max(largest, bytes);
  shut_ = !has_disk_for(largest) || (shut_ && std::ranges::any_of(kept_, awaits_a_late_shard));
  context_.stats.handoff_bytes = file_bytes_ + arriving_bytes_;
  note_last_copies();
  unread_.empty() ? scrub_next() : read_unread();
  retry_unreadable();
}

// The leader must not go on counting on a damaged one, since it decides by that whether the study
// can do without the rank that has gone.
void Keeper::note_last_copies() {
  const std::vector<ShardId>& shards = context_.directive.last_copies;
  if (shards == last_copies_) return;
  for (const auto& [id, extent] : kept_ | std::views::reverse) {
    if (std::ranges::binary_search(shards, id.shard) &&
        !std::ranges::binary_search(last_copies_, id.shard))
      urgent_.push_back(id);
  }
  std::erase_if(urgent_, [&](auto id) { return !std::ranges::binary_search(shards, id.shard); });
  last_copies_ = shards;
}

// Nothing is copied again. A damaged handoff is only no longer counted, and its shard's catching up
// is its repair.
void Keeper::scrub_next() {
  const Time now = context_.loop.now();
  if (scrubbing_ || (now < scrub_at_ && urgent_.empty())) return;
  if (unscrubbed_.empty() && !kept_.empty() && now >= scrub_at_) {
    for (const auto& [id, extent] : kept_ | std::views::reverse) unscrubbed_.push_back(id);
    between_scrubs_ = std::min(kBetweenScrubs, kLongestScrubRound / std::ssize(kept_));
    scrub_at_ = now;
  }
  HandoffExtents due;
  uint64_t bytes = 0;
  const auto take_next = [&](std::vector<wire::HandoffId>& queue) {
    const auto next = kept_.find(queue.back());
    queue.pop_back();
    if (next == kept_.end()) return false;
    due.insert(*next);
    bytes += next->second.bytes;
    return true;
  };
  while (!urgent_.empty() && bytes < kBytesReadAtOnce) take_next(urgent_);
  while (!unscrubbed_.empty() && scrub_at_ <= now && bytes < kBytesReadAtOnce) {
    if (take_next(unscrubbed_)) scrub_at_ += between_scrubs_;
  }
  if (due.empty()) return;
  scrubbing_ = true;
  const auto damaged = std::make_shared<HandoffExtents>();
  const auto work = [&volume = context_.volume, due = std::move(due), damaged] {
    for (const auto& handoff : due) try {
        read_handoff(volume, handoff.second);
      } catch (const CorruptData&) {
        damaged->insert(handoff);
      }
  };
  context_.run(Lane::kBackground, work, [this, damaged](bool) {
    scrubbing_ = false;
    for (const auto& [id, extent] : *damaged) note_damage(id, extent.file);
  });
}

void Keeper::heartbeat() {
  for (const auto& [channel_id, sender] : senders_)
    inbound_.send_if_idle(channel_id, wire::Alive{});
}

void Keeper::report(wire::Report& report, bool only_changes) {
  if (only_changes) {
    for (const wire::HandoffId id : changes_)
      (kept_.contains(id) ? report.handoffs : report.handoffs_gone).push_back(id);
    report.handoffs_in_all = uint32_t(kept_.size());
  } else {
    for (const auto& [id, extent] : kept_) report.handoffs.push_back(id);
  }
  changes_.clear();
}

}  // namespace quorra::rank
