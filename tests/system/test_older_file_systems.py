"""Results reach the project on a file system that lacks the usual calls, or a kernel that does."""

import subprocess
import sys
from pathlib import Path

from support.cluster import TIMEOUT_S, MakeCluster
from support.open_bugs import is_open
from system.test_work_dirs import study_of

# As older BeeGFS, it refuses RENAME_NOREPLACE, and a hard link into another folder.
BEEGFS = r"""
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
static size_t folder_of(const char *path) {
  return strrchr(path, '/') ? strrchr(path, '/') - path : 0;
}
int link(const char *from, const char *to) {
  if (folder_of(from) == folder_of(to) && !strncmp(from, to, folder_of(to)))
    return linkat(AT_FDCWD, from, AT_FDCWD, to, 0);
  return errno = EPERM, -1;
}
int renameat2(int here, const char *from, int there, const char *to, unsigned flags) {
  return flags ? (errno = EINVAL, -1) : renameat(here, from, there, to);
}
"""
TWO_JOBS = """
with open(f"case/peak-{run}", "a") as file:
    file.write(os.environ["QUORRA_ATTEMPT"])
if os.environ["QUORRA_ATTEMPT"] == "1":
    pathlib.Path(os.environ["QUORRA_RESTART_DIR"], "checkpoint").touch()
    sys.exit(75)
send(run)
"""


def test_results_are_carried_and_collected_without_links_between_folders(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    library = tmp_path / "beegfs.so"
    compile_it = ["cc", "-shared", "-fPIC", "-o", str(library), "-xc", "-"]
    subprocess.run(compile_it, input=BEEGFS, text=True, check=True)
    cluster = study_of(make_cluster, TWO_JOBS, continue_codes=[75])
    cluster.environment["LD_PRELOAD"] = str(library)
    cluster.run()
    assert [(cluster.home / f"case/peak-{run}").read_text() for run in (0, 1)] == ["12"] * 2
    assert not list(cluster.home.glob("case/.quorra-results-*"))


# Runs a command as on Linux before 4.11, by a filter that makes statx fail with ENOSYS.
WITHOUT_STATX = """
import ctypes, errno, os, platform, struct, sys
STATX = {"x86_64": 332, "aarch64": 291}[platform.machine()]
LOAD, JUMP_IF_EQUAL, RETURN, FAIL, ALLOW = 0x20, 0x15, 0x06, 0x50000, 0x7FFF0000
SET_NO_NEW_PRIVS, SET_SECCOMP, FILTER = 38, 22, 2
rules = [(LOAD, 0, 0, 0), (JUMP_IF_EQUAL, 0, 1, STATX)]
rules += [(RETURN, 0, 0, FAIL | errno.ENOSYS), (RETURN, 0, 0, ALLOW)]
program = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *rule) for rule in rules))
libc, header = ctypes.CDLL(None), struct.pack("HP", len(rules), ctypes.addressof(program))
assert libc.prctl(SET_NO_NEW_PRIVS, 1, 0, 0, 0) == libc.prctl(SET_SECCOMP, FILTER, header) == 0
os.execvp(sys.argv[1], sys.argv[1:])
"""


@is_open("glibc's stand-in for statx refuses AT_STATX_FORCE_SYNC")
def test_a_study_runs_on_a_kernel_without_statx_or_says_that_it_cannot(
    make_cluster: MakeCluster,
) -> None:
    cluster = study_of(make_cluster, "send(run)")
    command = [sys.executable, "-c", WITHOUT_STATX, *cluster.command("run", cluster.study_file)]
    done = subprocess.run(
        command, env=cluster.environment, capture_output=True, text=True, timeout=TIMEOUT_S
    )
    assert done.returncode == 0 or "4.11" in done.stderr, done.stderr
