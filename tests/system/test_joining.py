"""Once `quorra server` has returned, the other hosts know of the new one."""

from pathlib import Path

from support.cluster import MakeCluster, private_network, wait_until
from support.preload import preload

SUPERVISOR_CALLS_NOBODY = r"""
#include <dlfcn.h>
#include <errno.h>
#include <string.h>

static int is_supervisor;

__attribute__((constructor)) static void look(int count, char** words) {
  is_supervisor = count > 2 && !strcmp(words[2], "supervisor");
}

int connect(int socket, const void* to, unsigned size) {
  if (is_supervisor) return errno = ETIMEDOUT, -1;
  return ((int (*)(int, const void*, unsigned))dlsym(RTLD_NEXT, "connect"))(socket, to, size);
}
"""


def test_down_stops_a_host_whose_supervisor_has_yet_to_call(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    net, invitation = private_network(), tmp_path / "invitation"
    first, second = make_cluster().up("--host", net + "1"), make_cluster()
    first.quorra("invite", invitation)
    second.environment |= preload(SUPERVISOR_CALLS_NOBODY, tmp_path / "mute.so")
    no_servers = "--ranks", 0, "--coordinators", 0, "--etcd", 0
    second.quorra(
        "server", "--invitation", invitation, "--host", net + "2", "--no-wait", *no_servers
    )

    first.down()

    wait_until(lambda: not second.processes(), "the new host to stop", 30)
