/* One shard's epochs, as in docs/internals/protocol.md: proposing, folding, handing off, committing
 * and catching up, with checkpoints, moves, and old or empty disks. ledger.pml shows that a takeover
 * may drop entries that were only appended, but never published ones; this model takes that as
 * given. There are two replicas, and each rank has its own host.
 *
 *   NO LOSS       Every acknowledged run can be rebuilt from synced files; and unless a disk is
 *                 lost already, it still can without any one rank.
 *   EXACTLY ONCE  Every record, checkpoint and state holds its manifest's runs, once and in order.
 *   STRICT READS  An answer is exactly the epoch that was asked for.
 *   TRUE ANSWERS  With ANSWERS, a solver is told of an epoch apart from its publication. Unless a
 *                 rank is silent then, each of its runs is on two disks, even if a disk was lost.
 *   PROGRESS      Once faults stop, every run whose solver lives is acknowledged, although a rank
 *                 stays dead and nobody moves its shard. If both holders work, they catch up, the
 *                 primary can answer from memory, and the handoffs are deleted.
 *
 * Hedges have no clock here: any run may be handed to any rank at any moment, so both paths race
 * in every way. A shard may be placed on any ranks at any moment, however far behind they are.
 * One rank at a time may act on an old directive, while the leader keeps its old report.
 *
 * Left out: budgets, the room in staging, and a deposed leader that goes on making directives from
 * new reports. A primary here loads only published epochs. A real one may load an appended epoch,
 * and then forgets that state if a takeover drops it.
 *
 * WITHOUT_X drops a rule, and WITH_X adds one that looks harmless. test_models.py says under which
 * faults each breaks a promise. It leaves out the pairs of faults with MOVES, which have tens of
 * millions of states; search those with gcc -DHC4 and pan -w27. With CYCLES, gcc -DNP and pan -l
 * show that no execution goes on for ever, so that PROGRESS is always reached. */

#ifndef RANKS
#define RANKS 3 /* at most 4 */
#endif
#ifndef RUNS
#define RUNS 2 /* at most 3 */
#endif
#ifndef TAKEOVERS
#define TAKEOVERS 0
#endif
#ifndef MOVES
#define MOVES 0
#endif
#ifndef PAUSES
#define PAUSES 0 /* a rank goes on with an old directive, and later wakes */
#endif
#ifndef STOPS
#define STOPS 0 /* if 1, a rank may stop for ever */
#endif
#ifndef CRASHES
#define CRASHES 0 /* of one rank or of all: memory and unsynced writes are lost */
#endif
#ifndef DISK_LOSSES
#define DISK_LOSSES 0 /* one at a time */
#endif
#ifndef DEATHS
#define DEATHS 0 /* a sealed one can no longer send: its solver died, or did not keep it */
#endif
#ifndef LIES
#define LIES 0 /* a keeper restarts, and for a while does not see its handoffs */
#endif
#ifndef ANSWERS
#define ANSWERS 0
#endif
#define PROPOSALS (RUNS + TAKEOVERS + DEATHS) /* at most 6 */

/* Sets of ranks, of runs and of proposals are bit masks. */
#define NONE 7
#define ONLY(n) (1 << (n))
#define HAS(set, n) (((set) >> (n)) & 1)
#define WITHIN(part, whole) (((part) & ~(whole)) == 0)
#define SEVERAL(set) (((set) & ((set) - 1)) != 0)
#define LOWEST(set) lowest[(set) & 127]
#define HIGHEST(set) highest[(set) & 127]
#define UNION(of, among) \
  (of[0] * HAS(among, 0) | of[1] * HAS(among, 1) | of[2] * HAS(among, 2) | of[3] * HAS(among, 3))
#define HAVING(of, n) \
  (HAS(of[0], n) | HAS(of[1], n) << 1 | HAS(of[2], n) << 2 | HAS(of[3], n) << 3)
#define EVERYONE (ONLY(RANKS) - 1)
hidden byte lowest[128], highest[128], each, other, found;

/* Proposals form a tree, numbered as they are made, and 0 is the empty study. `line` is a proposal
 * with its ancestors. `truth` spells out its manifest, with one digit for each run. */
byte line[PROPOSALS + 1], runs_in[PROPOSALS + 1], truth[PROPOSALS + 1], proposals;
#define PARENT(p) HIGHEST(line[p] & ~ONLY(p))
#define BATCH(p) (runs_in[p] & ~runs_in[PARENT(p)])

