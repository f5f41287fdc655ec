"""An export that fails says why, and leaves the earlier one whole."""

import errno
import os
from pathlib import Path

from support.cluster import MakeCluster
from support.preload import FailingCalls
from support.studies import play


def test_a_spent_quota_is_named_and_changes_no_file(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    cluster = make_cluster({"mesh": {"shape": [50, 20]}}).up()
    folder, faults = tmp_path / "exports", FailingCalls(tmp_path)
    folder.mkdir()
    exports: dict[str, list[str | Path]] = {  # by a file that each writes
        "a.nc": [folder / "a.nc"],
        "b.nc": [folder / "b.nc", "--gis"],
        "c.tif": [folder / "c.tif"],
        "d.h5": [folder / "d.xmf"],
        "d.xmf": [folder / "d.xmf"],
    }

    def files() -> dict[str, bytes]:
        return {file.name: file.read_bytes() for file in folder.iterdir()}

    for arguments in exports.values():
        cluster.quorra("export", *arguments)
    before = files()
    assert before.keys() == exports.keys()
    play(cluster, [0])
    cluster.environment |= faults.environment
    outcomes = {}
    for name, arguments in exports.items():
        with faults.during("write", errno.EDQUOT, "export", name):
            complaint = cluster.quorra("export", *arguments, check=False).stderr
        outcomes[name] = os.strerror(errno.EDQUOT) in complaint, files() == before
    assert outcomes == dict.fromkeys(exports, (True, True))
