// The coordinator admits runs, orders commits and moves shards. Several may run; one leads.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "platform/env/high_water_mark.h"
#include "platform/env/meta_store.h"
#include "platform/env/network.h"
#include "protocol/ledger/state.h"
#include "protocol/wire/messages.h"
#include "study/layout.h"
#include "study/timeouts.h"

namespace quorra::coordinator {

struct Health;

struct CoordinatorConfig {
  // A rank that stores no more than this can give its shards to others within a few seconds.
  static constexpr uint64_t kBytesSoonCopied = 256 << 20;

  protocol::NodeCard card;
  study::Layout layout;
  protocol::Replicas replicas;  // only for a ledger that has no figure yet
  // If set, the entry that published this host's copy of the study's definition. It counts as a
  // high-water mark.
  std::function<uint64_t()> defined_at;
  protocol::Settings settings;             // at founding; later changes are submitted
  protocol::Rows rows;                     // likewise
  uint64_t buffered_staging = UINT64_MAX;  // of each rank; see study::MemoryBudget
  Duration rank_timeout = study::kDefaultRankTimeout;
  Duration least_hedge = study::kLeastHedge;
  uint64_t bytes_soon_copied = kBytesSoonCopied;
  Duration silence_timeout = study::kDefaultSilenceTimeout;
  Duration step_timeout = 1h;  // an attempt that sends nothing for this long is fenced
  // If not empty, the attempts of this owner run on its own machine, and may die with it.
  std::string local_launcher;
  size_t coordinators = 0;  // that the study should have, if that is known
  size_t descriptor_limit = SIZE_MAX;
  uint64_t ledger_log_bytes = protocol::kUsualLogBytes;
  uint32_t earlier_timelines = 0;  // how many times the study has been restored
  // If set, it says what room this host lacks, if any. That may be why etcd does not answer.
  std::function<std::string()> missing_room;
  // If set, it gives the work that answers a solver's GetParameters, which is done off the loop.
  std::function<std::function<wire::Parameters()>(const protocol::LedgerState& published, RunId)>
      find_parameters;
  std::function<void(Health&)> amend_health;  // if set, a leader's is passed through it
};

struct RankHealth {
  enum class State : uint8_t { kUp, kCatchingUp, kSlow, kDown, kDraining, kRetired };
  protocol::NodeCard card;
  State state = State::kDown;
  std::string problem;
  uint32_t primaries = 0;
  uint32_t backups = 0;
  uint32_t most_primaries = 0;  // for which it has memory
  // A rank that is not up cannot say, and is taken to keep one while any shard is short of copies.
  // Files that a rank has yet to read count as one more.
  uint32_t handoffs = 0;
  // Of shards that it no longer holds, its copies that have an epoch which some holder lacks.
  uint32_t needed_copies = 0;
  wire::RankStats stats;
};

// The shards of which some copy lacks committed runs because of one rank.
struct LateShards {
  RankName cause;
  std::vector<ShardId> shards;  // ascending
  Duration duration{};          // for which that rank has kept some shard late
};

// A voter that cannot be heard, and without which the study waits.
struct MissingVote {
  RankName rank;
  bool replaceable = false;  // the study could go on if those of its host came back empty
  bool certain = false;      // and that could hide no loss, since the others have forgotten nothing
};

// One coordinator's opinion at this moment. For display and pacing, never for answers.
struct Health {
  bool leading = false;
  std::string waiting_for;  // why answers or commits are held up, and the remedy; or empty
  std::optional<protocol::NodeCard> leader;
  std::vector<protocol::NodeCard> coordinators;
  size_t expected_coordinators = 0;  // as in CoordinatorConfig
  uint64_t published = 0;  // the published ledger's index; for a standby, the highest it has seen
  // The rest is known only when leading.
  bool serving = false;
  Term term = 0;
  Epoch epoch = 0;
  uint32_t committed = 0;
  protocol::Settings settings;
  protocol::Settings settings_of_study_file;
  protocol::Rows rows;
  uint32_t replicas = 0;  // the copies that it keeps
  std::set<RankName> voters;
  bool fully_replicated = false;
  bool checking = false;  // it would be settled, but that files have yet to be read after a stop
  // These two are left to amend_health.
  bool settled = false;  // it is as near to fully replicated as it will get by itself
  std::string weakness;  // why it is not that, though every copy has been made; or empty
  std::vector<RankHealth> ranks;
  std::vector<MissingVote> missing_votes;
  std::vector<LateShards> late_shards;
  std::map<RunId, double> progress;  // of each live attempt, from 0 to 1
  // Those that are far slower than their peers, with how many times the usual each has taken.
  std::map<RunId, double> slow_runs;
  std::set<RunId> kept_waiting;  // their solvers wait for the servers: to attach, or to be counted
  uint32_t sealed = 0;           // attempts that wait for their acknowledgment
  Duration hedge{};              // for which a run now waits for a late rank
  double commit_capacity = 0;    // runs a second that commits could sustain; 0 if unknown
};

// How many other ranks there are to take over this one's shards. Those that are down do not count,
// unless its drain has begun, which then waits for them.
size_t count_heirs(const protocol::LedgerState& ledger, const Health& health, const RankName& rank);

// Call it only on its loop.
class Coordinator {
 public:
  // Gets the published ledger, valid during the call. It includes everything that was acknowledged
  // or shown, by any leader, before the request. Null if that cannot be had within a few seconds:
  // health() says why, and who leads.
  using Reader = std::function<void(const protocol::LedgerState* published)>;

  virtual ~Coordinator() = default;

  virtual void read(Reader reader) = 0;
  // Appends the operations (Claim, Fence, Cancel, ResetFailures, Drain, FixRows, Settings or
  // Amend), and then does a read(). If the reader gets null they may yet take effect; repeating
  // them is harmless.
  virtual void submit(std::vector<protocol::Operation> operations, Reader reader) = 0;
  // Asks the ranks to keep a published epoch readable for `lifetime` from now. That is sure to
  // succeed for a Reader's own epoch, from inside the Reader, and for a pin that is renewed in
  // time. Pins are bounded in the disk that they hold: those that end soonest are
  // dropped first, and reads of their epochs then fail with Answer::kGone.
  virtual void pin(Epoch epoch, Duration lifetime) = 0;
  // A read has failed at all these holders of a shard, of which this process's readers have heard
  // nothing since then. If that goes on although one is up, the leader makes way for another
  // host's.
  virtual void note_unreadable(const std::vector<Address>& holders, Time since) = 0;
  // A client of the API has been turned away here for want of the leader at that URL, which it
  // cannot reach either. If that goes on, this coordinator takes the leader's place.
  virtual void note_unreachable(const std::string& leader_url) = 0;
  // The owner of some attempts has called. A run whose solver falls silent together with the
  // local_launcher is not blamed for that. Each of its processes adds a suffix of its own.
  virtual void note_launcher(const std::string& owner) = 0;
  // The head of the published ledger as it was at that index. Nothing if it is not yet that long,
  // or if another coordinator leads.
  virtual std::optional<protocol::Head> published_head(uint64_t index) const = 0;
  // Before a planned stop: lets another lead without waiting for the lease to lapse, if the loop
  // runs for a moment longer. Blocks until the high-water mark has all that was acknowledged.
  virtual void step_down() = 0;
  virtual Health health() const = 0;
};

std::unique_ptr<Coordinator> start_coordinator(Loop& loop, Network& network, MetaStore& store,
                                               HighWaterMark& high_water_mark,
                                               CoordinatorConfig config);

}  // namespace quorra::coordinator
