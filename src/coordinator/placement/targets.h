#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "protocol/ledger/state.h"

namespace quorra::coordinator {

using Holders = std::vector<RankName>;

// Chooses which ranks should hold each shard. It only computes: it moves nothing, and knows only
// what it is told.
class TargetChooser {
 public:
  // A rank that may be given shards, and may keep those that it has.
  struct Candidate {
    std::string host;
    std::map<ShardId, Epoch> copies;  // what it already has, and up to which epoch
    bool busy = false;                // so that it is given a shard only if it must be
  };
  using Candidates = std::map<RankName, Candidate>;

  TargetChooser(const protocol::LedgerState& ledger, Candidates candidates, uint32_t replicas);

  // The first placement: each rank is primary of contiguous shards, whose backups are spread over
  // the others.
  std::vector<protocol::Place> found();
  // New holders for the shards that need them. A holder stays if it is a candidate or in `keep`,
  // and the rest are replaced if possible. A shard is short of a copy until its holders in `failed`
  // are replaced, so that copying is spread over as many ranks as possible.
  std::map<ShardId, Holders> repair(const std::set<RankName>& keep,
                                    const std::set<RankName>& failed);
  // A round of a few moves for each rank. First the primaries are made even, and are sent home;
  // then each one's backups are put on other hosts, and spread evenly over the other ranks, which
  // would inherit its shards. Every holder must be a candidate.
  std::map<ShardId, Holders> balance();

 private:
  struct Load {
    int primaries = 0;
    int backups = 0;
    int arriving = 0;
    int inherited = 0;
    int rebuilding = 0;  // its work for the shards that are short of a copy
  };

  void count(const Holders& holders, int weight);
  bool shares_host(const RankName& rank, const Holders& others) const;
  int clashes(const Holders& holders) const;
  std::optional<RankName> pick_backup(ShardId shard, const Holders& holders,
                                      bool urgent = false) const;
  Holders replace_missing(ShardId shard, Holders holders, bool urgent);
  int pairing(const RankName& primary, const RankName& backup) const;
  bool has_room(const RankName& rank) const;
  Holders with_primary(const RankName& receiver, const Holders& present) const;
  bool move_a_primary();
  void send_primaries_home();
  void move_backups();
  void move(ShardId shard, Holders holders, const RankName& receiver);

  const protocol::LedgerState& ledger_;
  Candidates candidates_;
  uint32_t replicas_;
  std::map<RankName, Load> loads_;
  std::map<std::pair<RankName, RankName>, int> pairings_;  // (primary, backup)
  std::map<ShardId, Holders> moves_;
};

}  // namespace quorra::coordinator
