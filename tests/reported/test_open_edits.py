"""Edits that do not yet reach all that they should."""

import numpy as np
import pytest
import xarray

from support.cluster import MakeCluster, private_network
from support.given_values import send_runs
from system.test_packages_in_place import install
from system.test_work_dirs import study_of


class Missed(Exception):
    """The bug itself, so that a failed step on the way to it is not taken for it."""


def is_open(reason: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(strict=True, raises=Missed, reason=reason)


SUMS_DATA = """
import flood
send(sum(float(one.read_text()) for one in pathlib.Path(flood.__file__).parent.glob("*.dat")))
"""
SUMS_PLUGINS = """
import flood, importlib, pkgutil
names = [one.name for one in pkgutil.iter_modules(flood.__path__, "flood.")]
send(sum(getattr(importlib.import_module(name), "K", 0) for name in names))
"""


@pytest.mark.parametrize(
    "lines, file, text",
    [(SUMS_DATA, "friction.dat", "22"), (SUMS_PLUGINS, "weir.py", "K = 22")],
    ids=["edited_data", "added_module"],
)
def test_a_change_of_a_package_does_not_mix_two_models(
    make_cluster: MakeCluster, lines: str, file: str, text: str
) -> None:
    cluster = study_of(make_cluster, lines, count=1)
    package = install(cluster, "variable")
    (package / "friction.dat").write_text("1")
    cluster.run()
    (package / file).write_text(text)
    cluster.revise({"runs": {"count": 2}})
    done = cluster.run(check=False)
    with xarray.open_dataset(cluster.dir / "maps.nc") as maps:
        if maps.depth_max.max() > 1:
            raise Missed("the maps hold both models")
    assert file in done.stderr


@is_open("nothing runs on that host to hear of the edit")
def test_a_host_that_is_off_keeps_no_maps_with_a_withdrawn_run(make_cluster: MakeCluster) -> None:
    network = private_network()
    here, there = ("--host", network + "1"), ("--host", network + "2")
    fields = {"depth": {"keep_values": True}}
    keys = {"cells": 2, "steps": 1, "fields": fields, "runs": {"count": 2}}
    first, second = make_cluster(keys).up(*here), make_cluster(keys)
    send_runs(first, np.array([[1.0, 1.0], [9.0, 9.0]]))
    first.quorra("invite", invitation := first.home / "invitation")
    no_nodes = "--ranks", 0, "--coordinators", 0, "--etcd", 0
    second.quorra("server", "--invitation", invitation, *there, *no_nodes)
    second.quorra("export")
    second.quorra("down", *there)
    assert (file := second.dir / "maps.nc").exists()
    first.revise({"weights": {"withdrawn": [1]}})
    first.up(*here)
    if file.exists() and xarray.load_dataset(file).depth_max.max() == 9:
        raise Missed("its maps.nc still has the run")
