"""Results reach the project on a file system that lacks the usual calls."""

import subprocess
from pathlib import Path

from support.cluster import MakeCluster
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
