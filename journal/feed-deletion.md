# What `--delete` may remove

**The problem.** It must remove only what this run's solver wrote, and has finished. It removed [a terrain](bugs/feed-by-hand-deletes-the-terrain.md), and
[files that another machine was writing](bugs/feed-deletes-what-another-machine-is-writing.md).

## Whether a file is finished

No look at one machine can tell. So a wrong guess must show before the run counts.

| Option | Why not, or why |
|---|---|
| Delete only once the run counts | The whole run's output is then on the disk, which the option is there to prevent. |
| Keep each deleted file open | That keeps its space too, and 120 steps of 1,000 pieces need more descriptors than a process has. |
| **Rename it, empty it, and look at it again at the end** | Chosen. A writer's descriptor follows the file, so a late write makes it grow. |

Only the last was built. It has not been tried on NFS. It costs an empty `.quorra-sent-*` for each file until the feed ends, and those stay if it is killed with SIGKILL.
A file that a local process is reading waits, and one with a second hard link is not emptied. A reader on another machine finds it cut short.

## Whether a file is output

With a command, or under the launcher, the feed knows when the run began. By hand it does not, and the files' times say little once they have been copied.
Guesses from the files' names and from pauses between their times [still deleted inputs](bugs/feed-by-hand-deletes-an-initial-state.md). So it deletes only the files that the user names with `--outputs`.
