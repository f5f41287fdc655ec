# The tree and the words

**The problem.** The code was tidy line by line, and hard to enter. `src` had 28 folders side by side, with 135 arrows of
"includes" between them, and its layers existed only in a table. One idea could have several folders: the solver's library was
`solver` and `client`. The names were a private language. "Roster" meant three things, and nobody could guess vouched, reign,
vigil, errand, tenure or ballast.

**The tree.** There are now 11 folders, and they are the boxes of the [architecture](../docs/internals/architecture.md). Each has a
namespace, and a README that says what it owns and what it may use. `scripts/check-layers` reads that very sentence, so the
description cannot drift from the rule. It also keeps the operating system out of the simulated code through any chain of headers.

The old folders already included each other in one direction only, so nearly all of the change was moving files. Three declarations had
to move for each new folder to use only those before it: `Contacts`, `EtcdMember`, and the spare file descriptors.

**The namespaces.** Almost everything had been in `namespace quorra`, and the lint searched for classes of the same name. That search
had missed a clash. `Address` was both an alias for a string and a struct, in the one namespace, and the code compiled only because the two
were never included together. The struct is now `HostPort`, and the search is gone.

A name from another folder now says where it lives, as in `study::Layout`. Some of those uses were found and qualified with libclang.
There are two exceptions. `platform`'s namespace is inline, and the ids have no prefix, because qualifying `Buffer`, `Loop` and `RunId`
everywhere would be noise. The first had a price: clang-format 14 garbles the closing comment of an inline namespace, so it no longer
maintains those comments at all.

**The words.** Each word was given one meaning, and the literature's word was taken where there is one. The glossary
listed the changes, which are now [below](#former-names). Names that users or files depend on were left, so the ledger file is still called
`marks` on disk, and the high-water mark is still in `witness/`. Five proposals were not taken.

| Proposal | Why not |
|---|---|
| Raft's "committed", for published | "Commit" already means adding runs to the manifest, and would have had two meanings. |
| `ClusterSpec`, for the roster | Roster is plain English, once it has only one meaning. |
| `MarkerList`, for `Lineup` | The name was taken. It became `MarkerEditor`. |
| "Lease token", for mandate | Token is taken, by attempts, and so is fence. It became leadership. |
| Fewer names for the seven conditions of a rank | They were left for the rule that will replace them. |

**The check.** Nothing was meant to behave differently, and the seeded simulation can show that closely, because any change to the
protocol changes what a seed does. The times of the events in 10 seeds were identical before and after, and so was the tally of 300 seeds.
The planted bugs quote lines of the source, so they had to be planted again under the new names. All 10 are still caught.

The simulation could not show everything. One renamed member was also a key in the roster's files, so studies begun
before the rename no longer started. `92d7e4e` put the key back, with a test.

The changes are the commits from `276dcc2` to `9bfee18`.

**What it cost.** `scripts/bench throughput` ran in turn on release 0.1.0 (`ace7833`) and on `b9dcf3a`, three times each, on an
idle machine with 32 cores. `b9dcf3a` has the new tree, and also the mends of copies, strangers, descriptors and timers.
Each figure is the median, with the range. This is the unpaced study, not the real pace.

| | 0.1.0 | `b9dcf3a` |
|---|---|---|
| Million values a server CPU-second | 139 (137-142) | 140 (137-141) |
| Million values a client CPU-second | 339 (296-348) | 314 (306-317) |
| The slowest 1% of acknowledgments, in seconds | 2.7 (2.6-2.7) | 2.9 (2.8-3.3) |

The server costs what it did. Acknowledgments were a little slower in all three trials, though an earlier series of 0.1.0
alone ranged from 2.3 to 3.0 s. We have not looked for a cause.

## Former names

The journal is history, so its older entries keep the words of their day.

| Then | Now | Then | Now |
|---|---|---|---|
| ballast | test payload | notice board | replicated map |
| blank | empty (a rank's disk), wiped (an etcd member) | offer | `OpenStream` (a sender's), join ticket (etcd's) |
| bulk | payload | pardon | reset of failures |
| bundle | segment | patience | timeout |
| courier | `AsyncTransport` | pinned attempt | unbuffered attempt |
| decided | appended | presence | node status |
| decisive set | safe quorum | probe | speed test (a rank's), `StatisticPlan` (the estimator's) |
| duty | node spec | reign, spell | term |
| electorate | voter set | roll call | confirmation round |
| enlist | register | roster (the leader's, etcd's) | `RankSessions`, `EtcdPeers` |
| errand | `LeaderRequest` | scout | `LeaderFinder` |
| feed | `RankStream` | seat | member slot |
| gateway | `EtcdClient`, `RouteContext` | site, siting, staffing | host config, host options, assignment |
| inquiry | query | strike | failed attempt |
| keeper (of etcd) | member manager | strip | `SeriesVector` |
| lineup | `MarkerEditor` | tenure | server mode |
| mandate | leadership | terms (a solver's) | `AttachConfig` |
| marked, marks | persisted, ledger file | vigil | `Waiter` |
| vouched | caught up | visitor | inbound channel |
| witness (a file) | high-water mark | witness (the estimator's) | observed value |