/* The ledger knows nothing of handoffs. entry[0] is what is published, and entry[tail] appended. */
typedef Entry { byte head, primary, backup, fenced };
Entry entry[3];
byte tail;
#define PUBLISHED entry[0].head
#define HEAD entry[tail].head
#define HOLDERS (ONLY(entry[tail].primary) | ONLY(entry[tail].backup))

byte tip;        /* the open proposal, or else HEAD */
byte replicated; /* as in the directive. It never falls, because an old directive may be in flight */
byte answered;   /* the last epoch whose solvers have been told */
byte alive = ONLY(RUNS) - 1; /* the runs that their solvers can send */

/* Each rank's disk. `holds` is what its checkpoint and the unbroken log after that amount to. */
byte checkpoint[4], records[4], holds[4], handoffs[4], unsynced_handoffs[4];
/* Its memory: a state, the one before its last fold, and a record not yet synced. */
#define NO_UNDO 255
byte label[4], state[4], undo[4], fresh[4];
/* The leader's last report from it. Reports arrive at once, except from a rank in trouble. */
byte told_holds[4], told_handoffs[4];

/* What a restarted keeper has not seen, and the epoch at which it registered again. */
byte unseen[4], registered_at[4], lies;

byte paused = NONE, stopped = NONE, lost = NONE;
byte lost_at = NONE; /* the epoch at which the rank with the lost disk registered again */
#define WORKING (EVERYONE & ~ONLY(stopped) & ~(lost_at == NONE -> ONLY(lost) : 0))

/* The paused rank's directive, and the ranks whose reports predate the last Place. */
byte old_tip, old_published, old_primary, old_holders, uninformed;
bool old_settled;

bool calm; /* faults have ended, and only what is sure to happen still happens */
byte takeovers, moves, pauses, crashes, disk_losses, deaths;

#define REBUILDABLE(p, holding, keeping, among) \
  WITHIN(runs_in[p], runs_in[HIGHEST(line[p] & (1 | UNION(holding, among)))] | UNION(keeping, among))

/* ---- The leader ---- */

#ifdef WITHOUT_INFORMED_REPORTS
#define TRUSTED HOLDERS
#else
#define TRUSTED (HOLDERS & ~uninformed)
#endif
#if defined(WITHOUT_COUNTING_ONLY_HOLDERS)
#define CODED(p) (HAVING(told_holds, p) & ~uninformed)
#elif defined(WITHOUT_PROPOSAL_IDS) /* a record of the failed proposal for the same epoch counts */
#define RIVAL(p) (p > 1 && PARENT((p - 1)) == PARENT(p) -> p - 1 : p)
#define CODED(p) ((HAVING(told_holds, p) | HAVING(told_holds, RIVAL(p))) & TRUSTED)
#else
#define CODED(p) (HAVING(told_holds, p) & TRUSTED)
#endif

/* A run is safe when two ranks have it, as codes or as values. */
#if defined(WITHOUT_TWO_COPIES)
#define SAFE(one) ((CODED(tip) | HAVING(told_handoffs, one)) != 0)
#elif defined(WITHOUT_DISTINCT_RANKS)
#define SAFE(one) (SEVERAL(CODED(tip) | HAVING(told_handoffs, one) << 4))
#elif defined(WITHOUT_HANDOFFS)
#define SAFE(one) SEVERAL(CODED(tip))
#else
#define SAFE(one) SEVERAL(CODED(tip) | HAVING(told_handoffs, one))
#endif
#define UNSAFE (BATCH(tip) & ~(SAFE(0) | SAFE(1) << 1 | SAFE(2) << 2))

/* Every holder has the codes up to this epoch. */
#ifdef WITHOUT_WAITING_FOR_THE_BACKUP
#define ON_ALL_HOLDERS(p) HAS(told_holds[entry[tail].primary], p)
#else
#define ON_ALL_HOLDERS(p) ((HAVING(told_holds, p) & TRUSTED) == HOLDERS)
#endif

/* A rank that is not a holder may delete its copy. */
#define UNMOVED(i) \
  (i > tail || (entry[i].primary == entry[0].primary && entry[i].backup == entry[0].backup))
#define SETTLED (UNMOVED(1) && UNMOVED(2) && ON_ALL_HOLDERS(PUBLISHED))

