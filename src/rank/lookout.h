#pragma once

#include "rank/keeper.h"
#include "rank/shard.h"

namespace quorra::rank {

// Watches the rank's folder for what the start did not see there, and has it read. It releases the
// InheritedFiles once the leader says that the study can do without whatever is still unseen.
class Lookout {
 public:
  Lookout(RankContext& context, Shards& shards, Keeper& keeper)
      : context_(context), shards_(shards), keeper_(keeper) {}

  // `caught_up`: the published ledger has this process's Register. `lacks_room`: the copies that
  // the leader waits for may need the room that those files take.
  void reconcile(bool caught_up, bool lacks_room);

 private:
  void take_in(const InheritedFiles::Sighting& file);
  ShardStore& store_of(ShardId id);

  RankContext& context_;
  Shards& shards_;
  Keeper& keeper_;
  bool looking_ = false;
  Time looked_at_ = context_.loop.now();
};

}  // namespace quorra::rank
