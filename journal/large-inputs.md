# A large input is a true copy too

## The problem

Beyond 64 MiB, an attempt's inputs were hard links to one shared copy, [the stand-in](work-directories.md#large-files). Beyond 16 GiB they were symbolic links to the originals. Programs can tell both from a file.
`gunzip` passes over a file that has other links, so [a run counted with six of its nine inputs](bugs/gunzip-passes-over-large-inputs.md).

## The options

These were weighed by argument.

| Option | Verdict |
|---|---|
| Keep the links, and refuse a run that treats them differently | `find -links 1` and `find -type f` only call `lstat`, which leaves no trace. |
| Keep the links, and put our own `gzip`, `xz` and `find` on the `PATH` | The list of such programs has no end, and a script can ask for the number of links itself. |
| Give the first runs true copies, and share a file that those only read | A later run may take another branch of its script. A look at the links leaves the file untouched, too. |
| A fresh copy for each attempt | Right, but 4,000 runs of a 2 GB terrain write 8 TB. |
| **A true copy for each attempt, handed on if it is untouched** | Chosen. There are about as many copies as runs at once. |

At first, only the large copies were handed on, through a folder of spares. Now [the whole tree is](handed-on-trees.md).
A copy with one link can be judged by its `ctime`, which the stand-in could not, and no program can put that time back. So a copy is handed on only if its inode, size, mode, links and both times are as the launcher left them.
Nothing is handed on from an attempt that did not count, whose processes may live on a lost node, nor on tmpfs, where a write through `mmap` changes no time.
Where the file system has reflinks a copy takes no room, and elsewhere a sparse file keeps its holes.

## What it costs

Six hundred runs at once of a 2 GB terrain take 1.2 TB, where the stand-in took 2 GB. Only the user knows whether the runs merely read that file. So if the copies would take more than half of the free space, the study stops before its first run, and asks for `{home}/PATH` in `links`.

Large files that only lie beside a named one may be any other work of the user's. They take at most 1 GiB for all the attempts together, or an eighth of the free space if that is less, and the rest are dead ends until a run tries them.

What went: the watch on stand-ins in the launcher and in each job's watcher, and the repetition of every attempt in flight when one of them wrote a large input.
