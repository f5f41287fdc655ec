#include "rank/fetcher.h"

#include <algorithm>

#include "study/timeouts.h"

namespace quorra::rank {
namespace {

constexpr Duration kRetryPause = 200ms;
constexpr Duration kBetweenNews = 1s;
// A backup that is current takes new checkpoints this many at a time, leaving its disk to commits.
constexpr ptrdiff_t kMostRoutineDownloads = 2;
// So that the source's disk, the network and this disk all work at once.
constexpr uint32_t kMostAppending = 2;
// While a commit is under way, all of a rank's new copies together begin a transfer this often.
// Unchecked, they take the disks and the network from the handoffs that stand in for them.
constexpr Duration kBetweenTransfers = 25ms;
// A longer repair goes at full speed, or it might never gain on the runs that are handed off.
constexpr Duration kLongRepair = 30s;
// Behind so many runs there is always a commit, and only finishing the copies can shorten the wait.
constexpr size_t kLongQueue = 16;
// A copy that lacks no more epochs than this is about to be placed.
constexpr Epoch kNearlyCurrent = 2;

// The label of the last of some whole records.
SegmentLabel last_label(uint64_t study_id, ByteView records) {
  while (true) {
    const SegmentHeader header = parse_header(study_id, records);
    if (header.total_bytes() >= records.size()) return header.label;
    records = records.subspan(header.total_bytes());
  }
}

}  // namespace

// A rank that ran out of disk would be shed, and its shards would then fill the others' disks.
// So a shard rather stays short of a copy, until the leader finds a rank with room.
void Fetcher::find_copies_without_room() {
  without_room_.clear();
  room_for_copies_ = context_.space.room_for_copies();
  for (const wire::Copy& order : context_.directive.copies) {
    const auto shard = shards_.find(order.shard);
    if (shard == shards_.end() || context_.appended().holds(context_.name(), order.shard)) continue;
    const uint64_t has = shard->second.size().stored + drafted(order.shard);
    if (room_for_copies_.fits(order.size, has)) {
      room_for_copies_.take(order.size, has);
    } else {
      without_room_.push_back(order.shard);
    }
  }
}

const RankName* Fetcher::source_for(ShardId shard) const {
  if (std::ranges::count(without_room_, shard) > 0) return nullptr;
  const protocol::LedgerState& ledger = context_.appended();
  const RankName* source = nullptr;
  if (const wire::Copy* order = context_.copy_order(shard);
      order && order->source != context_.name()) {
    source = &order->source;
  } else if (ledger.holds(context_.name(), shard)) {
    source = &ledger.holders(shard).front();
  }
  return source && *source != context_.name() && ledger.members().contains(*source) ? source
                                                                                    : nullptr;
}

bool Fetcher::awaits_proposed_records() const {
  const protocol::Commit* proposal = context_.proposal();
  return proposal && std::ranges::any_of(fetches_, [&](const auto& entry) {
           return entry.second.asked == proposal->proposal;
         });
}

void Fetcher::reconcile(bool committing) {
  const auto is_new = [this](const wire::Copy& copy) {
    return !context_.appended().holds(context_.name(), copy.shard);
  };
  const auto is_repair = [&](const wire::Copy& copy) { return copy.urgent && is_new(copy); };
  const Time now = context_.loop.now();
  if (std::ranges::none_of(context_.directive.copies, is_repair)) repair_began_ = now;
  between_transfers_ =
      committing && now - repair_began_ < kLongRepair &&
              context_.directive.sealed.size() < kLongQueue
          ? kBetweenTransfers * std::ranges::count_if(context_.directive.copies, is_new)
          : Duration{};
  find_copies_without_room();
  const auto obsolete = [this](auto& entry) {
    auto& [id, fetch] = entry;
    const auto shard = shards_.find(id);
    const RankName* source = source_for(id);
    return shard == shards_.end() || shard->second.store() != fetch.store || !source ||
           *source != fetch.source;
  };
  for (auto it = fetches_.begin(); it != fetches_.end();) {
    if (!obsolete(*it)) {
      ++it;
      continue;
    }
    end_download(it->second);
    it = fetches_.erase(it);
  }
  for (auto& [id, shard] : shards_) {
    const RankName* source = source_for(id);
    if (!source || !channel_to(*source)) continue;
    Fetch& fetch = fetches_[id];
    fetch.source = *source;
    fetch.store = shard.store();
    shard.note_checkpoint_elsewhere(fetch.source_checkpoint);
    download_if_due(shard, fetch);
    resume_download(id, fetch);
    ask_for_record(shard, fetch);
    ask_for_last_count(shard, fetch);
  }
  context_.log.set_fetching(awaits_proposed_records());
  handoffs_.reconcile();
  std::erase_if(peers_, [this](const auto& peer) {
    const bool unneeded =
        !handoffs_.needs(peer.first) && std::ranges::none_of(shards_, [&](const auto& shard) {
          const RankName* source = source_for(shard.first);
          return source && *source == peer.first;
        });
    if (unneeded) handoffs_.forget(peer.first);
    return unneeded;
  });
}

protocol::Channel* Fetcher::channel_to(const RankName& rank) {
  Peer& peer = peers_[rank];
  const Address& address = context_.appended().members().at(rank).card.address;
  const Time now = context_.loop.now();
  if (peer.channel &&
      (peer.address != address || now - peer.channel->last_heard() > study::kRankSilence)) {
    hang_up(rank);
  }
  if (!peer.channel && now >= peer.redial_at) {
    peer.address = address;
    const auto on_message = [this, rank](wire::Message& message, Buffer payload) {
      receive(rank, message, std::move(payload));
    };
    const auto on_closed = [this, rank](const std::string&) { hang_up(rank); };
    peer.channel.emplace(context_.network.connect(address),
                         protocol::Channel::Handlers{on_message, on_closed});
    peer.channel->send(wire::Alive{});  // asks for heartbeats
  }
  return peer.channel ? &*peer.channel : nullptr;
}

void Fetcher::hang_up(const RankName& rank) {
  Peer& peer = peers_.at(rank);
  peer.redial_at = context_.loop.now() + kRetryPause;
  if (!peer.failing_since) peer.failing_since = context_.loop.now();
  for (auto& [id, fetch] : fetches_) {
    if (fetch.source == rank) end_download(fetch);
  }
  std::erase_if(fetches_, [&](const auto& entry) { return entry.second.source == rank; });
  handoffs_.forget(rank);
  peer.channel.reset();
}

std::vector<RankName> Fetcher::unreachable() const {
  std::vector<RankName> names;
  for (const auto& [name, peer] : peers_) {
    if (peer.failing_since && context_.loop.now() - *peer.failing_since > study::kRankSilence) {
      names.push_back(name);
    }
  }
  return names;
}

uint64_t Fetcher::downloaded(const Shard& shard) const {
  const auto fetch = fetches_.find(shard.id());
  if (fetch == fetches_.end()) return 0;
  const std::optional<Download>& download = fetch->second.download;
  if (!download || download->epoch <= shard.stored()) return 0;
  const uint64_t run_bytes = context_.config.layout.kept_bytes({shard.id(), shard.id() + 1});
  return run_bytes *
             download->archives_from.value_or(context_.appended().at(download->epoch).runs) +
         download->offset;
}

bool Fetcher::is_downloading(ShardId shard) const {
  const auto fetch = fetches_.find(shard);
  return fetch != fetches_.end() && fetch->second.download;
}

uint64_t Fetcher::drafted(ShardId shard) const {
  return is_downloading(shard) ? fetches_.at(shard).download->offset : 0;
}

bool Fetcher::urgent(ShardId shard) const {
  const wire::Copy* order = context_.copy_order(shard);
  return order && order->urgent;
}

// A holder's log cannot be shortened without the download, so commits would come to wait for it.
Lane Fetcher::download_lane(ShardId shard) const {
  if (urgent(shard)) return Lane::kCopy;
  return context_.appended().holds(context_.name(), shard) ? Lane::kCheckpoint : Lane::kBackground;
}

std::optional<wire::GetRecord> Fetcher::next_record(const Shard& shard, const Fetch& fetch) const {
  const protocol::LedgerState& ledger = context_.appended();
  // The log after the source's checkpoint is fetched while that checkpoint is still on its way.
  Epoch have = std::max(
      {shard.stored(), fetch.source_checkpoint.epoch, fetch.appending ? fetch.arrived : 0});
  have += static_cast<Epoch>(shard.store()->records(ledger, have, ledger.epoch()).size());
  if (have < ledger.epoch()) {
    return wire::GetRecord{shard.id(), have + 1, ledger.at(have + 1).proposal};
  }
  const protocol::Commit* proposal = context_.proposal();
  if (fetch.appending || shard.stored() != have || !proposal ||
      ledger.holders(shard.id()).front() != fetch.source ||
      shard.store()->record(proposal->epoch, proposal->proposal)) {
    return std::nullopt;
  }
  if (fetch.download && fetch.asked != proposal->proposal && shard.log_overgrown()) {
    return std::nullopt;
  }
  return wire::GetRecord{shard.id(), proposal->epoch, proposal->proposal,
                         shard.outgrown_checkpoint()};
}

void Fetcher::ask_for_record(const Shard& shard, Fetch& fetch) {
  if (context_.loop.now() < fetch.resume_at || fetch.appending >= kMostAppending) return;
  if (context_.space.exhausted()) return ask_for_shorter_log(shard, fetch);
  // Records beyond a gap are of no use without the checkpoint, so they must not take its room.
  if (fetch.source_checkpoint.epoch > shard.stored() &&
      !(fetch.download && context_.space.can_spare(bytes_awaited()))) {
    return;
  }
  const auto request = next_record(shard, fetch);
  if (!request || request->proposal == fetch.asked) return;
  if (request->epoch + kNearlyCurrent <= context_.appended().epoch() &&
      !take_turn(shard.id(), fetch))
    return;
  fetch.asked = request->proposal;
  peers_.at(fetch.source).channel->send(*request);
}

// News of checkpoints comes with records, for which there is no room. Epoch 0 has no record, so
// the answer is only that news.
void Fetcher::ask_for_shorter_log(const Shard& shard, Fetch& fetch) {
  const std::optional<Epoch> outgrown = shard.outgrown_checkpoint();
  if (!outgrown || fetch.download || fetch.source_checkpoint.epoch > *outgrown) return;
  peers_.at(fetch.source).channel->send(wire::GetRecord{shard.id(), 0, 0, outgrown});
  back_off(fetch);
}

// An idle primary counts its log, and no record follows to bring the news.
void Fetcher::ask_for_last_count(const Shard& shard, Fetch& fetch) {
  const Time now = context_.loop.now();
  if (!context_.is_idle() || !context_.study_is_at_rest() || now < fetch.news_at ||
      fetch.download || fetch.source_checkpoint.epoch > shard.checkpoint_epoch() ||
      !shard.log_is_worth_counting()) {
    return;
  }
  fetch.news_at = now + kBetweenNews;
  peers_.at(fetch.source).channel->send(wire::GetRecord{shard.id(), 0, 0});
}

// A holder's copy never waits, since commits count on it.
bool Fetcher::take_turn(ShardId shard, Fetch& fetch) {
  if (context_.appended().holds(context_.name(), shard)) return true;
  if (context_.loop.now() < fetch.transfer_began + between_transfers_) return false;
  fetch.transfer_began = context_.loop.now();
  return true;
}

void Fetcher::resume_download(ShardId shard, Fetch& fetch) {
  if (!fetch.download || !fetch.download->paused || !take_turn(shard, fetch)) return;
  fetch.download->paused = false;
  ask_for_part(shard, fetch);
}

double Fetcher::bytes_awaited() const {
  double bytes = 0;
  for (const auto& [id, fetch] : fetches_) {
    if (fetch.download) bytes += double(fetch.download->bytes) - double(fetch.download->offset);
  }
  return bytes;
}

void Fetcher::download_if_due(const Shard& shard, Fetch& fetch) {
  if (context_.loop.now() < fetch.resume_at || fetch.download ||
      fetch.source_checkpoint.epoch <= shard.checkpoint_epoch() ||
      fetch.source_checkpoint.epoch > context_.appended().epoch()) {
    return;
  }
  const auto downloads = std::ranges::count_if(
      fetches_, [](const auto& entry) { return entry.second.download.has_value(); });
  const bool pressing = fetch.source_checkpoint.epoch > shard.stored() || shard.log_overgrown();
  if (!context_.has_room_for_checkpoints(double(fetch.source_checkpoint.bytes) + bytes_awaited()))
    return;
  if (!pressing && context_.log.lags(bytes_awaited())) return;
  // The disk's reserve has room for no more than the routine ones.
  if (downloads < kMostRoutineDownloads || (pressing && !context_.space.exhausted())) {
    fetch.download = Download{fetch.source_checkpoint.epoch, fetch.source_checkpoint.bytes};
    ask_for_part(shard.id(), fetch);
  }
}

void Fetcher::ask_for_part(ShardId shard, Fetch& fetch) {
  Download& download = *fetch.download;
  protocol::Channel& channel = *peers_.at(fetch.source).channel;
  const protocol::LedgerState& ledger = context_.appended();
  download.archives_from.reset();
  if (const Epoch archived = fetch.store->archived(ledger); archived < download.epoch) {
    download.archives_from = ledger.at(archived).runs;
    return channel.send(wire::GetArchives{shard, *download.archives_from, urgent(shard)});
  }
  channel.send(wire::GetCheckpoint{shard, download.epoch, download.offset, urgent(shard),
                                   fetch.distrusts_checkpoint && download.offset == 0});
}

void Fetcher::receive(const RankName& from, wire::Message& message, Buffer payload) {
  peers_.at(from).failing_since.reset();
  const auto fetch_for = [&](ShardId shard) {
    const auto found = fetches_.find(shard);
    return found != fetches_.end() && found->second.source == from ? &found->second : nullptr;
  };
  std::visit(protocol::Overloaded{
                 [&](const wire::Record& record) {
                   if (Fetch* fetch = fetch_for(record.shard)) receive(*fetch, record, payload);
                 },
                 [&](const wire::CheckpointPart& part) {
                   if (Fetch* fetch = fetch_for(part.shard)) receive(*fetch, part, payload);
                 },
                 [&](const wire::Archives& archives) {
                   if (Fetch* fetch = fetch_for(archives.shard)) receive(*fetch, archives, payload);
                 },
                 [&](const wire::NotHeld& not_held) {
                   Fetch* fetch = fetch_for(not_held.shard);
                   if (!fetch) return;
                   if (not_held.checkpoint.epoch <= fetch->source_checkpoint.epoch)
                     back_off(*fetch);
                   fetch->source_checkpoint = not_held.checkpoint;
                   fetch->asked = 0;
                   end_download(*fetch);
                   context_.changed();
                 },
                 [&](const wire::Handoff& handoff) { handoffs_.receive(from, handoff, payload); },
                 [](const wire::Alive&) {},
                 [](const auto&) { throw CorruptData("not an answer to a fetch"); },
             },
             message);
}

void Fetcher::receive(Fetch& fetch, const wire::Record& record, Buffer payload) {
  const uint64_t study_id = context_.config.study_id;
  fetch.source_checkpoint = record.checkpoint;
  const SegmentLabel first = parse_header(study_id, payload.view()).label;
  if (first.proposal != fetch.asked) return;
  fetch.arrived = last_label(study_id, payload.view()).epoch;
  fetch.asked = 0;
  ++fetch.appending;
  Shard& shard = shards_.at(record.shard);
  shard.append(SegmentKind::kRecord, std::move(payload), context_.lane_for_record(first.epoch),
               fetch.lifetime.guard([this, &shard, &fetch](bool sound) {
                 --fetch.appending;
                 sound ? ask_for_record(shard, fetch) : back_off(fetch);
               }));
  ask_for_record(shard, fetch);
  context_.log.set_fetching(awaits_proposed_records());
}

void Fetcher::receive(Fetch& fetch, const wire::CheckpointPart& part, Buffer payload) {
  std::optional<Download>& download = fetch.download;
  if (!download || download->archives_from || download->epoch != part.epoch ||
      download->offset != part.offset || std::exchange(download->writing, true)) {
    return;
  }
  const uint64_t end = part.offset + payload.size();
  const bool last = end >= part.file_bytes;
  const auto draft = download->draft;
  const auto write = [store = fetch.store, draft, payload, last] {
    if (!draft->file) *draft = store->begin_checkpoint();
    store->extend(*draft, {&payload, 1});
    if (last && !store->adopt(std::exchange(*draft, {}))) throw CorruptData("a damaged checkpoint");
  };
  const auto go_on = [this, id = part.shard, draft, end, last](bool sound) {
    Fetch* const found = still_downloading(id, draft);
    if (!found) return discard(draft);
    Fetch& fetch = *found;
    fetch.download->writing = false;
    if (!sound && !last) {  // there was no room
      back_off(fetch);
      return end_download(fetch);
    }
    fetch.download->offset = end;
    fetch.download->paused = !last;
    if (!last) return resume_download(id, fetch);
    fetch.download.reset();
    fetch.distrusts_checkpoint = !sound;
    if (!sound) back_off(fetch);
  };
  context_.run(download_lane(part.shard), write, go_on);
}

void Fetcher::receive(Fetch& fetch, const wire::Archives& archives, Buffer payload) {
  std::optional<Download>& download = fetch.download;
  if (!download || download->archives_from != archives.first_run ||
      std::exchange(download->writing, true)) {
    return;
  }
  const auto go_on = [this, archives, draft = download->draft](bool) {
    Fetch* const fetch = still_downloading(archives.shard, draft);
    if (!fetch) return discard(draft);
    fetch->download->writing = false;
    const protocol::LedgerState& ledger = context_.appended();
    // They were damaged, or reach beyond this rank's ledger.
    const bool useless = ledger.at(fetch->store->archived(ledger)).runs <= archives.first_run;
    if (useless) back_off(*fetch);
    // A copy that lacked only archives has the checkpoint already.
    const SegmentPtr held = fetch->store->checkpoint(ledger, ledger.epoch());
    if (useless || (held && held->label().epoch >= fetch->download->epoch))
      return end_download(*fetch);
    ask_for_part(archives.shard, *fetch);
  };
  shards_.at(archives.shard)
      .append(SegmentKind::kArchive, std::move(payload), download_lane(archives.shard), go_on);
}

Fetcher::Fetch* Fetcher::still_downloading(ShardId shard,
                                           const std::shared_ptr<ShardStore::Draft>& draft) {
  const auto found = fetches_.find(shard);
  if (found == fetches_.end() || !found->second.download) return nullptr;
  return found->second.download->draft == draft ? &found->second : nullptr;
}

void Fetcher::back_off(Fetch& fetch) { fetch.resume_at = context_.loop.now() + kRetryPause; }

void Fetcher::end_download(Fetch& fetch) {
  // One that is being written is discarded when the write ends.
  if (fetch.download && !fetch.download->writing) discard(fetch.download->draft);
  fetch.download.reset();
}

void Fetcher::discard(const std::shared_ptr<ShardStore::Draft>& draft) {
  if (!draft->file) return;
  context_.run(
      Lane::kBackground, [&volume = context_.volume, draft] { volume.discard(draft->name); },
      nullptr);
}

}  // namespace quorra::rank