inline copy_entry(to, from) {
  entry[to].head = entry[from].head; entry[to].fenced = entry[from].fenced;
  entry[to].primary = entry[from].primary; entry[to].backup = entry[from].backup
}
inline drop_entry() {
  entry[tail].head = 0; entry[tail].fenced = 0; entry[tail].primary = 0; entry[tail].backup = 0;
  tail--
}
inline append() { tail++; copy_entry(tail, tail - 1) }

inline unload(who) { label[who] = NONE; state[who] = 0; undo[who] = NO_UNDO }
inline unload_former_primaries() {
  for (each : 0 .. RANKS - 1) {
    if :: each != entry[tail].primary && each != paused -> unload(each) :: else fi
  }
  skip
}

inline fold_runs(into, runs) {
  for (each : 0 .. RUNS - 1) { if :: HAS(runs, each) -> into = into * 4 + each + 1 :: else fi }
  skip
}

/* The leader never hears that the paused rank has deleted something. */
inline report(who) {
  holds[who] = line[checkpoint[who]];
  for (other : 1 .. proposals) {
    if
    :: HAS(records[who], other) && HAS(holds[who], PARENT(other)) &&
       HAS(line[other], checkpoint[who]) -> holds[who] = holds[who] | ONLY(other)
    :: else
    fi
  }
  if
  :: !HAS(WORKING, who)
  :: else ->
     told_holds[who] = holds[who] | (who == paused -> told_holds[who] : 0);
     told_handoffs[who] =
       handoffs[who] | unsynced_handoffs[who] | (who == paused -> told_handoffs[who] : 0)
  fi
}

#define WAITING (alive & ~runs_in[HEAD] & ~entry[tail].fenced)
#define MAY_PROPOSE(runs) (tip == HEAD && HEAD == PUBLISHED && (runs) != 0 && WITHIN(runs, WAITING))
inline propose(runs) {
  assert(proposals < PROPOSALS);
  proposals++; tip = proposals;
  line[tip] = line[HEAD] | ONLY(tip); runs_in[tip] = runs_in[HEAD] | (runs); truth[tip] = truth[HEAD];
  fold_runs(truth[tip], runs)
}

#if defined(WITH_EVERY_HOLDER_VOTING)
#define MAY_PUBLISH WITHIN(HOLDERS, WORKING)
#elif defined(WITH_COUNTING_AGAIN_TO_PUBLISH)
#define COPIES(one) (WORKING & (CODED(HEAD) | HAVING(told_handoffs, one)))
#define STILL_SAFE(one) (!HAS(BATCH(HEAD), one) || SEVERAL(COPIES(one)))
#define MAY_PUBLISH (HEAD == PUBLISHED || (STILL_SAFE(0) && STILL_SAFE(1) && STILL_SAFE(2)))
#else
#define MAY_PUBLISH (HEAD == PUBLISHED || REBUILDABLE(HEAD, told_holds, told_handoffs, WORKING))
#endif

#ifdef WITHOUT_RELEASING_ONLY_THE_PUBLISHED
#define RELEASABLE line[HEAD]
#else
#define RELEASABLE line[PUBLISHED]
#endif
#define NEXT_REPLICATED LOWEST(RELEASABLE & ~line[replicated])

/* A silent rank is taken to have what it last reported, and a silent holder to have everything. */
#define CLAIMED(one) (HAVING(told_holds, PUBLISHED) | HAVING(told_handoffs, one))
#if defined(WITHOUT_AWAITING_A_LOST_COPY)
#define KNOWN_SHORT(one) false
#elif defined(WITH_AWAITING_THE_SILENT)
#define KNOWN_SHORT(one) !SEVERAL(WORKING & CLAIMED(one))
#else
#define KNOWN_SHORT(one) !SEVERAL(CLAIMED(one) | HOLDERS & ~WORKING)
#endif
#define ANY_RUN(is) \
  (HAS(BATCH(PUBLISHED), 0) && is(0) || HAS(BATCH(PUBLISHED), 1) && is(1) || \
   HAS(BATCH(PUBLISHED), 2) && is(2))
#define ON_ONE_DISK(one) !SEVERAL(HAVING(holds, PUBLISHED) | HAVING(handoffs, one))

