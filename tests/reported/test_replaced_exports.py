"""An export spares other exports, and shows only its own maps."""

import numpy as np
import pytest

import quorra
from reported import kept_rig
from reported.kept_rig import GRID, KEPT, play, values_of
from reported.trigger import TRIGGER

make_cluster = kept_rig.make_cluster


def test_an_export_of_one_field_spares_the_finished_studys_maps(make_cluster):
    import netCDF4

    cluster = make_cluster({"fields": {"depth": {}, "speed": {}}, "runs": {"count": 3}}).up()
    play(cluster, range(3))
    cluster.quorra("export")  # as `quorra run` does at its end
    cluster.down()
    file = [] if TRIGGER else [cluster.home / "speed.nc"]
    cluster.quorra("export", *file, "--field", "speed", check=not TRIGGER)  # it may refuse
    with netCDF4.Dataset(cluster.dir / "maps.nc") as maps:
        assert "depth" in list(maps.variables), "maps.nc has lost depth"


def test_a_renamed_xdmf_export_never_shows_later_maps(make_cluster):
    import meshio

    cluster = make_cluster({"mesh": GRID}).up()
    file, kept = cluster.home / "flood.xmf", cluster.home / "monday.xmf"
    play(cluster, [0])
    cluster.quorra("export", file if TRIGGER else kept)
    if TRIGGER:
        file.rename(kept)
        file.with_suffix(".h5").rename(kept.with_suffix(".h5"))
    play(cluster, range(1, 10))
    cluster.quorra("export", file)
    if TRIGGER:  # a file that cannot be read misleads nobody
        with pytest.raises(KeyError, match="maps_.* doesn't exist"):
            meshio.read(kept)
        return
    shown = meshio.read(kept).cell_data["depth_max"][0]
    wrong = (shown != values_of(cluster, 0)).sum()
    assert wrong == 0, f"{wrong} maxima in the export of one run are those of later runs"


@pytest.mark.parametrize("name", ["upper.tif", "upper.nc"])
def test_a_gis_is_not_shown_no_data_for_a_level_without_a_bound(make_cluster, name):
    from osgeo import gdal

    study = {
        "mesh": GRID,
        "fields": KEPT,
        "return_periods": [100],
        "weights": {"table": "rates.csv", "columns": ["rate"]},
        "runs": {"count": 3},
    }
    cluster = make_cluster(study, files={"rates.csv": "rate\n0.02\n0.005\n0.1\n"}).up()
    play(cluster, range(2 if TRIGGER else 3))
    with quorra.open(cluster.dir) as maps:
        assert (maps.depth_level_upper.values > 1).all()
    file, gis = cluster.home / name, ["--gis"] * name.endswith(".nc")
    cluster.quorra("export", file, *gis, "--map=depth_rp100_level_upper")
    pixels = gdal.Open(f"NETCDF:{file}:depth_rp100_level_upper" if gis else str(file)).ReadAsArray()
    assert (pixels > 1).all(), f"{np.isnan(pixels).sum()} of {pixels.size} pixels are 'no data'"
