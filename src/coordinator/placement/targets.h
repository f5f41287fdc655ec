#pragma once

#include <cmath>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "protocol/ledger/state.h"
#include "protocol/wire/messages.h"

namespace quorra::coordinator {

using Holders = std::vector<RankName>;

// Chooses which ranks should hold each shard. It only computes: it moves nothing, and knows only
// what it is told.
//
// A block is the shards that have one home, and that one of a run's senders holds. A run needs a
// flow for each rank that is primary of any part of each block.
class TargetChooser {
 public:
  // A rank that may be given shards, and may keep those that it has.
  struct Candidate {
    std::string host;
    std::map<ShardId, Epoch> copies;         // what it already has, and up to which epoch
    bool busy = false;                       // so that it is given a shard only if it must be
    wire::CopyRoom room;                     // on its disk, for shards other than `copies`
    uint32_t most_primaries = UINT32_MAX;    // for which it has memory
    uint64_t kept_disk = 0;                  // its budget, if any
    std::map<ShardId, uint64_t> kept_bytes;  // of `copies`
  };
  using Candidates = std::map<RankName, Candidate>;

  // `sizes` are by shard. Any that are left out take next to nothing.
  TargetChooser(const protocol::LedgerState& ledger, const Candidates& candidates,
                uint32_t replicas, std::span<const wire::CopySize> sizes = {});

  // The first placement: each rank is primary of contiguous shards, whose backups are spread over
  // the others.
  std::vector<protocol::Place> found();
  // New holders for the shards that need them. A holder stays if it is a candidate or in `keep`,
  // and the rest are replaced if possible. Backups beyond `replicas` are dropped. A shard is short
  // of a copy until its holders in `failed` are replaced, so that copying is spread over as many
  // ranks as possible. Then, as far as others have room, the remaining shards leave the ranks that
  // are `full` or have spent kept_disk, and any that is back on one host gets a second. Last,
  // primaries go to ranks that have memory for them. If none has, one that is `awake` stays
  // primary, although it is leaving.
  std::map<ShardId, Holders> repair(const std::set<RankName>& keep,
                                    const std::set<RankName>& failed,
                                    const std::set<RankName>& full = {},
                                    const std::set<RankName>& awake = {});
  // Whether repair() passed over a candidate for want of room.
  bool lacked_room() const { return lacked_room_; }
  // Whether it found no rank with memory for some shard.
  bool lacked_memory() const { return lacked_memory_; }
  // A round of a few moves for each rank. First the primaries are made even, and each block is
  // gathered on as few as may be; then each one's backups are put on other hosts, and spread evenly
  // over the other ranks, which would inherit its shards. Every holder must be a candidate.
  std::map<ShardId, Holders> balance();

 private:
  // Choosing looks at every rank for each of many shards, so in here a rank is a number: its place
  // in the order of the names.
  using Id = uint32_t;
  using Ids = std::vector<Id>;
  struct Rank {
    RankName name;
    std::optional<uint32_t> host;  // only of a candidate
    bool busy = false;
    int primaries = 0;
    int backups = 0;
    int arriving = 0;
    int inherited = 0;
    // For further primaries. Those that are to leave count, since they stay loaded until they have.
    int64_t memory = 0;
    double kept_room = INFINITY;         // what its shards leave of Candidate::kept_disk
    int rebuilding = 0;                  // its work for the shards that are short of a copy
    std::vector<uint16_t> paired;        // how many of its primaries each rank backs up
    std::vector<uint16_t> paired_hosts;  // and each host
  };
  struct Shard {
    Ids holders;                 // in the ledger
    Id home = 0;                 // which stands for its block
    std::map<Id, Epoch> copies;  // that candidates already have
    bool back_on_one_host = false;
    double kept_bytes = 0;
    wire::CopySize size;
  };

  Id id_of(const RankName& name) const;
  Holders names_of(const Ids& ids) const;
  void count(ShardId shard, const Ids& holders, int weight);
  // How many primaries the backup's host backs up: of that rank, and of that rank's whole host.
  std::pair<int, int> crowding(Id primary, Id backup) const;
  int share(Id home, Id primary) const;
  bool shares_host(Id rank, std::span<const Id> others) const;
  int clashes(const Ids& holders) const;
  std::optional<Id> pick_backup(ShardId shard, const Ids& holders, bool urgent = false,
                                const Ids& barred = {}) const;
  void drop_surplus(ShardId shard, Ids& holders, const std::set<RankName>& full) const;
  Ids replace_missing(ShardId shard, Ids holders, bool urgent);
  bool fits(ShardId shard, Id rank) const;
  void take_room(ShardId shard, Id rank);
  bool can_keep(ShardId shard, Id rank) const;
  void relieve(ShardId shard, const std::set<RankName>& full, const Ids& barred);
  void spread_kept_values();
  void restore_second_host(ShardId shard);
  Ids target_of(ShardId shard) const;
  void retarget(ShardId shard, const Ids& holders);
  void fit_primaries(const std::set<RankName>& awake);
  bool give_to_rank_with_memory(ShardId shard, const std::function<bool(Id)>& eligible);
  bool has_room(Id rank) const;
  bool may_lead_more(Id rank) const { return has_room(rank) && ranks_[rank].memory > 0; }
  Ids with_primary(Id receiver, const Ids& present) const;
  bool move_a_primary();
  bool gather(ShardId shard, Id receiver, std::span<const ShardId> receivers_shards);
  void gather_blocks();
  void move_backups();
  void move(ShardId shard, const Ids& holders, Id receiver);

  uint32_t replicas_;
  std::vector<Rank> ranks_;
  Ids candidates_;
  std::vector<Shard> shards_;
  std::vector<std::map<Id, int>> shares_;  // for each home, how many of its block each primary has
  std::vector<std::vector<int>> paired_hosts_;  // the sums of those, for each host
  std::map<ShardId, Holders> moves_;
  std::vector<wire::CopyRoom> room_;  // for each rank, what is left of Candidate::room
  bool lacked_room_ = false;
  bool lacked_memory_ = false;
};

}  // namespace quorra::coordinator