proctype leader() {
end:
  do
  :: d_step { MAY_PROPOSE(WAITING) -> found = WAITING; propose(found) }
  :: d_step { !calm && MAY_PROPOSE(ONLY(LOWEST(WAITING))) -> found = ONLY(LOWEST(WAITING)); propose(found) }
  :: d_step { /* commits */
       tip != HEAD && tail < 2 && UNSAFE == 0 && (BATCH(tip) & entry[tail].fenced) == 0 &&
       REBUILDABLE(tip, told_holds, told_handoffs, WORKING) ->
       append(); HEAD = tip
     }
#ifndef WITHOUT_GIVING_UP
  :: d_step { tip != HEAD && !WITHIN(BATCH(tip), alive) -> tip = HEAD }
#endif
  :: d_step { /* publishes, and so acknowledges */
       tail > 0 && MAY_PUBLISH ->
       copy_entry(0, 1); copy_entry(1, tail); drop_entry()
     }
  :: d_step {
       ANSWERS && answered != PUBLISHED && !ANY_RUN(KNOWN_SHORT) ->
       answered = PUBLISHED;
       assert(WORKING != EVERYONE || paused != NONE || !ANY_RUN(ON_ONE_DISK)) /* TRUE ANSWERS */
     }
  :: d_step {
       NEXT_REPLICATED != NONE && ON_ALL_HOLDERS(NEXT_REPLICATED) -> replicated = NEXT_REPLICATED
     }
  od
}

/* ---- A rank ---- */

#define UP HAS(WORKING, r)
#define MY_TIP (r == paused -> old_tip : tip)
#define MY_PUBLISHED (r == paused -> old_published : PUBLISHED)
#define IS_PRIMARY (r == (r == paused -> old_primary : entry[tail].primary))
#define IS_HOLDER HAS((r == paused -> old_holders : HOLDERS), r)
#define LOADED (label[r] != NONE)
#define LABEL (LOADED -> label[r] : 0)

/* The next epoch to fold, whether it is only proposed or was acknowledged long ago. */
#if defined(WITHOUT_FOLDING_IN_ORDER)
#define NEXT HIGHEST(line[MY_TIP] & ~line[LABEL])
#elif defined(WITHOUT_ASKING_THE_STATE) /* it asks its log instead */
#define NEXT LOWEST(line[MY_TIP] & ~holds[r])
#else
#define NEXT LOWEST(line[MY_TIP] & ~line[LABEL])
#endif
#if defined(WITHOUT_UNDOING)
#define MAY_GO_ON (fresh[r] == 0)
#elif defined(WITHOUT_ASKING_THE_STATE)
#define MAY_GO_ON HAS(line[MY_PUBLISHED], LABEL)
#else
#define MAY_GO_ON (fresh[r] == 0 && HAS(line[MY_PUBLISHED], LABEL))
#endif
/* A solver is sure to send only until it is acknowledged. Until calm, anything may be staged. */
#define AT_HAND(p) \
  (!calm || WITHIN(BATCH(p), alive & ~runs_in[PUBLISHED] | UNION(handoffs, WORKING) * HAS(line[HEAD], p)))

#ifdef WITHOUT_LOADING_ONLY_THE_PUBLISHED
#define LOADABLE HIGHEST(line[MY_TIP] & holds[r])
#else
#define LOADABLE HIGHEST(line[MY_PUBLISHED] & holds[r])
#endif

#define OFFERED (UNION(records, WORKING) | ONLY(fresh[0]) | ONLY(fresh[1]) | ONLY(fresh[2]) | ONLY(fresh[3]))
#define FETCHABLE (line[MY_TIP] & OFFERED & ~holds[r] & ~records[r] & ~ONLY(fresh[r]))
#define CHECKPOINTS (ONLY(checkpoint[0] * HAS(WORKING, 0)) | ONLY(checkpoint[1] * HAS(WORKING, 1)) | \
                     ONLY(checkpoint[2] * HAS(WORKING, 2)) | ONLY(checkpoint[3] * HAS(WORKING, 3)))
#define NEWEST_CHECKPOINT HIGHEST(CHECKPOINTS & line[MY_TIP])

#ifdef WITHOUT_CHECKPOINTING_ONLY_THE_PUBLISHED
#define CHECKPOINTABLE HIGHEST(line[LABEL] & line[MY_TIP])
#else
#define CHECKPOINTABLE HIGHEST(line[LABEL] & line[MY_PUBLISHED])
#endif
#ifdef WITHOUT_DROPPING_ONLY_WHEN_SETTLED
#define MAY_DROP true
#else
#define MAY_DROP (r == paused -> old_settled : SETTLED)
#endif

