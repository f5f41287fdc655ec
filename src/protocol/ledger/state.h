#pragma once

#include <map>
#include <set>
#include <span>
#include <string>
#include <unordered_map>
#include <vector>

#include "protocol/ledger/ended_attempts.h"
#include "protocol/ledger/entry.h"
#include "protocol/ledger/revision.h"

namespace quorra::protocol {

bool is_cancelled(const Attempt& attempt);

enum class RunState : uint8_t { kWaiting, kRunning, kCommitted, kFailed };

// A server rank that has registered.
struct Member {
  NodeCard card;
  uint64_t incarnation = 0;
  uint64_t registered_at = 0;  // the index of the entry that introduced that process
  uint64_t moved_at = 0;       // of the last that gave it another host or directory, if any did
  bool draining = false;
  uint32_t silent_ms = 0;  // from the last SilenceTimer for that process
  CopyTimer copying;       // the last for that process
  QUORRA_FIELDS(card, incarnation, registered_at, moved_at, draining, silent_ms, copying)
};

struct EpochRecord {
  ProposalId proposal = 0;
  uint64_t index = 0;      // of the entry that appended it
  uint64_t ended = 0;      // attempts by then, of which its own are the last
  uint32_t runs = 0;       // the manifest's length at this epoch
  uint32_t uncounted = 0;  // runs that had had an attempt by then, and are not in its manifest
};

class LedgerState;

// A view of one run's attempts, oldest first. Attempt number n is at index n - 1.
class RunAttempts {
 public:
  RunAttempts(const LedgerState& ledger, RunId run, uint32_t count)
      : ledger_(ledger), run_(run), count_(count) {}

  size_t size() const { return count_; }
  bool empty() const { return count_ == 0; }
  Attempt operator[](size_t index) const;
  Attempt back() const { return (*this)[size() - 1]; }
  std::vector<Attempt> all() const;

 private:
  const LedgerState& ledger_;
  RunId run_;
  uint32_t count_;
};

// What the ledger's entries add up to. Pointers and views into it last until the next apply().
// A copy shares nearly all that grows with the study, so it must stay on the same thread.
class LedgerState {
 public:
  explicit LedgerState(uint32_t shards);
  void apply(const Entry& entry);

  // The number of entries applied.
  uint64_t index() const { return index_; }
  const Settings& settings() const { return settings_; }
  const Settings& settings_of_study_file() const { return settings_of_study_file_; }
  const Rows& rows() const { return rows_; }
  const Revision& revision() const { return revision_; }
  bool has_a_draft() const { return !draft_.empty(); }
  const ModelHistory& models() const { return models_; }

  Epoch epoch() const { return static_cast<Epoch>(epochs_.size() - 1); }
  EpochRecord at(Epoch epoch) const { return epochs_[epoch]; }
  // Whether `proposal` is the one that was appended as `epoch`.
  bool appended(Epoch epoch, ProposalId proposal) const {
    return epoch < epochs_.size() && epochs_[epoch].proposal == proposal;
  }
  std::span<const RunId> manifest(Epoch epoch) const { return {manifest_.data(), at(epoch).runs}; }
  // The runs that the epochs after `after`, and up to `through`, added to the manifest.
  std::span<const RunId> runs_between(Epoch after, Epoch through) const {
    return manifest(through).subspan(at(after).runs);
  }
  // The attempt by which a run of the manifest got there.
  Token counted_token(RunId run) const { return attempts_at(run).back().token; }
  // The proposal that became this epoch, without its rounded fields.
  Commit commit_of(Epoch epoch) const;

  bool is_packed() const { return packed_after_ <= epoch(); }
  // With a stated error, the last that format 7 or 8 proposed.
  Epoch last_slotted_epoch() const { return std::min(packed_after_, epoch()); }

  // The fields in which some run of that epoch's manifest had a value rounded to float32.
  std::set<uint32_t> rounded_fields(Epoch epoch) const;

  // Of the newest manifest, those that gave no fingerprint of the study's own place.
  uint32_t runs_without_centres() const;
  // Those that counted runs gave, by place; the study's own has no name.
  std::map<std::string, study::MeshFingerprint> fingerprints_of_counted_runs() const;

  RunState state_of(RunId run) const;
  RunAttempts attempts_at(RunId run) const;
  std::optional<Attempt> attempt(RunId run, uint32_t number) const;
  // The attempt with this token, or null.
  const Attempt* find(Token token) const;
  size_t live_attempts() const { return live_.size(); }
  // The timer that was last recorded for a live attempt; zeros if there is none.
  AttemptTimer timer_of(Token token) const;
  // The runs whose last attempt is open.
  const std::set<RunId>& running() const { return running_; }
  const Attempt& open_attempt(RunId running) const { return open_.at(running); }
  // The attempts that have been committed or fenced, in order. They only ever grow in number.
  size_t attempts_ended() const { return ended_.size(); }
  Attempt ended(size_t place) const;
  // How many runs have had an attempt.
  uint32_t runs_tried() const { return runs_tried_; }

