# Lockgate with its stated error

**The question: at full volume, with `error = 2`, do the guard rails hold while whole machines fail?**

One machine holds two ranks' share. Its trials left these open:

- `paced --error 2` [fell behind](paced-profile.md#beside-040-on-an-idle-machine) on one shared disk. Does a rank with a disk and two cores of its own keep the pace?
- Host faults cost about a second on loopback, with small shards. What do they cost when each lost primary has gigabytes to load and replay, and copies cross a real network?
- Is the plan's memory enough on a machine that has no more, with checkpoints in its page cache?

## Rehearsals

The smallest cluster that shows these takes eight ranks' share: `bench/machines/sixth.toml`. Its machines have about 20 GB of disk, so there are 16 ranks of half the size,
each on 2 cores and 8 GB. The whole study would have 96 of them, each with the same load.
