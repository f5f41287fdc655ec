// The periods and timeouts on which failover depends, and the order that they must keep. They
// decide how soon a failure is noticed, and never whether a map is right. They are in this folder
// because the study file can replace two of them, and every role may use it.
#pragma once

#include <algorithm>

#include "platform/env/loop.h"

namespace quorra::study {

// Heartbeats: how often a process speaks when it has nothing to say.

constexpr Duration kLeaderTick = 100ms;
constexpr Duration kCalmLeaderTick = 250ms;
constexpr Duration kLeaderHeartbeat = 800ms;  // to solvers and ranks
constexpr Duration kDirectivePeriod = 500ms;  // the leader repeats its directive to each rank
constexpr Duration kRankTick = 250ms;
constexpr Duration kReportPeriod = 500ms;  // a rank to the leader
constexpr Duration kRankHeartbeat = 1s;    // a rank to senders, readers and other ranks
constexpr Duration kSolverHeartbeat = 1s;  // a solver to the leader
// Where many runs are under way, one that is far from its end *rests*: it and the leader leave out
// their heartbeats for up to this long (journal/by-the-second.md).
constexpr Duration kLongestRest = 6s;

static_assert(kLeaderHeartbeat % kLeaderTick == 0s && kReportPeriod % kRankTick == 0s &&
                  kRankHeartbeat % kRankTick == 0s,
              "Heartbeats are counted in ticks, so any other period would be rounded down.");

// The leader's lease in etcd. It ends the term of a leader that cannot reach etcd, and is long
// enough to outlast an election within etcd. A leader that falls silent is voted out sooner.

constexpr Duration kLeaseLifetime = 4s;
constexpr Duration kLeaseRenewalPeriod = 1s;
// While nobody is looking for the leader, a standby renews its own only when less than this is
// left.
constexpr Duration kStandbyLeaseMargin = 2500ms;
// How often a coordinator reads who leads: while all is well, and while that is in question.
constexpr Duration kCalmPollPeriod = 2s;
constexpr Duration kUrgentPollPeriod = 250ms;
// A coordinator that etcd has not answered for this long no longer says who leads.
constexpr Duration kEtcdSilence = kCalmPollPeriod + kLeaseLifetime;
// A leader whose tick is this late was itself paused, and blames nobody for the silence.
constexpr Duration kLeaderPausedAfter = 1s;
// A leader that reaches etcd but few ranks for this long resigns, and then abstains for a while.
constexpr Duration kIsolationTimeout = 5s;
constexpr Duration kAbstention = 6s;
// So does one whose entries reach no quorum for this long, although a quorum is alive. The time
// doubles with each resignation that does not help.
constexpr Duration kNoQuorumTimeout = 8s;

static_assert(4 * kLeaseRenewalPeriod <= kLeaseLifetime,
              "A leader must keep its lease although three renewals in a row fail.");
static_assert(2 * kLeaseRenewalPeriod < kStandbyLeaseMargin,
              "A standby that is elected must keep its lease although one renewal fails.");
static_assert(kCalmPollPeriod < kEtcdSilence,
              "A coordinator must not think etcd silent merely because it has not asked.");
static_assert(kLeaseLifetime + kCalmPollPeriod < kNoQuorumTimeout,
              "A leader must not make way on the word of a standby that has died.");
static_assert(2 * kCalmLeaderTick < kLeaderPausedAfter,
              "If every tick looked like a pause, no rank would ever be found silent.");
static_assert(kLeaseLifetime + kUrgentPollPeriod < kAbstention,
              "A standby must see the post vacant before the leader that resigned stands again, "
              "even if etcd missed the resignation and the lease has to run out.");

// How solvers and ranks find the leader.

constexpr Duration kLeaderLinkTick = 250ms;
// After this long without the leader they ask the other coordinators who leads, at every tick.
constexpr Duration kLeaderSearchAfter = 1250ms;
// After this long a rank votes against the leader, and a standby that has most votes takes over.
constexpr Duration kVoteAfter = 2s;
// After this long they hang up, and dial the next coordinator, unless the link is waiting in line.
constexpr Duration kLeaderSilence = 2500ms;
constexpr Duration kLongestLeaderRedialPause = 200ms;
// Solvers are so many that their calls could keep a coordinator from ever hearing its ranks. So
// once their trouble has outlasted an ordinary failover they pause for longer, up to these times:
// on an attempt's own link or between two requests for routes, and within one request.
constexpr Duration kLongestSolverPause = 2s;
constexpr Duration kLongestRequestPause = 8s;
constexpr Duration pause_in_trouble(Duration so_far, Duration longest) {
  return std::clamp<Duration>((so_far - 3s) / 3, 0s, longest);
}
// A crowd of so many attempts that has lost its leader spreads its calls over this time.
constexpr Duration spread_of_crowd(uint32_t attempts) {
  return std::min<Duration>(attempts * 200us, kLongestSolverPause);
}

static_assert(kLeaderSearchAfter % kLeaderLinkTick == 0s && kVoteAfter % kLeaderLinkTick == 0s,
              "The waits are counted in ticks.");
static_assert(2 * kLeaderHeartbeat < kVoteAfter - kLeaderLinkTick,
              "One late heartbeat must not cost the leader its post.");
static_assert(kLeaderHeartbeat < kLeaderSearchAfter - kLeaderLinkTick,
              "A healthy leader must speak before anyone searches, for a search is a complaint.");
static_assert(
    kLeaderSearchAfter < kLeaderSilence,
    "The search must begin first, so that a new leader is followed as soon as it exists.");
static_assert(3 * kLeaderHeartbeat < kLeaderSilence,
              "Two late heartbeats must not make everyone hang up on the leader at once.");

// Complaints: a solver that searches tells the standbys that it cannot hear the leader. If that
// goes on for long enough, a standby takes over although the leader still has its lease.

constexpr Duration kComplaintsToDepose = 1500ms;
constexpr Duration kLoneComplaintsToDepose = 5s;
constexpr Duration kComplaintsForgotten = 1s;

static_assert(2 * kLeaderLinkTick < kComplaintsForgotten,
              "A solver complains once a tick, and one late complaint must not restart the count.");
static_assert(kComplaintsForgotten < kComplaintsToDepose,
              "Two stray complaints must not be enough to depose a leader.");
static_assert(kComplaintsToDepose < kLoneComplaintsToDepose,
              "A solver that complains alone may well be at fault itself, so it must wait longer.");
static_assert(kLeaderSilence + kLongestLeaderRedialPause < kLeaderSearchAfter + kComplaintsToDepose,
              "Solvers must have tried a new connection before their complaints depose a leader.");

// Overload: a leader that is this far behind with its callers says so in etcd, this often.
// Complaints then begin afresh, and votes wait until it has not said so for kBusyExcuse.

constexpr Duration kBusyAfter = 500ms;
constexpr Duration kBusyNotePeriod = 500ms;
constexpr Duration kBusyExcuse = 1500ms;
// Solvers that keep coming back put off the fencing of the others for this long at most.
constexpr Duration kStragglersAwaited = 2min;

static_assert(2 * kBusyNotePeriod + kUrgentPollPeriod < std::min(kBusyExcuse, kComplaintsToDepose),
              "One late note must not cost a busy leader its post.");
static_assert(kBusyExcuse + kUrgentPollPeriod < kVoteAfter,
              "A leader that is killed while busy must be replaced as soon as any other.");

// How the leader judges a rank.

// The default of server.rank_timeout: a rank that is silent for this long loses its shards.
constexpr Duration kDefaultRankTimeout = 3s;
// A shorter one is raised to this, since a healthy rank can seem silent for nearly as long.
constexpr Duration kLeastRankTimeout = 2s;
// A rank that has reported within this time is taken to be alive.
constexpr Duration kRecentReport = 3 * kReportPeriod;
// A rank whose connection has closed is awaited for this long. One that was killed is often back by
// then, with its files.
constexpr Duration kRankRestartGrace = 1s;
// A rank that has been late for most of this time loses its shards, although it answers.
constexpr Duration kLatenessWindow = 5s;

// The longest that a new leader awaits a rank's first word. At least half of the rank's time is
// taken to have passed in the election, or under earlier leaders.
constexpr Duration first_word_within(Duration rank_timeout) {
  return std::max(rank_timeout, kDefaultRankTimeout) / 2;
}
// But it waits on for as long as other ranks keep arriving, with no longer gap than this. The time
// that they have taken `so_far` shows how short of processors they are.
constexpr Duration gap_in_arrivals(Duration rank_timeout, Duration so_far) {
  const Duration longest = std::min(rank_timeout, kDefaultRankTimeout);
  return std::clamp(so_far, longest / 3, longest);
}
// After the last arrival, it waits this long for a rank that keeps saying that it is starting.
constexpr Duration kStartAwaited = 30s;
// A host that falls silent loses its primaries as any rank does, but stays among the holders of its
// shards for this long, if the study can go on meanwhile.
constexpr Duration kHostAwaited = 30s;

static_assert(kRecentReport < kLatenessWindow / 2,
              "The last report of a rank that is cut off must not be enough to shed another.");
static_assert(
    kLeaderPausedAfter + kReportPeriod < kLeastRankTimeout,
    "A pause of the leader that is too short to be noticed must not cost a rank its shards.");
static_assert(
    kRankRestartGrace < kLeastRankTimeout,
    "A closed connection is better evidence than silence, so it must be acted on sooner.");
static_assert(kLeaderSearchAfter < first_word_within(kLeastRankTimeout),
              "A rank that heard the old leader to the last must have begun to search before the "
              "new one gives it up.");
static_assert(kLeaderSilence + kLongestLeaderRedialPause < kIsolationTimeout,
              "Ranks must have time to redial a leader before it takes itself to be cut off.");

// The shortest hedge: how long a finished run waits for one rank, before its values are handed off.
constexpr Duration kLeastHedge = 1s;

static_assert(kLeastHedge < kLeastRankTimeout,
              "Runs must stop waiting for a silent rank well before it is given up.");

// How senders, readers and other ranks judge a rank.

// After this long a sender asks for new routes, and the others turn to another copy.
constexpr Duration kRankSilence = 3s;
// After this long a sender hangs up, and dials the same rank again.
constexpr Duration kRankRedialAfter = 6s;
constexpr Duration kLongestRankRedialPause = 1s;

static_assert(2 * kRankHeartbeat < kRankSilence, "One late heartbeat must not count as silence.");
static_assert(std::max(kRankSilence, kDefaultRankTimeout) < kRankRedialAfter,
              "A sender should learn that a dead rank's shards have moved before it redials.");

// How the leader judges a solver.

// An attempt that is silent for this long is out of touch, and another may take up its run.
constexpr Duration kSolverSilence = 3s;
// The default of runs.silence_timeout: an attempt that is silent for this long is fenced.
constexpr Duration kDefaultSilenceTimeout = 30s;
// A launcher calls at least every 5 s. One that has not for this long may have died with its jobs.
constexpr Duration kLauncherSilence = 10s;
// After an outage a solver has this long to find the leader, however little of its time was left.
// So has a rank, within first_word_within.
constexpr Duration kTimeToReconnect = 5s;

static_assert(2 * kSolverHeartbeat < kSolverSilence,
              "One late heartbeat must not cost a solver its run.");
static_assert(
    kLeaderSilence + kLeaderLinkTick + kLongestSolverPause < kTimeToReconnect,
    "A solver may lose this long on a coordinator that has gone, before it tries the next.");
static_assert(std::max(kSolverSilence, kTimeToReconnect) < kDefaultSilenceTimeout,
              "Fencing throws a solver's work away, so it must be the last resort.");

// Readers' deadlines, from the innermost outwards.

// The leader must confirm within this time that it still leads, or it refuses the request.
constexpr Duration kConfirmationTimeout = 4s;
// How long a standby waits for the leader to begin its answer: to a status, and to anything else.
constexpr Duration kRelayedStatusTimeout = 5s;
constexpr Duration kRelayTimeout = 30s;
// How long the gatherer tries for a shard, from its first failure.
constexpr Duration kGatherTimeout = 8s;
// A rank that speaks, but has answered nothing for this long, may have a hung disk. The gatherer
// then asks another holder as well.
constexpr Duration kGatherElsewhereAfter = 5s;
// A rank without shards may have lost them to a hung disk, so its heartbeats are not enough: the
// gatherer waits this long for its answer.
constexpr Duration kGatherHungAfter = 20s;
// If no other holder can answer, it waits this long; or twice as long as the rank has been seen to
// need, so that a read which is only slow succeeds when it is asked again.
constexpr Duration kGatherPatience = 2min;
// How long a command waits for one answer, before it checks that the leader is alive.
constexpr std::chrono::seconds kAnswerTimeout = 15s;

static_assert(kDefaultRankTimeout < kConfirmationTimeout,
              "A request should outlast the wait for a dead rank.");
static_assert(kConfirmationTimeout < kRelayedStatusTimeout,
              "A standby should pass on the leader's own refusal, which says more than a timeout.");
static_assert(kRankSilence + kDefaultRankTimeout < kGatherTimeout,
              "The gatherer must outlast a second silent copy, and the moving of its shards.");
static_assert(kConfirmationTimeout + kRankSilence + kGatherTimeout <= kAnswerTimeout &&
                  kAnswerTimeout < kRelayTimeout,
              "Each caller must wait longer than the one that it calls, or it never learns why.");
static_assert(kRankSilence < kGatherElsewhereAfter && kGatherElsewhereAfter < kGatherHungAfter,
              "A rank that still speaks deserves more time than one that does not.");

// Trouble that only clients of the API notice changes the leader once it has lasted this long. It
// shows only when a request fails, so it is taken to go on through gaps that are much longer.
constexpr Duration kGrievanceToDepose = 5s;
constexpr Duration kGrievanceForgotten = 15s;

static_assert(kRecentReport < kGrievanceToDepose && kGrievanceToDepose < kGatherTimeout,
              "A rank that dies must not cost the leader its post, but one failed map should.");

// A solver that has waited this long for the study says so on its standard error.
constexpr Duration kMentionOutageAfter = 15s;

static_assert(kLeaseLifetime + kTimeToReconnect + kDefaultRankTimeout < kMentionOutageAfter,
              "An ordinary failover should leave nothing in the solvers' logs.");

}  // namespace quorra::study