#define RELEASED (runs_in[replicated] | entry[0].fenced)
#if defined(WITHOUT_WAITING_FOR_REPLICATED)
#define SPENT (RELEASED | runs_in[MY_PUBLISHED])
#elif defined(WITH_DELETING_THE_UNKNOWN) /* as staging does with runs that its ledger lacks */
#define SPENT (RELEASED | ~runs_in[MY_TIP])
#else
#define SPENT RELEASED
#endif
#define MAY_TAKE(one) (UP && HAS(alive & ~RELEASED & ~handoffs[r] & ~unsynced_handoffs[r], one))
#define HEDGED(one) (MAY_TAKE(one) && (calm -> tip != HEAD && HAS(UNSAFE, one) : HAS(runs_in[tip], one)))
inline take_handoff(one) {
#ifdef WITHOUT_SYNCING_HANDOFFS
  unsynced_handoffs[r] = unsynced_handoffs[r] | ONLY(one);
#else
  handoffs[r] = handoffs[r] | ONLY(one);
#endif
  report(r)
}

#if defined(WITHOUT_KEEPING_INHERITED_FILES)
#define MAY_RELEASE true
#elif defined(WITHOUT_REGISTERING_TO_RELEASE)
#define MAY_RELEASE ON_ALL_HOLDERS(PUBLISHED)
#else
#define MAY_RELEASE \
  (registered_at[r] != NONE && HAS(line[PUBLISHED], registered_at[r]) && ON_ALL_HOLDERS(registered_at[r]))
#endif

inline take_checkpoint(p) { checkpoint[r] = p; records[r] = records[r] & ~line[checkpoint[r]]; report(r) }

proctype rank(byte r) {
end:
  do
  :: d_step { /* folds one epoch, by one path for proposals and for catching up */
       UP && IS_PRIMARY && LOADED && MAY_GO_ON && NEXT != NONE && !HAS(holds[r], NEXT) && AT_HAND(NEXT) ->
       label[r] = NEXT; undo[r] = state[r]; fresh[r] = label[r];
       found = BATCH(label[r]); fold_runs(state[r], found);
#ifdef WITHOUT_SYNCING_RECORDS
       told_holds[r] = told_holds[r] | ONLY(fresh[r]);
#endif
       assert(state[r] == truth[label[r]]) /* EXACTLY ONCE */
     }
  :: d_step { /* syncs its record, which a backup may have fetched already */
       fresh[r] != 0 -> records[r] = records[r] | ONLY(fresh[r]); fresh[r] = 0; report(r)
     }
#ifndef WITHOUT_UNDOING
  :: d_step { /* undoes a fold that neither the ledger nor the directive names */
       UP && LOADED && !HAS(line[MY_TIP], label[r]) ->
       assert(undo[r] != NO_UNDO); /* one level of undo is always enough */
       state[r] = undo[r]; undo[r] = NO_UNDO; label[r] = PARENT(label[r])
     }
#endif
  :: d_step { /* loads, or replays records that others made */
       UP && IS_PRIMARY && (!LOADED || (LOADABLE != label[r] && HAS(line[LOADABLE], label[r]))) ->
       label[r] = LOADABLE; state[r] = truth[label[r]]; undo[r] = NO_UNDO
     }
  :: d_step { /* fetches a record */
       UP && IS_HOLDER && FETCHABLE != 0 -> records[r] = records[r] | ONLY(LOWEST(FETCHABLE)); report(r)
     }
  :: d_step { /* fetches a checkpoint, and truncates its log */
       UP && IS_HOLDER && NEWEST_CHECKPOINT > checkpoint[r] ->
       found = NEWEST_CHECKPOINT; take_checkpoint(found)
     }
  :: d_step { /* checkpoints the last published epoch in memory, which may be the state before the last */
       !calm && UP && LOADED && CHECKPOINTABLE > checkpoint[r] ->
       found = CHECKPOINTABLE;
#ifdef WITHOUT_CHECKPOINTING_THROUGH_UNDO
       assert(state[r] == truth[found]);
#else
       assert((found == label[r] -> state[r] : undo[r]) == truth[found]); /* EXACTLY ONCE */
#endif
       take_checkpoint(found)
     }
  :: d_step { HEDGED(0) -> take_handoff(0) }
  :: d_step { HEDGED(1) -> take_handoff(1) }
  :: d_step { HEDGED(2) -> take_handoff(2) }
  :: d_step { UP && (handoffs[r] & SPENT) != 0 -> handoffs[r] = handoffs[r] & ~SPENT; report(r) }
  :: d_step { /* drops a copy that it no longer holds */
       UP && !IS_HOLDER && MAY_DROP && checkpoint[r] + records[r] > 0 ->
       checkpoint[r] = 0; records[r] = 0; report(r)
     }
  :: d_step { unseen[r] != 0 && registered_at[r] == NONE -> registered_at[r] = HEAD; report(r) }
  :: d_step { /* looks again */
       unseen[r] != 0 -> handoffs[r] = handoffs[r] | unseen[r]; unseen[r] = 0; registered_at[r] = 0; report(r)
     }
  :: d_step { /* releases the files that it started with */
       unseen[r] != 0 && MAY_RELEASE -> unseen[r] = 0; registered_at[r] = 0
     }
  :: d_step { /* wakes */
       r == paused ->
       paused = NONE; uninformed = uninformed & ~WORKING;
       old_tip = 0; old_published = 0; old_primary = 0; old_holders = 0; old_settled = false;
       unload_former_primaries(); report(r)
     }
  :: d_step { /* registers again, on its old or empty disk */
       r == lost && lost_at == NONE -> lost_at = HEAD; uninformed = uninformed & ~ONLY(r); report(r)
     }
  od
}

