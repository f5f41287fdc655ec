#pragma once

#include <map>
#include <optional>

#include "protocol/wire/channel.h"
#include "rank/handoff_fetcher.h"
#include "rank/shard.h"

namespace quorra::rank {

// Pulls records, archives and checkpoints from other ranks. This one mechanism replicates each
// proposal, truncates a backup's log, repairs an old or damaged copy, and fills a new holder.
// Handoffs share its channels.
class Fetcher {
 public:
  Fetcher(RankContext& context, Shards& shards) : context_(context), shards_(shards) {}

  // `committing` says that an acknowledgment is waiting for this rank or its peers to work.
  void reconcile(bool committing);
  // The ranks that this one has been unable to fetch from for some seconds.
  std::vector<RankName> unreachable() const;
  // The bytes that have been written of a checkpoint that the shard needs in order to catch up, and
  // of its archives; or 0.
  uint64_t downloaded(const Shard& shard) const;
  bool is_downloading(ShardId shard) const;
  // The bytes that have been written of any checkpoint of the shard.
  uint64_t drafted(ShardId shard) const;
  // As in wire::Report.
  const std::vector<ShardId>& without_room() const { return without_room_; }
  wire::CopyRoom room_for_copies() const { return room_for_copies_; }
  const HandoffFetcher& handoffs() const { return handoffs_; }

 private:
  struct Peer {
    Address address;
    std::optional<protocol::Channel> channel;
    Time redial_at;
    std::optional<Time> failing_since;
  };
  // Of a checkpoint, and first of any archives without which that would not count.
  struct Download {
    Epoch epoch = 0;
    uint64_t bytes = 0;   // of the checkpoint, as its source says
    uint64_t offset = 0;  // so much has been written
    std::optional<uint32_t>
        archives_from;  // the run that was last asked for, until the checkpoint is
    bool writing = false;
    bool paused = false;  // its next part has yet to be asked for
    std::shared_ptr<ShardStore::Draft> draft = std::make_shared<ShardStore::Draft>();
  };
  // The fetching of one shard from one source, over one channel.
  struct Fetch {
    RankName source;
    std::shared_ptr<ShardStore> store;
    wire::Checkpoint source_checkpoint;
    ProposalId asked = 0;
    uint32_t appending = 0;  // transfers that have arrived, and are not yet in the log
    Epoch arrived = 0;       // the last record of those
    bool distrusts_checkpoint = false;
    Time resume_at;
    Time news_at;         // when an idle source may next be asked for its checkpoint
    Time transfer_began;  // the last that take_turn() allowed
    std::optional<Download> download;
    Lifetime lifetime;
  };

  void find_copies_without_room();
  bool awaits_proposed_records() const;
  const RankName* source_for(ShardId shard) const;
  protocol::Channel* channel_to(const RankName& rank);
  void hang_up(const RankName& rank);
  bool urgent(ShardId shard) const;
  Lane download_lane(ShardId shard) const;
  bool take_turn(ShardId shard, Fetch& fetch);
  void resume_download(ShardId shard, Fetch& fetch);
  void ask_for_record(const Shard& shard, Fetch& fetch);
  void ask_for_shorter_log(const Shard& shard, Fetch& fetch);
  void ask_for_last_count(const Shard& shard, Fetch& fetch);
  void ask_for_part(ShardId shard, Fetch& fetch);
  std::optional<wire::GetRecord> next_record(const Shard& shard, const Fetch& fetch) const;
  void receive(const RankName& from, wire::Message& message, Buffer payload);
  void receive(Fetch& fetch, const wire::Record& record, Buffer payload);
  void receive(Fetch& fetch, const wire::CheckpointPart& part, Buffer payload);
  void receive(Fetch& fetch, const wire::Archives& archives, Buffer payload);
  // Null if that download has ended.
  Fetch* still_downloading(ShardId shard, const std::shared_ptr<ShardStore::Draft>& draft);
  double bytes_awaited() const;  // of the checkpoints that are being downloaded
  void download_if_due(const Shard& shard, Fetch& fetch);
  void back_off(Fetch& fetch);
  void end_download(Fetch& fetch);
  void discard(const std::shared_ptr<ShardStore::Draft>& draft);

  RankContext& context_;
  Shards& shards_;
  std::map<RankName, Peer> peers_;
  std::map<ShardId, Fetch> fetches_;
  std::vector<ShardId> without_room_;
  wire::CopyRoom room_for_copies_;
  Time repair_began_ = context_.loop.now();  // since when it has had urgent new copies to make
  Duration between_transfers_{};             // of one new copy
  HandoffFetcher handoffs_{context_, [this](const RankName& rank) { return channel_to(rank); }};
};

}  // namespace quorra::rank
