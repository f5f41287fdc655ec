// The ledger is the study's replicated log: every decision that a leader has made, in order. An
// entry is a list of the operations below, and LedgerState (state.h) is what they add up to.
//
// An operation that is not valid when its turn comes does nothing, so whoever submits one reads the
// state afterwards to learn what happened.
#pragma once

#include <string>
#include <variant>
#include <vector>

#include "platform/base/codec.h"
#include "platform/env/network.h"
#include "protocol/ledger/model.h"
#include "study/fingerprint.h"
#include "study/ids.h"

namespace quorra::protocol {

// Where to find one process.
struct NodeCard {
  std::string name;
  Address address;
  std::string host;  // copies of a shard go to different hosts where possible
  std::string dir;
  uint32_t pid = 0;
  std::string url;  // a coordinator's HTTP service
  QUORRA_FIELDS(name, address, host, dir, pid, url)

  bool shares_a_directory_with(const NodeCard& other) const {
    return host == other.host && dir == other.dir;
  }
};

// Introduces a rank, or a new process of a known one.
struct Register {
  NodeCard card;
  uint64_t incarnation = 0;  // random, new for each process
  QUORRA_FIELDS(card, incarnation)
};

// A draining rank gives its shards to others, and retires when it has none.
struct Drain {
  RankName rank;
  bool draining = true;
  QUORRA_FIELDS(rank, draining)
};

// Says which ranks hold a shard from now on.
struct Place {
  ShardId shard = 0;
  std::vector<RankName> holders;  // the primary, then the backups
  QUORRA_FIELDS(shard, holders)
};

// What may change while a study runs. The run count never shrinks.
//
// As an operation, it is what the study file says. Only what differs from the last such is applied,
// so that what was amended since then stands.
struct Settings {
  uint32_t run_count = 0;
  uint32_t concurrency = 0;
  uint32_t max_attempts = 0;
  bool paused = false;  // no new claims
  uint32_t edited = 0;  // as an operation: when the file that says so was first started
  QUORRA_FIELDS(run_count, concurrency, max_attempts, paused, edited)
};

// A launcher opens the next attempt at a waiting run, before it starts the solver.
struct Claim {
  RunId run = 0;
  uint32_t attempt = 0;  // 1, 2, ...: valid only if it is the next, so repeating it is harmless
  std::string owner;     // the launcher's own note, by which it can find the job again
  QUORRA_FIELDS(run, attempt, owner)
};

// Opens an attempt for a solver that has attached, or joins it to the one that was claimed for it.
// If the solver is refused, its token is recorded with the reason, so that it always gets the same
// answer.
struct Admit {
  RunId run = 0;
  Token token = 0;
  uint32_t claim = 0;       // the claimed attempt that this solver was started for, or 0
  bool unbuffered = false;  // the solver cannot keep the whole run, so ranks must never evict it
  std::optional<study::MeshFingerprint> mesh;  // if the solver gave its cells' centres
  QUORRA_FIELDS(run, token, claim, unbuffered, mesh)
};

// The fingerprint of the centres that a solver gave for a further place.
struct PlaceMesh {
  std::string place;
  study::MeshFingerprint mesh;
  QUORRA_FIELDS(place, mesh)
};

// Fences a live attempt if it numbers a place otherwise than the runs that are live or committed.
// Places are attached after admission, so this comes when the attempt is sealed, before its Commit.
struct ComparePlaces {
  Token token = 0;
  std::vector<PlaceMesh> places;
  QUORRA_FIELDS(token, places)
};

constexpr uint32_t kMostDoubtfulExcuses = 10;

// Ends an open attempt, so that it can never be committed.
struct Fence {
  RunId run = 0;
  uint32_t attempt = 0;
  std::string reason;
  bool counts = true;  // against max_attempts; false when Quorra or the machine was at fault
  // The library refused what the solver gave it. If it does so twice for the same reason, more
  // attempts would fare no better, and the run is given up.
  bool bad_input = false;
  // If it does not count: the run may yet have been the cause, as when its node died under it. Only
  // kMostDoubtfulExcuses of a run's attempts are excused so, or it might be tried for ever.
  bool doubtful = false;
  QUORRA_FIELDS(run, attempt, reason, counts, bad_input, doubtful)
};

// Gives up a run that is waiting or running, as if it had failed on every attempt.
struct Cancel {
  RunId run = 0;
  QUORRA_FIELDS(run)
};

// Adds the runs of these attempts to the manifest, as the next epoch. Valid only if every one of
// the attempts is live.
struct Commit {
  Epoch epoch = 0;
  ProposalId proposal = 0;
  std::vector<Token> tokens;
  // The float32 fields in which any of these runs had a value rounded.
  std::vector<uint32_t> rounded_fields;
  QUORRA_FIELDS(epoch, proposal, tokens, rounded_fields)
};

// Stops a fenced attempt from counting against max_attempts, so that its run can be tried again.
struct ResetFailures {
  RunId run = 0;
  uint32_t attempt = 0;   // 0 for all that the run has had so far, even a final one
  bool doubtful = false;  // for one attempt: see Fence
  QUORRA_FIELDS(run, attempt, doubtful)
};

// Changes only the settings that it names, so that two changes at once cannot undo each other.
struct Amend {
  std::optional<uint32_t> run_count;
  std::optional<uint32_t> concurrency;
  std::optional<uint32_t> max_attempts;
  std::optional<bool> paused;
  QUORRA_FIELDS(run_count, concurrency, max_attempts, paused)
};

// The first rows of design.table, which are the parameters of the study's runs.
struct Rows {
  uint32_t count = 0;  // 0 if the study has no table
  uint64_t digest = 0;
  bool operator==(const Rows&) const = default;
  QUORRA_FIELDS(count, digest)
};

// Fixes more of the table's rows for good. Valid only if `before` is what was fixed so far, which
// its sender has compared with the same table. The run count cannot then pass the fixed rows.
struct FixRows {
  Rows before;
  Rows after;
  QUORRA_FIELDS(before, after)
};

// As Constitute, in the ledgers that 0.4.0 wrote.
struct Appoint {
  std::vector<RankName> voters;
  QUORRA_FIELDS(voters)
};

// How long a live attempt has been silent, leaving out the study's own outages. The next leader
// goes on counting from this figure. A solver that is heard from never needs one.
struct AttemptTimer {
  Token token = 0;
  uint32_t slabs_sent = 0;
  uint32_t silent_ms = 0;
  QUORRA_FIELDS(token, slabs_sent, silent_ms)
};

// Likewise, how long a rank's copying and loading have made no progress.
struct CopyTimer {
  RankName rank;
  uint32_t idle_ms = 0;
  bool doubts_source = false;  // it has already been told to copy from another rank
  uint64_t downloaded = 0;     // the furthest that any of its downloads had come
  bool operator==(const CopyTimer&) const = default;
  QUORRA_FIELDS(rank, idle_ms, doubts_source, downloaded)
};

// Likewise, how long a rank has been silent.
struct SilenceTimer {
  RankName rank;
  uint32_t silent_ms = 0;
  QUORRA_FIELDS(rank, silent_ms)
};

// Some of the bytes of the study's definition, or of a snapshot. Every copy shares them.
using Piece = SharedText;

// Adds a piece to the draft of the next revision, which may be far larger than an entry.
struct Draft {
  uint32_t index = 0;  // 0 begins a new draft. Any other is valid only if it is the next
  Piece piece;
  QUORRA_FIELDS(index, piece)
};

// The copies that a study's file asks for.
struct Replicas {
  uint32_t count = 0;  // 0 says nothing
  // All ranks but one may be drained, or be yet to join, and that one then keeps the only copies.
  bool may_keep_one_copy = false;
  bool operator==(const Replicas&) const = default;
  QUORRA_FIELDS(count, may_keep_one_copy)
};

// What the ledger itself must know of a definition.
struct Terms {
  Settings settings;  // applied as that operation is
  uint32_t rows = 0;  // of design.table, which the run count cannot pass; 0 if there is none
  Replicas replicas;
  QUORRA_FIELDS(settings, rows, replicas)
};

// Makes the next revision of the study's definition: the first pieces of the present one, and then
// the draft. Its sender has checked it against revision `edits` and a study of `runs` runs, so it
// is valid only while the ledger has that revision and no more runs. The draft is gone either way.
struct Define {
  uint32_t edits = 0;  // 0 for the first
  uint32_t runs = 0;
  uint32_t kept = 0;     // pieces of the present revision
  uint32_t drafted = 0;  // pieces of the draft
  uint64_t digest = 0;   // of all the pieces, so that a draft that was cut short defines nothing
  Terms terms;
  QUORRA_FIELDS(edits, runs, kept, drafted, digest, terms)
};

// What a leader's own study file asks for. Valid only if the ledger has no figure yet: from then on
// only a Define changes it. A study that 0.4.0 stored keeps at least the copies that it has, since
// the first leader's host may have missed a raise.
struct AskForReplicas {
  Replicas replicas;
  QUORRA_FIELDS(replicas)
};

// Nominates the ranks that are to vote on the ledger, and the figure by which their quorums are
// judged. Until the first, the founding holders vote.
struct Constitute {
  std::vector<RankName> voters;
  uint32_t replicas = 0;
  QUORRA_FIELDS(voters, replicas)
};

// A stated error is kept in packed tiles from the next epoch on. It precedes the first Commit that
// format 9 proposed, so every copy of a stored study is converted at the same run count.
struct Pack {
  QUORRA_FIELDS()
};

using Operation =
    std::variant<Register, Drain, Place, Settings, Claim, Admit, Fence, Commit, ResetFailures,
                 Amend, Appoint, AttemptTimer, CopyTimer, SilenceTimer, Cancel, ComparePlaces,
                 FixRows, Draft, Define, AskForReplicas, Constitute, UseModel, Pack>;

struct Entry {
  Term term = 0;
  std::vector<Operation> operations;
  uint64_t published = 0;  // how many entries were published when this one was made
  QUORRA_FIELDS(term, operations, published)
};

// Names a ledger by its last entry. The hash covers every entry. The empty ledger is all zeros.
struct Head {
  uint64_t index = 0;
  Term term = 0;
  uint64_t hash = 0;
  bool operator==(const Head&) const = default;
  QUORRA_FIELDS(index, term, hash)
};

// What there is to weigh, if two ledgers disagree on what was published.
struct History {
  Head published;
  Head last_commit;  // published or not
  uint32_t runs = 0;
  bool spans_hosts = false;  // its voters do
  QUORRA_FIELDS(published, last_commit, runs, spans_hosts)
};

// So much of a ledger's entries is not yet worth a snapshot.
constexpr uint64_t kUsualLogBytes = 512 << 10;

// Stands for the published entries at the start of a ledger: what they add up to, and their heads.
struct Snapshot {
  uint64_t digest = 0;
  std::vector<Piece> pieces;
  QUORRA_FIELDS(digest, pieces)
};

// Consecutive entries, and the ledger that they extend.
struct Excerpt {
  Head after;
  std::vector<Entry> entries;
  std::optional<Snapshot> snapshot;  // of that ledger, for whoever may lack it
  QUORRA_FIELDS(after, entries, snapshot)

  Head head() const;  // of its last entry
};

}  // namespace quorra::protocol