/* ---- Faults, and moves, which the leader may make for any reason ---- */

#define SILENT (EVERYONE & ~WORKING | EVERYONE & ONLY(paused))
inline crash(who) { unload(who); fresh[who] = 0; unsynced_handoffs[who] = 0 }
inline place(role) { moves++; append(); role = r; uninformed = SILENT; unload_former_primaries() }
inline lose_disk() { disk_losses++; lost = r; crash(r); handoffs[r] = 0 }
#define MAY_MOVE (!calm && moves < MOVES && tail < 2)
#define MAY_LOSE_DISK (!calm && disk_losses < DISK_LOSSES && lost == NONE && r != paused && UP)

proctype trouble(byte r) {
end:
  do
  :: d_step {
       !calm && pauses < PAUSES && paused == NONE && UP ->
       pauses++; old_settled = SETTLED; paused = r;
       old_tip = tip; old_published = PUBLISHED; old_primary = entry[tail].primary; old_holders = HOLDERS
     }
  :: atomic { /* stops, perhaps before its last report has left */
       !calm && STOPS && stopped == NONE && r != paused && r != lost ->
       stopped = r; crash(r);
       if :: skip :: told_holds[r] = 1; told_handoffs[r] = 0 fi
     }
  :: d_step { !calm && crashes < CRASHES && UP && LOADED -> crashes++; crash(r) }
  :: d_step { /* the leader keeps the last process's report */
       !calm && lies < LIES && UP && handoffs[r] != 0 && unseen[r] == 0 ->
       lies++; crash(r); unseen[r] = handoffs[r]; handoffs[r] = 0; registered_at[r] = NONE
     }
  :: d_step { MAY_LOSE_DISK -> lose_disk(); checkpoint[r] = 0; records[r] = 0; report(r) }
  :: d_step { /* an old disk lacks the handoffs and the newest record */
       MAY_LOSE_DISK -> lose_disk(); records[r] = records[r] & ~ONLY(HIGHEST(records[r])); report(r)
     }
  :: d_step { MAY_MOVE && !HAS(HOLDERS, r) -> place(entry[tail].primary) }
  :: d_step { MAY_MOVE && !HAS(HOLDERS, r) -> place(entry[tail].backup) }
  :: d_step { /* a backup is promoted */
       MAY_MOVE && r == entry[tail].backup ->
       found = entry[tail].primary; place(entry[tail].primary); entry[tail].backup = found
     }
  od
}

/* A disk counts as lost until every holder has the epoch at which its rank registered again. */
#ifdef WITH_HEALING_BY_COUNTING_HANDOFFS
#define WITHOUT(r) REBUILDABLE(HEAD, holds, handoffs, EVERYONE & ~ONLY(r))
#define HEALED (WITHOUT(0) && WITHOUT(1) && WITHOUT(2) && WITHOUT(3))
#else
#define HEALED (HAS(line[PUBLISHED], lost_at) && ON_ALL_HOLDERS(lost_at))
#endif