  const std::map<RankName, Member>& members() const { return members_; }
  // The primary, then the backups. Empty only before the study is founded.
  const std::vector<RankName>& holders(ShardId shard) const { return placement_[shard]; }
  bool holds(const RankName& rank, ShardId shard) const;
  // Whether the shard's holders have been on several hosts, since the voters last were on one.
  bool has_spanned_hosts(ShardId shard) const { return has_spanned_hosts_[shard]; }
  // They have, but are now all on one, as when a rank is replaced on its partner's host.
  bool is_back_on_one_host(ShardId shard) const {
    return has_spanned_hosts(shard) && !spans_hosts(holders(shard));
  }
  // The rank that was the shard's first primary. A rank's home shards are contiguous, so a sender
  // needs links to few ranks while they stay together.
  const RankName& home(ShardId shard) const { return homes_[shard]; }
  uint32_t shards() const { return static_cast<uint32_t>(placement_.size()); }
  // The ranks that hold any shard, with the number that each holds.
  const std::map<RankName, uint32_t>& loads() const { return loads_; }
  // The ranks that are primaries, with the shards of each.
  using Primaries = std::map<RankName, std::vector<ShardId>>;
  const Primaries& primaries() const { return primaries_; }
  // Both ascending.
  std::span<const ShardId> primary_shards(const RankName& rank) const;
  std::span<const ShardId> held_shards(const RankName& rank) const;
  // The last to be nominated. Ledger::voter_sets() says when they take over.
  const std::set<RankName>& voters() const { return voters_; }
  uint32_t replicas_of_voters() const { return replicas_of_voters_; }
  // Its count is 0 in a ledger that 0.4.0 wrote.
  const Replicas& replicas_asked() const { return replicas_asked_; }
  // The index of the last entry whose Define changed that.
  uint64_t replicas_changed_at() const { return replicas_changed_at_; }
  // What that comes to with the present ranks; or if nothing was asked, the fewest holders of any
  // shard. 0 until the study is founded or asked.
  uint32_t replicas() const;
  // Whether the rank is draining, and has given up all its shards and its vote.
  bool retired(const RankName& rank) const;
  // The index of the last entry that changed a shard's holders, the voters or a rank's address.
  uint64_t placement_version() const { return placement_version_; }

  // What a snapshot has, which is part of the format on disk. Every member must be here, unless
  // derive_the_rest() sets it.
  QUORRA_FIELDS(index_, settings_, settings_of_study_file_, rows_, revision_, models_, draft_,
                epochs_, first_rounded_, open_, ended_, refused_, runs_tried_, timers_, meshes_,
                members_, placement_, homes_, has_spanned_hosts_, voters_span_hosts_, loads_,
                primaries_, held_, voters_, replicas_of_voters_, replicas_asked_,
                replicas_changed_at_, placement_version_, packed_after_)
  void derive_the_rest();

 private:
  void apply(const Register& registration);
  void apply(const Drain& drain);
  void apply(const Place& place);
  void apply(const Settings& settings);
  void apply(const Amend& amend);
  void apply(const FixRows& fix);
  void apply(const Draft& draft);
  void apply(const Define& define);
  bool may_have(uint32_t run_count) const;
  void apply(const UseModel& use) { models_.apply(use, at(epoch()).runs, running_.size()); }
  void apply(const Pack&) { packed_after_ = last_slotted_epoch(); }
  void apply(const Claim& claim);
  void apply(const Admit& admit);
  void apply(const ComparePlaces& compare);
  void apply(const Fence& fence);
  void apply(const Cancel& cancel);
  void apply(const Commit& commit);
  void apply(const ResetFailures& reset);
  void apply(const Appoint& appoint) { apply(Constitute{appoint.voters, replicas_of_voters_}); }
  void apply(const Constitute& constitute);
  void apply(const AskForReplicas& ask);
  void apply(const AttemptTimer& timer);
  void apply(const CopyTimer& timer);
  void apply(const SilenceTimer& timer);

  void infer_replicas();
  bool spans_hosts(std::span<const RankName> ranks) const;
  std::string why_refused(const Admit& admit) const;
  void hold_to_one_mesh(const Attempt& attempt, const PlaceMesh& given);
  Attempt& begin_attempt(RunId run);
  void excuse(Attempt& attempt, bool doubtful) const;
  void end(RunId run, Attempt::State state);

  uint64_t index_ = 0;
  Settings settings_;
  Settings settings_of_study_file_;
  Rows rows_;
  Revision revision_;
  ModelHistory models_;
  std::vector<Piece> draft_;
  SharedList<EpochRecord> epochs_;
  std::vector<RunId> manifest_;
  std::map<uint32_t, Epoch> first_rounded_;  // by field
  std::map<RunId, Attempt> open_;
  std::set<RunId> running_;
  std::unordered_map<Token, RunId> live_;
  EndedAttempts ended_;
  EndedAttempts refused_;
  mutable std::map<Token, Attempt> found_;  // among those two, since the last apply()
  uint32_t runs_tried_ = 0;
  std::map<Token, AttemptTimer> timers_;
  // The runs that gave a fingerprint, and the one that they all match.
  struct SharedMesh {
    std::set<RunId> live;
    uint32_t committed = 0;
    RunId lowest_committed = UINT32_MAX;
    study::MeshFingerprint mesh;
    QUORRA_FIELDS(live, committed, lowest_committed, mesh)
  };
  std::map<std::string, SharedMesh> meshes_;  // by place; the study's own has no name
  std::map<RankName, Member> members_;
  std::vector<std::vector<RankName>> placement_;
  std::vector<RankName> homes_;
  std::vector<bool> has_spanned_hosts_;
  bool voters_span_hosts_ = false;  // as they were when appointed
  // These follow from the placement, so that nobody has to search it.
  std::map<RankName, uint32_t> loads_;
  Primaries primaries_;
  std::map<RankName, std::vector<ShardId>> held_;
  std::set<RankName> voters_;
  uint32_t replicas_of_voters_ = 0;
  Replicas replicas_asked_;
  uint64_t replicas_changed_at_ = 0;
  uint64_t placement_version_ = 0;
  Epoch packed_after_ = UINT32_MAX;
};

}  // namespace quorra::protocol
