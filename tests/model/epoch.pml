/* One shard's epochs, as in docs/internals/protocol.md: proposing, preparing, appending and
 * publishing, with checkpoints, truncation, moves, and old or empty disks.
 *
 * The promises: an epoch is acknowledged only while all its holders can rebuild it from synced
 * files; an acknowledged epoch is never lost; and an answer is the state that the ledger names.
 *
 * ledger.pml shows that a takeover can replace appended entries but never published ones. This
 * model takes that as given. Defining WITHOUT_X drops rule X. */

#define RANKS 3
#ifndef EPOCHS
#define EPOCHS 2
#endif
#ifndef PROPOSALS
#define PROPOSALS 3
#endif
#ifndef MOVES
#define MOVES 1
#endif

#define ONLY(n) (1 << (n))
#define HAS(set, n) (((set) >> (n)) & 1)

/* Proposals are numbered from 1, and each number also names the state that it leads to. */
byte epoch_of[PROPOSALS + 1], proposals, proposal;

/* The leader's ledger. */
byte named[EPOCHS + 1], appended, published;
byte primary = 0, backup = 1, published_primary = 0, published_backup = 1;
byte prepared; /* the ranks that have reported the present proposal */

/* Each rank's files: a checkpoint, and a set of records. */
byte checkpoint[RANKS], synced[RANKS];

/* One disk may be lost, and with it whatever was acknowledged for it alone. */
#define NONE 255
byte lost = NONE, moves;

hidden byte epoch, state, each, believed, sound;

#ifdef WITHOUT_PROPOSAL_IDS
#define COUNTS(p, e) (epoch_of[p] == e)
#else
#define COUNTS(p, e) (named[e] == p)
#endif

/* Sets `believed` if the rank thinks that it can rebuild `target`, and `sound` if it is right. */
inline rebuild(rank, target) {
  epoch = epoch_of[checkpoint[rank]];
  believed = epoch <= target && COUNTS(checkpoint[rank], epoch);
  sound = named[epoch] == checkpoint[rank];
  do
  :: believed && epoch < target ->
     epoch++;
     state = 0;
     for (each : 1 .. PROPOSALS) {
       if :: HAS(synced[rank], each) && COUNTS(each, epoch) -> state = each :: else fi
     }
     believed = state != 0;
     sound = sound && state == named[epoch]
  :: else -> break
  od;
  sound = sound && believed
}

inline forget_proposal() { proposal = 0; prepared = 0 }

active proctype leader() {
end:
  do
  :: d_step {
       proposals < PROPOSALS && appended == published && appended < EPOCHS ->
       proposals++; proposal = proposals; epoch_of[proposal] = appended + 1; prepared = 0
     }
  :: d_step {
#ifdef WITHOUT_WAITING_FOR_BACKUPS
       HAS(prepared, primary) ->
#else
       HAS(prepared, primary) && HAS(prepared, backup) ->
#endif
       appended++; named[appended] = proposal; forget_proposal()
     }
  :: d_step { /* publishes */
       appended > published || primary != published_primary || backup != published_backup ->
       if
       :: appended > published ->
          rebuild(primary, appended); assert(sound || lost == primary);
          rebuild(backup, appended); assert(sound || lost == backup)
       :: else
       fi;
       published = appended; published_primary = primary; published_backup = backup
     }
  :: d_step { /* a takeover loses what was not published */
       named[appended] = (appended > published -> 0 : named[appended]);
       appended = published;
       primary = published_primary; backup = published_backup;
       forget_proposal()
     }
  od
}

/* A rank takes a holder's place, once it has synced the last epoch. */
inline replace(place) {
  rebuild(r, appended);
#ifdef WITHOUT_CATCHING_UP
  believed = true;
#endif
  if :: believed -> place = r; moves++; forget_proposal() :: else fi
}

#define HOLDS(r) (primary == r || backup == r)
#define HELD(r) (published_primary == r || published_backup == r)

active [RANKS] proctype rank() {
  byte r = _pid - 1;
end:
  do
  :: d_step { /* prepares; a record that is not synced is as good as lost */
       proposal != 0 && HOLDS(r) ->
#ifndef WITHOUT_SYNCING
       synced[r] = synced[r] | ONLY(proposal);
#endif
       rebuild(r, appended);
       prepared = prepared | (believed << r)
     }
  :: d_step { /* checkpoints, and truncates the log behind the checkpoint */
#ifdef WITHOUT_CHECKPOINTING_ONLY_THE_PUBLISHED
#define BEHIND appended
#else
#define BEHIND published
#endif
       rebuild(r, BEHIND);
       if
       :: believed ->
          assert(sound); /* which is also what the rank would answer */
          checkpoint[r] = named[BEHIND];
          for (each : 1 .. PROPOSALS) {
            if :: epoch_of[each] <= BEHIND -> synced[r] = synced[r] & ~ONLY(each) :: else fi
          }
       :: else
       fi;
       skip
     }
  :: d_step { /* fetches a holder's files */
       state = (r == primary -> backup : primary);
       synced[r] = synced[r] | synced[state];
       if
       :: epoch_of[checkpoint[state]] > epoch_of[checkpoint[r]] -> checkpoint[r] = checkpoint[state]
       :: else
       fi
     }
  :: d_step { moves < MOVES && !HOLDS(r) -> replace(primary); skip }
  :: d_step { moves < MOVES && !HOLDS(r) -> replace(backup); skip }
  :: d_step { /* drops a copy that it no longer holds */
#ifdef WITHOUT_DELETING_ONLY_BEHIND_THE_PUBLISHED
       !HOLDS(r) ->
#else
       !HOLDS(r) && !HELD(r) ->
#endif
       checkpoint[r] = 0; synced[r] = 0
     }
  :: atomic { /* an old disk lacks the newest records, and an empty one the checkpoint too */
       lost == NONE ->
       lost = r;
       if
       :: checkpoint[r] = 0; synced[r] = 0
       :: synced[r] = synced[r] & (ONLY(proposals) - 1)
       fi
     }
  :: d_step { /* an acknowledged epoch is never lost */
       HELD(r) && lost != r -> rebuild(r, published); assert(sound)
     }
  od
}
