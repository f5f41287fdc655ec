#include "rank/fetcher.h"

#include <algorithm>

namespace quorra {
namespace {

constexpr Duration kSilence = 3s;
constexpr Duration kRetryPause = 200ms;
// A backup that is current takes new checkpoints this many at a time, leaving its disk to commits.
constexpr ptrdiff_t kMostRoutineDownloads = 2;
// So that the source's disk, the network and this disk all work at once.
constexpr uint32_t kMostAppending = 2;

// The label of the last of some whole records.
BundleLabel last_label(uint64_t study_id, ByteView records) {
  while (true) {
    const BundleHeader header = parse_header(study_id, records);
    if (header.total_bytes() >= records.size()) return header.label;
    records = records.subspan(header.total_bytes());
  }
}

}  // namespace

const RankName* Fetcher::source_for(ShardId shard) const {
  const LedgerState& ledger = context_.decided();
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

void Fetcher::reconcile() {
  const auto obsolete = [this](auto& entry) {
    auto& [id, errand] = entry;
    const auto shard = shards_.find(id);
    const RankName* source = source_for(id);
    return shard == shards_.end() || shard->second.store() != errand.store || !source ||
           *source != errand.source;
  };
  for (auto it = errands_.begin(); it != errands_.end();) {
    if (!obsolete(*it)) {
      ++it;
      continue;
    }
    end_download(it->second);
    it = errands_.erase(it);
  }
  for (const auto& [id, shard] : shards_) {
    const RankName* source = source_for(id);
    if (!source || !channel_to(*source)) continue;
    Errand& errand = errands_[id];
    errand.source = *source;
    errand.store = shard.store();
    download_if_due(shard, errand);
    ask_for_record(shard, errand);
  }
  std::erase_if(peers_, [this](const auto& peer) {
    return std::ranges::none_of(shards_, [&](const auto& shard) {
      const RankName* source = source_for(shard.first);
      return source && *source == peer.first;
    });
  });
}

Channel* Fetcher::channel_to(const RankName& rank) {
  Peer& peer = peers_[rank];
  const Address& address = context_.decided().members().at(rank).card.address;
  const Time now = context_.loop.now();
  if (peer.channel && (peer.address != address || now - peer.channel->last_heard() > kSilence)) {
    hang_up(rank);
  }
  if (!peer.channel && now >= peer.redial_at) {
    peer.address = address;
    const auto on_message = [this, rank](wire::Message& message, Buffer bulk) {
      receive(rank, message, std::move(bulk));
    };
    const auto on_closed = [this, rank](const std::string&) { hang_up(rank); };
    peer.channel.emplace(context_.network.connect(address),
                         Channel::Handlers{on_message, on_closed});
    peer.channel->send(wire::Alive{});  // asks for heartbeats
  }
  return peer.channel ? &*peer.channel : nullptr;
}

void Fetcher::hang_up(const RankName& rank) {
  Peer& peer = peers_.at(rank);
  peer.redial_at = context_.loop.now() + kRetryPause;
  if (!peer.failing_since) peer.failing_since = context_.loop.now();
  for (auto& [id, errand] : errands_) {
    if (errand.source == rank) end_download(errand);
  }
  std::erase_if(errands_, [&](const auto& entry) { return entry.second.source == rank; });
  peer.channel.reset();
}

std::vector<RankName> Fetcher::unreachable() const {
  std::vector<RankName> names;
  for (const auto& [name, peer] : peers_) {
    if (peer.failing_since && context_.loop.now() - *peer.failing_since > kSilence) {
      names.push_back(name);
    }
  }
  return names;
}

uint64_t Fetcher::downloaded(const Shard& shard) const {
  const auto errand = errands_.find(shard.id());
  if (errand == errands_.end()) return 0;
  const std::optional<Download>& download = errand->second.download;
  return download && download->epoch > shard.stored() ? download->offset : 0;
}

bool Fetcher::urgent(ShardId shard) const {
  const wire::Copy* order = context_.copy_order(shard);
  return order && order->urgent;
}

std::optional<wire::GetRecord> Fetcher::next_record(const Shard& shard,
                                                    const Errand& errand) const {
  const LedgerState& ledger = context_.decided();
  // The log after the source's checkpoint is fetched while that checkpoint is still on its way.
  Epoch have =
      std::max({shard.stored(), errand.source_checkpoint, errand.appending ? errand.arrived : 0});
  have += static_cast<Epoch>(shard.store()->records(ledger, have, ledger.epoch()).size());
  if (have < ledger.epoch()) {
    return wire::GetRecord{shard.id(), have + 1, ledger.at(have + 1).proposal};
  }
  const Commit* proposal = context_.proposal();
  if (errand.appending || shard.stored() != have || !proposal ||
      ledger.holders(shard.id()).front() != errand.source ||
      shard.store()->record(proposal->epoch, proposal->proposal)) {
    return std::nullopt;
  }
  if (errand.download && errand.asked != proposal->proposal && shard.log_overgrown()) {
    return std::nullopt;
  }
  return wire::GetRecord{shard.id(), proposal->epoch, proposal->proposal};
}

void Fetcher::ask_for_record(const Shard& shard, Errand& errand) {
  if (context_.loop.now() < errand.resume_at || errand.appending >= kMostAppending) return;
  if (const auto request = next_record(shard, errand);
      request && std::exchange(errand.asked, request->proposal) != request->proposal) {
    peers_.at(errand.source).channel->send(*request);
  }
}

void Fetcher::download_if_due(const Shard& shard, Errand& errand) {
  if (context_.loop.now() < errand.resume_at || errand.download ||
      errand.source_checkpoint <= shard.checkpoint_epoch() ||
      errand.source_checkpoint > context_.decided().epoch()) {
    return;
  }
  const auto downloads = std::ranges::count_if(
      errands_, [](const auto& entry) { return entry.second.download.has_value(); });
  if (errand.source_checkpoint > shard.stored() || downloads < kMostRoutineDownloads ||
      shard.log_overgrown()) {
    errand.download = Download{errand.source_checkpoint};
    ask_for_part(shard.id(), errand);
  }
}

void Fetcher::ask_for_part(ShardId shard, const Errand& errand) {
  const Download& download = *errand.download;
  peers_.at(errand.source)
      .channel->send(wire::GetCheckpoint{shard, download.epoch, download.offset, urgent(shard),
                                         errand.distrusts_checkpoint && download.offset == 0});
}

void Fetcher::receive(const RankName& from, wire::Message& message, Buffer bulk) {
  peers_.at(from).failing_since.reset();
  const auto errand_for = [&](ShardId shard) {
    const auto found = errands_.find(shard);
    return found != errands_.end() && found->second.source == from ? &found->second : nullptr;
  };
  std::visit(Overloaded{
                 [&](const wire::Record& record) {
                   if (Errand* errand = errand_for(record.shard)) receive(*errand, record, bulk);
                 },
                 [&](const wire::CheckpointPart& part) {
                   if (Errand* errand = errand_for(part.shard)) receive(*errand, part, bulk);
                 },
                 [&](const wire::NotHeld& not_held) {
                   Errand* errand = errand_for(not_held.shard);
                   if (!errand) return;
                   if (not_held.checkpoint <= errand->source_checkpoint) back_off(*errand);
                   errand->source_checkpoint = not_held.checkpoint;
                   errand->asked = 0;
                   end_download(*errand);
                   context_.changed();
                 },
                 [](const wire::Alive&) {},
                 [](const auto&) { throw CorruptData("not an answer to a fetch"); },
             },
             message);
}

void Fetcher::receive(Errand& errand, const wire::Record& record, Buffer bulk) {
  const uint64_t study_id = context_.config.study_id;
  errand.source_checkpoint = record.checkpoint;
  if (parse_header(study_id, bulk.view()).label.proposal != errand.asked) return;
  errand.arrived = last_label(study_id, bulk.view()).epoch;
  errand.asked = 0;
  ++errand.appending;
  Shard& shard = shards_.at(record.shard);
  shard.append(std::move(bulk), errand.lifetime.guard([this, &shard, &errand](bool sound) {
    --errand.appending;
    sound ? ask_for_record(shard, errand) : back_off(errand);
  }));
  ask_for_record(shard, errand);
}

void Fetcher::receive(Errand& errand, const wire::CheckpointPart& part, Buffer bulk) {
  std::optional<Download>& download = errand.download;
  if (!download || download->epoch != part.epoch || download->offset != part.offset ||
      std::exchange(download->writing, true)) {
    return;
  }
  download->offset += bulk.size();
  const bool last = download->offset >= part.file_bytes;
  const auto draft = download->draft;
  const auto write = [store = errand.store, draft, bulk, last] {
    if (!draft->file) *draft = store->begin_checkpoint();
    store->extend(*draft, {&bulk, 1});
    if (last && !store->adopt(std::exchange(*draft, {}))) throw CorruptData("a damaged checkpoint");
  };
  const auto go_on = [this, id = part.shard, draft, last](bool sound) {
    const auto found = errands_.find(id);
    if (found == errands_.end() || !found->second.download ||
        found->second.download->draft != draft) {
      return discard(draft);
    }
    Errand& errand = found->second;
    errand.download->writing = false;
    if (!last) return ask_for_part(id, errand);
    errand.download.reset();
    errand.distrusts_checkpoint = !sound;
    if (!sound) back_off(errand);
  };
  context_.run(urgent(part.shard) ? Lane::kCommitDisk : Lane::kBackground, write, go_on);
}

void Fetcher::back_off(Errand& errand) { errand.resume_at = context_.loop.now() + kRetryPause; }

void Fetcher::end_download(Errand& errand) {
  // One that is being written is discarded when the write ends.
  if (errand.download && !errand.download->writing) discard(errand.download->draft);
  errand.download.reset();
}

void Fetcher::discard(const std::shared_ptr<ShardStore::Draft>& draft) {
  if (!draft->file) return;
  context_.run(
      Lane::kBackground, [&disk = context_.volume.disk, draft] { disk.remove(draft->name); },
      nullptr);
}

}  // namespace quorra
