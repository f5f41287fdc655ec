#include "rank/keeper.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace quorra::rank {
namespace {

// Every report lists them all.
constexpr size_t kMostHandoffs = 4096;
// A sender opens a new link whenever its order changes, and should not have to begin again.
constexpr Duration kAwaitSenderFor = 1s;
constexpr Duration kBetweenScrubs = 1s;

}  // namespace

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
  context_.stats.bytes_received += payload.size();
  for (auto it = arrivals_.lower_bound({token, values.shards.first});
       it != arrivals_.end() && it->first < wire::HandoffId{token, values.shards.end}; ++it) {
    const std::shared_ptr<StagedRun>& run = it->second.run;
    if (run->whole()) continue;
    run->receive(values, payload);
    if (run->whole()) write(it->first, run);
  }
}

void Keeper::write(wire::HandoffId id, const std::shared_ptr<StagedRun>& run) {
  const auto file = std::make_shared<HandoffFile>();
  const auto work = [&volume = context_.volume, id, run, file] {
    std::vector<ByteView> slabs;
    for (SlabIndex slab = 0; slab < volume.slabs; ++slab) slabs.push_back(run->part(0, slab));
    *file = write_handoff(volume, id, slabs);
  };
  context_.run(Lane::kCommitDisk, work, [this, id, file](bool sound) {
    QUORRA_CHECK(sound && !files_.contains(id));
    files_[id] = *file;
    arrivals_.erase(id);
    const study::Layout& layout = context_.config.layout;
    context_.stats.values_kept += layout.run_values({id.shard, id.shard + 1});
  });
}

void Keeper::receive(protocol::ChannelId channel_id, const wire::GetHandoff& request) {
  read(Lane::kCommitDisk, request.id, [this, channel_id, id = request.id](const Buffer& segment) {
    inbound_.send_bulk(channel_id, wire::Handoff{id}, {segment});
  });
}

void Keeper::read(Lane lane, wire::HandoffId id, std::function<void(const Buffer&)> done) {
  if (!files_.contains(id)) return done({});
  const std::string name = files_.at(id).name;
  const auto segment = std::make_shared<Buffer>();
  context_.run(
      lane, [&volume = context_.volume, name, segment] { *segment = read_handoff(volume, name); },
      [this, id, name, segment, done = std::move(done)](bool sound) {
        if (const auto file = files_.find(id);
            !sound && file != files_.end() && file->second.name == name) {
          spdlog::warn("a handoff of shard {} is damaged here", id.shard);
          ++context_.volume.damage_found;
          files_.erase(file);
          remove({name});
        }
        done(*segment);
      });
}

void Keeper::remove(std::vector<std::string> names) {
  const auto work = [&disk = context_.volume.disk, names = std::move(names)] {
    for (const std::string& name : names) disk.remove(name);
    disk.sync_names();
  };
  context_.run(Lane::kBackground, work, nullptr);
}

// Only the published ledger can say so. An attempt that it does not know may well have been
// committed, unless this rank has caught up: only published attempts are handed off, so this one
// was left by a history that a restore has undone.
bool Keeper::spent(Token token, bool caught_up) const {
  if (!context_.appended().find(token)) return caught_up;
  const protocol::Attempt* attempt = context_.ledger.published().find(token);
  if (!attempt || attempt->open()) return false;
  return attempt->state == protocol::Attempt::State::kFenced ||
         attempt->epoch <= context_.directive.replicated;
}

void Keeper::delete_spent(bool caught_up) {
  std::vector<std::string> names;
  std::erase_if(files_, [&](const auto& file) {
    if (!spent(file.first.token, caught_up)) return false;
    names.push_back(file.second.name);
    return true;
  });
  if (!names.empty()) remove(std::move(names));
}

bool Keeper::wanted(wire::HandoffId id) const {
  const protocol::LedgerState& ledger = context_.appended();
  const protocol::Attempt* attempt = ledger.find(id.token);
  const auto me = ledger.members().find(context_.name());
  return attempt && attempt->open() && me != ledger.members().end() && !me->second.draining &&
         !files_.contains(id);
}

void Keeper::drop_unwanted_arrivals() {
  std::erase_if(arrivals_, [this](const auto& entry) {
    const auto& [id, arrival] = entry;
    const bool being_written = arrival.run->whole();
    return !being_written &&
           (!wanted(id) || context_.loop.now() - arrival.offered_at > kAwaitSenderFor);
  });
}

uint64_t Keeper::most_bytes(ShardId shard) const {
  const study::Layout& layout = context_.config.layout;
  const uint64_t values = layout.run_bytes({shard, shard + 1});
  return values + most_preface_bytes(layout.slabs(), values);
}

bool Keeper::has_disk_for(uint64_t bytes) const {
  return file_bytes_ + arriving_bytes_ + bytes <= context_.config.handoff_bytes &&
         !context_.space.exhausted() && files_.size() + arrivals_.size() < kMostHandoffs;
}

// Each handoff is given room for all its values at once, so that none waits for another.
void Keeper::grant(protocol::ChannelId channel_id, Sender& sender) {
  const uint64_t memory = context_.config.record_bytes / 2;
  wire::Grant grant;
  uint64_t newest = 0;
  for (const ShardId shard : sender.opening.handoffs) {
    const wire::HandoffId id{sender.opening.token, shard};
    const uint64_t bytes = most_bytes(shard);
    if (!arrivals_.contains(id) && wanted(id) && has_disk_for(bytes) &&
        (arrivals_.empty() || arriving_bytes_ + bytes <= memory)) {
      arrivals_[id] = {++last_serial_, std::make_shared<StagedRun>(context_.config.layout, id.token,
                                                                   std::vector{shard})};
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

void Keeper::reconcile(bool caught_up) {
  delete_spent(caught_up);
  drop_unwanted_arrivals();
  file_bytes_ = arriving_bytes_ = 0;
  for (const auto& [id, file] : files_) file_bytes_ += file.bytes;
  for (const auto& [id, arrival] : arrivals_) arriving_bytes_ += most_bytes(id.shard);
  for (auto& [channel_id, sender] : senders_) grant(channel_id, sender);

  // If it reopened whenever a little was freed, a shard could stay a whole budget behind for ever.
  const auto awaits_a_late_shard = [this](const auto& file) {
    const protocol::Attempt* attempt = context_.appended().find(file.first.token);
    return !attempt || !attempt->open();
  };
  shut_ =
      !has_disk_for(most_bytes(0)) || (shut_ && std::ranges::any_of(files_, awaits_a_late_shard));
  context_.stats.handoff_bytes = file_bytes_ + arriving_bytes_;
  scrub_next();
}

// Nothing is copied again. A damaged handoff is only no longer counted, and its shard's catching up
// is its repair.
void Keeper::scrub_next() {
  if (files_.empty() || context_.loop.now() < scrub_at_) return;
  scrub_at_ = Time::max();
  const auto next = files_.upper_bound(last_scrubbed_);
  last_scrubbed_ = (next == files_.end() ? files_.begin() : next)->first;
  read(Lane::kBackground, last_scrubbed_,
       [this](const Buffer&) { scrub_at_ = context_.loop.now() + kBetweenScrubs; });
}

void Keeper::heartbeat() {
  for (const auto& [channel_id, sender] : senders_)
    inbound_.send_if_idle(channel_id, wire::Alive{});
}

std::vector<wire::HandoffId> Keeper::kept() const {
  std::vector<wire::HandoffId> ids;
  for (const auto& [id, file] : files_) ids.push_back(id);
  return ids;
}

}  // namespace quorra::rank
