#include "rank/supplier.h"

#include <algorithm>

namespace quorra::rank {
namespace {

// Small enough that a record which an acknowledgment waits for is not held up behind one.
constexpr uint64_t kTransferBytes = 4 << 20;
// A transfer's records are read by this many threads, since each read waits for the disk.
constexpr size_t kMostReaders = 4;

// The first is sent whatever its size.
void cut_to_one_transfer(std::vector<SegmentPtr>& segments) {
  size_t count = 1;
  uint64_t bytes = segments[0]->bytes();
  while (count < segments.size() && (bytes += segments[count]->bytes()) <= kTransferBytes) ++count;
  segments.resize(count);
}

}  // namespace

void Supplier::receive(protocol::ChannelId channel_id, const wire::GetRecord& request) {
  if (request.shard >= context_.appended().shards()) throw CorruptData("no such shard");
  if (const auto shard = shards_.find(request.shard);
      shard != shards_.end() && request.outgrown_checkpoint) {
    shard->second.note_outgrown_elsewhere(*request.outgrown_checkpoint);
  }
  auto& waiting = waiting_[channel_id];
  waiting.erase(request.shard);
  if (!answer(channel_id, request)) waiting[request.shard] = request;
}

void Supplier::reconcile() {
  for (auto& [channel_id, waiting] : waiting_) {
    std::erase_if(waiting,
                  [&, id = channel_id](const auto& each) { return answer(id, each.second); });
  }
}

bool Supplier::answer(protocol::ChannelId channel_id, const wire::GetRecord& request) {
  if (const auto found = shards_.find(request.shard); found != shards_.end()) {
    const Shard& shard = found->second;
    if (request.proposal != 0 && shard.fresh_record().proposal == request.proposal) {
      inbound_.send(channel_id, wire::Record{shard.id(), shard.checkpoint()},
                    shard.fresh_record().pieces);
      return true;
    }
    if (SegmentPtr record = shard.store()->record(request.epoch, request.proposal)) {
      send_from_log(channel_id, shard, std::move(record));
      return true;
    }
    if (request.epoch > shard.stored()) return false;  // it is late, or has yet to fold
  }
  if (request.epoch > context_.appended().epoch()) return false;
  inbound_.send(channel_id, not_held(request.shard));
  return true;
}

void Supplier::send_from_log(protocol::ChannelId channel_id, const Shard& shard, SegmentPtr first) {
  const protocol::LedgerState& ledger = context_.appended();
  std::vector<SegmentPtr> records =
      shard.store()->records(ledger, first->label().epoch, ledger.epoch());
  records.insert(records.begin(), first);
  cut_to_one_transfer(records);
  const auto pieces = std::make_shared<std::vector<Buffer>>(records.size());
  const size_t readers = std::min(kMostReaders, records.size());
  const Lane lane = context_.lane_for_record(first->label().epoch);
  context_.run_parts(
      lane, readers,
      [records, pieces, readers](size_t reader) {
        for (size_t i = reader; i < records.size(); i += readers) {
          (*pieces)[i] = records[i]->read_whole();
        }
      },
      [this, channel_id, pieces, awaited = lane == Lane::kCommitDisk,
       reply = wire::Record{shard.id(), shard.checkpoint()}](bool) {
        pieces->erase(std::ranges::find_if(*pieces, &Buffer::empty), pieces->end());  // damaged
        if (pieces->empty()) return inbound_.send(channel_id, not_held(reply.shard));
        awaited ? inbound_.send(channel_id, reply, *pieces)
                : inbound_.send_bulk(channel_id, reply, *pieces);
      });
}

void Supplier::receive(protocol::ChannelId channel_id, const wire::GetCheckpoint& request) {
  const auto shard = shards_.find(request.shard);
  const SegmentPtr file = shard == shards_.end() ? nullptr
                                                 : shard->second.store()->checkpoint(
                                                       context_.appended(), request.epoch);
  if (!file || file->label().epoch != request.epoch || request.offset >= file->bytes()) {
    return inbound_.send(channel_id, not_held(request.shard));
  }
  const auto part = std::make_shared<Buffer>();
  context_.run(
      request.urgent ? Lane::kCopy : Lane::kCheckpoint,
      [file, part, offset = request.offset, verify = request.verify] {
        // Whoever fetches it checks it, but a damaged file would be fetched again and again.
        if (verify && !file->verify()) throw CorruptData("a damaged checkpoint");
        *part = file->read_part(offset, std::min(kTransferBytes, file->bytes() - offset));
      },
      [this, channel_id, request, part, bytes = file->bytes()](bool sound) {
        if (!sound) return inbound_.send(channel_id, not_held(request.shard));
        inbound_.send_bulk(
            channel_id, wire::CheckpointPart{request.shard, request.epoch, request.offset, bytes},
            {*part});
      });
}

void Supplier::receive(protocol::ChannelId channel_id, const wire::GetArchives& request) {
  std::vector<SegmentPtr> archives;
  if (const auto shard = shards_.find(request.shard); shard != shards_.end()) {
    archives = shard->second.store()->archives(context_.appended(), request.first_run);
  }
  if (archives.empty()) return inbound_.send(channel_id, not_held(request.shard));
  cut_to_one_transfer(archives);
  const auto pieces = std::make_shared<std::vector<Buffer>>();
  context_.run(
      request.urgent ? Lane::kCopy : Lane::kCheckpoint,
      [archives, pieces] {
        for (const SegmentPtr& archive : archives) pieces->push_back(archive->read_whole());
      },
      [this, channel_id, request, pieces](bool sound) {
        if (!sound) return inbound_.send(channel_id, not_held(request.shard));
        inbound_.send_bulk(channel_id, wire::Archives{request.shard, request.first_run}, *pieces);
      });
}

wire::NotHeld Supplier::not_held(ShardId shard) const {
  const auto found = shards_.find(shard);
  return {shard, found == shards_.end() ? wire::Checkpoint{} : found->second.checkpoint()};
}

void Supplier::heartbeat() {
  for (const auto& [channel_id, waiting] : waiting_)
    inbound_.send_if_idle(channel_id, wire::Alive{});
}

}  // namespace quorra::rank
