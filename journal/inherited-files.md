# The files that a rank starts with

**The problem.** A model's test of 0.6.0 made the file system give wrong answers for a while: a size of 0, an older size, a listing that lacked a file, or `EDQUOT` from `open`. No byte was changed.
Ranks deleted or wrote over sound logs, handoffs, archives and ledgers, on every copy at once. [The page of the bug](bugs/one-look-destroys-a-sound-file.md) has the seven cases.
A file of an older size ends neatly after a record, so no check of its contents can tell.

**The rule.** Nothing that an earlier process wrote is removed or written to until the leader says that the study can do without whatever it may hide. [The protocol](../docs/internals/protocol.md#the-files-that-a-rank-starts-with) has the details.

| Option | Outcome |
|---|---|
| Set aside a file that is empty or cut short | Not enough, for the reason above. |
| Put off the removals, inside `Volume::discard` | A prototype did this, and mended three cases of the seven. A shard has forgotten the file by then, and a removal that is under way would race with reading it again. |
| Restart the rank whenever a file turns out larger | Not built. It is the least code, but a size that is wrong now and then would keep a rank restarting. Only the ledger file is treated so, as it was before. |
| **Ask the gate wherever a file is given up, and set aside whatever grows or appears** | Chosen. Shards and keepers already read such files again every second. |

**A full disk.** A rank that is behind may need the room of its needless files to catch up, and the gate waits for it to catch up. So a rank that is short of disk settles for the leader's word that every shard can be rebuilt.
If its disk is also lying, it may then delete a hidden *second* copy, and never the last. `InheritedFiles.AFullDiskDoesNotWaitForThemForEver` hangs without that.

**The ledger on a full disk.** A start used to go on in the old file if there was no room for a new one. It now takes the spare file first, unless the old one ends in filler, which shows where it really ends.
A refused promise no longer removes what was set aside. Refused entries still do, since the leader that sent them has all that was published.

**What remains.** With no room at all and no spare file, a start still appends to the old ledger file, at the end that it sees. It would otherwise be unable to vote. If every voter's size is wrong as well, the entries beyond are lost.
The high-water mark then stops the study, so no answer is wrong.

**What it costs.** Files that a start finds needless go a moment later, or after the repair if one is under way. Until the rank has caught up, its ledger is on the disk twice, and is read once a second.
A rank lists its folder every 10 s for as long as it runs. Each checkpoint makes one more empty file, which reserves its name. The directive has one more member.

**The Spin model** has keepers that do not see their handoffs (`LIES`). It breaks without the gate, and if a keeper releases before its `Register`. It leaves out the rule for full disks.

**The simulation** now has disks that lie (`quorra-sim --lies`), about sizes, listings and `open`, for all calls or for three in ten.
