#pragma once

#include <functional>
#include <map>
#include <set>
#include <span>
#include <vector>

#include "coordinator/copies.h"

namespace quorra::coordinator {

using RankNames = std::set<RankName>;

// Decides when a Commit may be appended: when, for each of its runs and each shard, `replicas`
// ranks have synced it, either as a holder's record or as a handoff. It also foresees which runs
// could get that far. It judges one moment, so make another when the ledger or any view has
// changed.
class CommitRule {
 public:
  using Counted = std::vector<const RankView*>;
  // The shards whose holders are not enough by themselves, each with the holders that do count.
  using Gaps = std::map<ShardId, Counted>;

  // One holder's copy of one shard.
  struct Copy {
    const RankView* rank = nullptr;
    Epoch epoch = 0;       // how far it has come; a primary, in memory too
    bool counts = false;   // its rank is up, and knows the present placement
    bool current = false;  // it counts, and the next epoch is the next that it needs
  };

  // The study must have been founded.
  CommitRule(const protocol::LedgerState& ledger, const RankViews& ranks, uint32_t replicas);

  bool may_commit(const protocol::Commit& proposal) const;
  // What the holders have not synced of the proposal.
  Gaps unprepared(ProposalId proposal) const;
  // What they will not sync of a batch, if the `avoided` ranks do nothing more. A batch is judged
  // whole: a primary can fold it, and supply its backups, only if it has all of it. `proposal` is 0
  // for a batch that has not been proposed.
  Gaps unexpected(std::span<const Token> batch, ProposalId proposal,
                  const RankNames& avoided) const;
  // Whether the handoffs of every attempt of the batch fill the gaps.
  bool filled(std::span<const Token> batch, const Gaps& gaps) const;
  // The first of these attempts that can be committed without the ranks that it avoids, and all the
  // later ones that can be in the same way.
  std::vector<Token> choose(std::span<const Token> sealed,
                            const std::function<RankNames(Token)>& avoided) const;

  // Whether these are `replicas` ranks, on as many hosts as the shard's copies should be.
  bool enough(ShardId shard, const Counted& ranks) const;
  // Nothing may be committed unless every shard has its holders, can be rebuilt, and has not
  // lost its second host.
  bool every_shard_is_sound() const { return sound_; }

  const protocol::LedgerState& ledger() const { return ledger_; }
  const RankViews& ranks() const { return ranks_; }
  // The primary's first.
  std::span<const Copy> copies(ShardId shard) const {
    return std::span(copies_).subspan(starts_[shard], starts_[shard + 1] - starts_[shard]);
  }
  bool has_prepared(const Copy& copy, ShardId shard, ProposalId proposal) const {
    return copy.counts && copy.rank->has_prepared(shard, proposal);
  }
  // These ranks, and the others that keep the handoff.
  Counted with_keepers(Counted ranks, Token token, ShardId shard) const;
  // The primaries that lack any of the batch, by name.
  Counted lacking(std::span<const Token> batch) const;

 private:
  const protocol::LedgerState& ledger_;
  const RankViews& ranks_;
  const uint32_t replicas_;
  std::vector<Copy> copies_;
  std::vector<size_t> starts_;  // by shard, in copies_
  Counted primaries_;
  std::set<std::string_view> working_hosts_;
  bool sound_ = true;
};

// Adds the rank unless it is there already.
void count_in(CommitRule::Counted& ranks, const RankView* rank);

}  // namespace quorra::coordinator
