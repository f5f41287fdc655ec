"""An edit of a Python package that is used in place is a change of the model."""

import pytest
import xarray

from support.cluster import MakeCluster
from system.test_packages_in_place import install
from system.test_work_dirs import study_of


class Missed(Exception):
    """The bug itself, so that a failed step on the way to it is not taken for it."""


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