proctype world() {
end:
  do
  :: atomic {
       !calm && takeovers < TAKEOVERS ->
       takeovers++;
       do :: tail > 0 -> drop_entry() :: break od;
       d_step {
         tip = HEAD; uninformed = SILENT; unload_former_primaries();
         lost_at = (lost_at == NONE -> NONE : HEAD);
         for (each : 0 .. RANKS - 1) {
           if :: !HAS(WORKING, each) -> told_holds[each] = 1; told_handoffs[each] = 0 :: else fi
         };
         skip
       }
     }
  :: d_step { /* all power is cut */
       !calm && crashes < CRASHES ->
       crashes++; for (found : 0 .. RANKS - 1) { crash(found) }; skip
     }
  :: d_step { !calm && deaths < DEATHS && HAS(alive & ~runs_in[PUBLISHED], 0) -> deaths++; alive = alive & ~1 }
  :: d_step { !calm && deaths < DEATHS && HAS(alive & ~runs_in[PUBLISHED], 1) -> deaths++; alive = alive & ~2 }
  :: d_step { /* fences a run that has died */
       !calm && tail < 2 && (ONLY(RUNS) - 1) & ~alive & ~runs_in[HEAD] & ~entry[tail].fenced ->
       append(); entry[tail].fenced = (ONLY(RUNS) - 1) & ~alive & ~runs_in[HEAD]
     }
  :: d_step { !calm && lost_at != NONE && HEALED -> lost = NONE; lost_at = NONE }
  :: d_step { !calm -> calm = true }
  od
}

/* ---- The promises ---- */

hidden byte on_disk[4];
inline check_no_loss() {
  for (each : 0 .. 3) { on_disk[each] = handoffs[each] | unseen[each] }
  assert(REBUILDABLE(PUBLISHED, holds, on_disk, EVERYONE));
  for (each : 0 .. RANKS - 1) {
    assert(lost != NONE || REBUILDABLE(PUBLISHED, holds, on_disk, EVERYONE & ~ONLY(each)))
  }
}

/* A question may name any published epoch. Files answer by their labels, which folding checked. */
inline check_reads() {
  for (each : 0 .. RANKS - 1) {
    for (other : 0 .. proposals) {
      if
      :: HAS(line[PUBLISHED], other) && label[each] != NONE ->
#if defined(WITHOUT_REFUSING_WHEN_LATE)
         assert(label[each] > other || state[each] == truth[other]);
#elif defined(WITHOUT_READING_THROUGH_UNDO)
         assert(label[each] == 0 || PARENT(label[each]) != other || state[each] == truth[other]);
#endif
         assert(label[each] != other || state[each] == truth[other]); /* STRICT READS */
         assert(undo[each] == NO_UNDO || PARENT(label[each]) != other || undo[each] == truth[other])
      :: else
      fi
    }
  }
}

inline check_progress() {
  if
  :: REBUILDABLE(HEAD, holds, handoffs, WORKING) ->
     assert(WITHIN(alive, runs_in[PUBLISHED]));
     assert(!ANSWERS || answered == PUBLISHED || (disk_losses > 0 && stopped != NONE));
     if
     :: WITHIN(HOLDERS, WORKING) ->
        assert(label[entry[0].primary] == PUBLISHED && WITHIN(HOLDERS, HAVING(holds, PUBLISHED)));
        assert((UNION(handoffs, WORKING) & (runs_in[PUBLISHED] | entry[0].fenced)) == 0)
     :: else
     fi
  :: else -> assert(stopped != NONE && lost != NONE) /* only two faults at once may stop it */
  fi
}

proctype promises() {
end:
  do
  :: d_step { !calm -> check_no_loss(); check_reads(); skip }
  :: atomic { timeout -> check_progress() }
  od
}

init {
  d_step {
    lowest[0] = NONE; highest[0] = NONE;
    for (each : 1 .. 127) {
      lowest[each] = (each % 2 == 1 -> 0 : lowest[each / 2] + 1);
      highest[each] = (each == 1 -> 0 : highest[each / 2] + 1)
    }
    line[0] = 1; entry[0].backup = 1;
    for (each : 0 .. RANKS - 1) { unload(each); report(each) }
    label[0] = 0
  }
  atomic {
    run leader(); run world();
#ifndef CYCLES
    run promises();
#endif
    for (each : 0 .. RANKS - 1) { run rank(each); run trouble(each) }
  }
}
