"""The library never waits for a lock that a signal or a fork has left held."""

import subprocess
from pathlib import Path

import pytest

from support.cluster import BUILD, ROOT, MakeCluster, wait_until
from support.given_values import ONE_RANK
from support.solver_processes import ending_of
from support.viewer import Viewer

# The solver's own allocator, which calls `in_malloc` each time.
HEAP = """
#include <pthread.h>
#include <quorra/quorra.h>
#include <signal.h>
#include <sys/wait.h>
#include <unistd.h>
void *__libc_malloc(size_t), __libc_free(void*);
static void in_malloc(void);
void* malloc(size_t size) { return in_malloc(), __libc_malloc(size); }
void free(void* block) { in_malloc(), __libc_free(block); }
static int64_t ids[] = {0, 1};
static quorra_run* run;
"""


def compiled(folder: Path, source: str) -> Path:
    (folder / "solver.c").write_text(HEAP + source)
    flags = [f"-I{ROOT}/include", f"-L{BUILD}/lib", "-lquorra", f"-Wl,-rpath,{BUILD}/lib"]
    subprocess.run(["cc", "-pthread", "solver.c", *flags, "-o", "solver"], cwd=folder, check=True)
    return folder / "solver"


@pytest.mark.parametrize("call", ["abandon", "detach"])
def test_a_signal_handler_gives_its_reason_without_the_heap(
    make_cluster: MakeCluster, call: str
) -> None:
    cluster = make_cluster({"cells": 2, **ONE_RANK}).up()
    source = """
        static __thread volatile int in_handler;
        static char call;
        static void in_malloc(void) { if (in_handler) _exit(2); }
        static void stop(int number) {
          in_handler = 1;
          call == 'a' ? quorra_abandon(run, "abandon ship") : quorra_detach(run);
          in_handler = 0;
        }
        int main(int count, char** words) {
          if (quorra_attach(NULL, NULL, ids, 2, &run)) return 1;
          call = words[1][0];
          signal(SIGTERM, stop);
          raise(SIGTERM);
          return call == 'd' || quorra_finish(run) == QUORRA_ABANDONED ? 7 : 3;
        }
    """
    assert ending_of(cluster, 0, [compiled(cluster.home, source), call], 60) == 7
    wait_until(lambda: not Viewer(cluster).json("/v1/attempts")["open"], "the attempt to end")
    assert call in Viewer(cluster).json("/v1/attempts")["ended"][0]["reason"]


def test_a_child_may_attach_at_any_point_of_another_threads_attach(
    make_cluster: MakeCluster,
) -> None:
    runs = {"count": 5000, "concurrency": 8}
    cluster = make_cluster({"cells": 2, **ONE_RANK, "runs": runs}).up()
    source = """
        static __thread int is_slow;
        static volatile int has_attached, is_hurried;
        static void in_malloc(void) { if (is_slow && !is_hurried) usleep(100); }
        static void* attach(void* unused) {
          is_slow = 1;
          has_attached = quorra_attach(NULL, NULL, ids, 2, &run) ? 1 : 7;
          return unused;
        }
        int main(void) {
          pthread_t thread;
          pthread_create(&thread, NULL, attach, NULL);
          quorra_options options = QUORRA_OPTIONS_INIT;
          for (options.run = 1; !has_attached && options.run < 200; ++options.run) {
            int status = -1;
            if (fork() == 0) alarm(40), _exit(quorra_attach(&options, NULL, ids, 2, &run));
            if (wait(&status), status) _exit(2);
          }
          is_hurried = 1;
          pthread_join(thread, NULL);
          return has_attached;
        }
    """
    assert ending_of(cluster, 0, [compiled(cluster.home, source)], 100) == 7
