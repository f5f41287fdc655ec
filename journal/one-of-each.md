# One way to start a process, one Asio, and one list of timeouts

## Starting a process

**The problem.** Three places started processes, and two searched `PATH`. The launcher and the supervisor each set up
`posix_spawn`, and etcd's member manager used `fork`. They had drifted apart: an etcd that could not be executed left
no word in its log.

**The choice.** `posix_spawn` cannot serve all three, because etcd must die with its manager and runs under a seccomp
filter, and both are set between the fork and the exec. So `start_process` does that part itself, and a pipe carries
back the reason for a failure. It searches `PATH` itself too, because `execvp` would hand a script without a `#!` line to
a shell, where the launcher refuses it and says what to do.

**A wrong guess.** The first version used `fork`, on the guess that a launcher is too small for that to matter. These are
the means of 200 starts of `/bin/true`, in milliseconds, on a busy machine:

| Memory in use, beyond the program's own | `posix_spawn`, in two trials | `fork` | `vfork` |
|---|---|---|---|
| none | 1.8, 0.5 | 2.8 | 2.0 |
| 64 MB | 2.0, 2.8 | 15.2 | 2.8 |
| 512 MB | 1.6, 2.0 | 48.8 | 2.8 |

So it uses `vfork`. The price is that the child may make only system calls, and that `scripts/shake` cannot wrap the call.
It stalls at the opening and closing of the pipe instead.

## Asio

The sockets used standalone Asio 1.22, while Beast's HTTP parser brought in Boost.Asio 1.18. Keeping only the standalone
one would have meant another parser, and Boost would still be needed for the distributions. Keeping only Boost's meant
changing includes and the type of the error codes, and needs one package fewer, so we did that, although it is the older
version.

The risk was a solver that uses Boost itself, in another version. Asio is all headers, and libquorra's version script
hides everything but the C calls, so neither can see the other's copy. `test_package.py` checks the exported symbols.

## Timeouts

Failover's timeouts stood in some fifteen files. `kSilence` had three meanings, and heartbeats were written as
`ticks_ % 4`. They are now in `src/study/timeouts.h`, where each order between them is a `static_assert` whose message says
why it matters. The header is in `study` and not in `protocol`, because the study file's defaults are among them. No value
changed, and the simulation's tally over 300 seeds stayed the same.

The assertions cover the defaults only: a study file can still set a `rank_timeout` that breaks an order. The etcd client's
own limits stay in `platform`, which may not use `study`.
