#pragma once

#include <map>
#include <optional>

#include "rank/shard.h"
#include "wire/channel.h"

namespace quorra {

// Pulls records and checkpoints from other ranks. This one mechanism replicates each proposal,
// truncates a backup's log, repairs an old or damaged copy, and fills a new holder.
class Fetcher {
 public:
  Fetcher(RankContext& context, Shards& shards) : context_(context), shards_(shards) {}

  void reconcile();
  // The ranks that this one has been unable to fetch from for some seconds.
  std::vector<RankName> unreachable() const;

 private:
  struct Peer {
    Address address;
    std::optional<Channel> channel;
    Time redial_at;
    std::optional<Time> failing_since;
  };
  struct Download {
    Epoch epoch = 0;
    uint64_t offset = 0;
    bool writing = false;
    std::shared_ptr<ShardStore::Draft> draft = std::make_shared<ShardStore::Draft>();
  };
  // The fetching of one shard from one source, over one channel.
  struct Errand {
    RankName source;
    std::shared_ptr<ShardStore> store;
    Epoch source_checkpoint = 0;
    ProposalId asked = 0;
    bool appending = false;
    Time resume_at;
    std::optional<Download> download;
    Lifetime lifetime;
  };

  const RankName* source_for(ShardId shard) const;
  Channel* channel_to(const RankName& rank);
  void hang_up(const RankName& rank);
  void pursue(const Shard& shard, Errand& errand, Channel& channel);
  std::optional<wire::GetRecord> next_record(const Shard& shard, const Errand& errand) const;
  void receive(const RankName& from, wire::Message& message, Buffer bulk);
  void receive(Errand& errand, const wire::Record& record, Buffer bulk);
  void receive(Errand& errand, const wire::CheckpointPart& part, Buffer bulk);
  void download_if_due(const Shard& shard, Errand& errand, Channel& channel);
  void back_off(Errand& errand);
  void end_download(Errand& errand);
  void discard(const std::shared_ptr<ShardStore::Draft>& draft);

  RankContext& context_;
  Shards& shards_;
  std::map<RankName, Peer> peers_;
  std::map<ShardId, Errand> errands_;
};

}  // namespace quorra
