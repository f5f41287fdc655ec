# A process that could not start said nothing

**How it showed.** Under `ulimit -v` of 8 GB, etcd died again and again, and the study said only that it was waiting for etcd.

**Causes.** etcd maps its whole quota, and a tenth more, when it opens its database. The quota was always 8 GiB.
And only a node that caught an exception put its problem in the roster. Nothing was said of etcd's own process, of a node that a signal
ended or that died before its `main`, or of a remote shell that failed.

**Fix.** The quota now follows from the limit. Go is allowed 1 GiB, and half of the rest is rounded down to a power of two, since etcd rounds its mapping up
and has two while it takes in a snapshot. An idle etcd 3.4.23 with one malloc arena and a quota of 15 MB peaked at 774 MiB of address space. Under 600 MB, Go itself could not start.
Quorra's own nodes keep malloc's arenas to an eighth of the limit, since each thread would otherwise reserve 64 MiB.

Whoever restarts a process now reports for it. After two failed starts of a node, or three of etcd, the roster gets how it ended and the
first complaint in its log. A start has failed if the process lived under 3 s, never announced itself, or was still reading its disk. The words are kept
the same while the ending is, because a waiting command takes each new reason for progress, and would never give up. A complaint about memory is followed by the limits that are set.

**Test.** `tests/system/test_failed_starts.py`.
