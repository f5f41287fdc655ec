# A slow rank, when runs end quickly

**The problem.** [Handoffs](late-shards.md) were designed for a run a second. `slow-rank` ends about 40, and there they did more harm than
the wait that they replaced. The survivors spent on handoffs, and on new copies of the shards, what they needed for commits.

**The changes.**

| Commit | What was wrong | What happens now |
|---|---|---|
| `83ac3dc` | One late rank of six cost 48 files and 96 syncs for each run. At 35 runs a second that took a quarter of each survivor's processor | A keeper syncs all of an attempt's handoffs as one file |
| `efc89f0` | Runs piled up for as long as the rank was not shed, and waiting for a checkpoint excused it | Such a rank is shed in half the time. A checkpoint does not excuse one that is late with most of its copies |
| | Commits queued behind copies, and handoffs starved the loads | Copies have a lane of their own, and loads at least four threads |
| | A repair's moves undid the proposal, and runs that had been handed off lingered | Neither happens, and no more are handed off than the next epoch can take |
| `1110af7` | A late shard fetched a few handoffs at a time. Each round of asking takes about as long as an epoch, so with small ones it never gained | It asks for small handoffs in bulk |
| | The first runs of a backlog waited for all the rest to be folded | The oldest are acknowledged first, in a short epoch |
| `f3d24ea` | New copies took the disks and the network from the handoffs that stand in for them | While a commit is under way, a rank's new copies take turns. A holder's copy never waits, since commits count on it |
| | Short epochs should not burden a healthy study | They are kept short only for a while after an epoch with handoffs |

**Measured,** once each, with the default options on an idle Zen 3. No figures were kept for the changes one by one, and other commits came between
these, so we cannot say what each is worth.

| | 0.2.0 | Before, `fd192ed` | After, `00f9e37` | Bar |
|---|---|---|---|---|
| `ack_p99_s` | 17.4 | 22.5 | **4.0** | 3 |
| Runs a second while the rank is first slow | 24 | 12 | 40, which is all that were offered | |

In `tail`, at a run a second, the longest wait for a rank's fault fell from 3.1-3.6 s at `f2c2f9d` to 1.2-1.4 s.

**What is left.** The bar is still missed. Only the two phases in which a fault begins pass it, with 4.3 s for the slow rank and 3.2 s for the stopped one;
the others have 0.8 to 0.9 s. [The evidence](../docs/evidence/tail.md#when-runs-end-by-the-dozen-each-second) has each phase.
