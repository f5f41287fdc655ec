"""Values that were misplaced or damaged on their way do not enter the maps."""

import contextlib
from pathlib import Path

import numpy as np
import pytest

import quorra
from support.cluster import Cluster
from support.given_values import served_manifest
from support.preload import preload


def test_a_wall_that_is_numbered_differently_is_refused(tmp_path: Path) -> None:
    changes = {
        "cells": 16,
        "steps": 1,
        "places": {"wall": {"cells": 16}},
        "fields": {"depth": {}, "pressure": {"place": "wall"}},
    }
    ids = np.arange(16)
    with Cluster(tmp_path, changes).up() as study:
        for run in (0, 1):
            x = ids + 0.5
            wall = x[::-1].copy() if run == 1 else x
            with contextlib.suppress(quorra.QuorraError):
                with quorra.attach(ids, run=run, dir=study.dir, centres=x) as solver:
                    solver.attach_place("wall", ids, centres=wall)
                    solver.send("depth", 0, x)
                    solver.send("pressure", 0, wall)  # in every run, a face's pressure is its x
        assert 0 in served_manifest(study)
        highest = quorra.open(study.dir).pressure_max.values.ravel()
        np.testing.assert_array_equal(highest, ids + 0.5)


BAD_LINK = r"""
#include <dlfcn.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <unistd.h>

/* Flips a bit of the first 1234.5f that arrives. It does so once, by deleting the file $ARMED. */
ssize_t recvmsg(int fd, struct msghdr* message, int flags) {
  ssize_t (*real)(int, struct msghdr*, int) = dlsym(RTLD_NEXT, "recvmsg");
  const ssize_t count = real(fd, message, flags);
  const float wanted = 1234.5f;
  for (ssize_t left = count, i = 0; left > 0; left -= message->msg_iov[i++].iov_len) {
    const struct iovec part = message->msg_iov[i];
    char* found = memmem(part.iov_base, left < part.iov_len ? left : part.iov_len, &wanted, 4);
    if (found && unlink(getenv("ARMED")) == 0) found[3] ^= 8;
  }
  return count;
}
"""


@pytest.mark.parametrize(
    "tls",
    [
        False,
        True,
    ],
    ids=["plain", "control_tls"],
)
def test_a_bit_that_flips_on_the_network_does_not_reach_the_maps(make_cluster, tmp_path, tls):
    cluster = make_cluster({"steps": 1, "server": {"tls": tls}})
    shim = preload(BAD_LINK, tmp_path / "bad_link.so")
    cluster.environment |= shim | {"ARMED": str(tmp_path / "armed")}
    cluster.up()
    (tmp_path / "armed").touch()
    sent = np.arange(1000, dtype="f4")
    sent[77] = 1234.5

    with quorra.attach(np.arange(1000), dir=cluster.dir, run=0) as attempt:
        attempt.send("depth", 0, sent)

    maps = quorra.open(cluster.dir)
    assert maps.depth_lower.values[0, 0, 77] <= 1234.5
    np.testing.assert_array_equal(maps.depth_max.values.ravel(), sent)


NOISY_LINK = r"""
#include <dlfcn.h>
#include <stdlib.h>
#include <sys/socket.h>
#include <unistd.h>

/* Flips a bit in the middle of the first large read, whatever that holds. */
ssize_t recvmsg(int fd, struct msghdr* message, int flags) {
  ssize_t (*real)(int, struct msghdr*, int) = dlsym(RTLD_NEXT, "recvmsg");
  const ssize_t count = real(fd, message, flags);
  for (ssize_t left = count, i = 0; left > 0; left -= message->msg_iov[i++].iov_len) {
    const struct iovec part = message->msg_iov[i];
    if (left > 12000 && part.iov_len > 12000 && unlink(getenv("ARMED")) == 0)
      ((char*)part.iov_base)[6000] ^= 8;
  }
  return count;
}
"""


def test_values_that_were_damaged_on_the_network_are_sent_again(make_cluster, tmp_path):
    cells = 400_000
    cluster = make_cluster({"cells": cells, "steps": 1})
    shim = preload(NOISY_LINK, tmp_path / "noisy_link.so")
    cluster.environment |= shim | {"ARMED": str(armed := tmp_path / "armed")}
    cluster.up()
    sent = np.arange(cells, dtype="f4")

    with quorra.attach(np.arange(cells), dir=cluster.dir, run=0) as attempt:
        armed.touch()
        attempt.send("depth", 0, sent)

    assert not armed.exists(), "no bit was flipped"
    np.testing.assert_array_equal(quorra.open(cluster.dir).depth_max.values.ravel(), sent)
