"""A file that contradicts the study or its own earlier steps is refused, and a sound one is not."""

import os
import re
from pathlib import Path
from typing import Any

import h5py
import meshio
import numpy as np
import pytest

from quorra import BadInput
from quorra.feed.quantities import are_unlike
from system.solvers.file_writer import CENTRES, CORNERS, QUADS
from system.test_feed_formats import (  # noqa: F401
    BOTH,
    HOURLY,
    TRUE,
    assert_reads,
    fits_only,
    in_empty_folder,
    read,
    write_mesh,
    write_netcdf,
)
from system.test_feed_meshes import MINUTELY, in_groups, is_counted_on, listed, write_hdf5

BACKWARDS = np.arange(20)[::-1]


def write_selafin(
    name: str,
    frames: dict[int, Any],
    nodes: Any = np.arange(20),
    *,
    real: str = ">f4",
    hour: int = 0,
    moved: float = 0,
    hidden: int = 0,
) -> None:
    """`frames` has the depths by their times. `hidden` variables are TELEMAC's clandestine ones."""

    def whole(*numbers: Any) -> bytes:
        return np.array(numbers, f"{real[0]}i4").tobytes()

    records = [b" " * 80, whole(1, hidden), b"H               M".ljust(32), *[b" " * 32] * hidden]
    records += [whole(1, 0, 7, 9, 0, 0, 0, 0, 0, 1), whole(2020, 1, 1, hour, 0, 0)]
    records += [whole(1, 20, 3, 1), whole(*np.argsort(nodes)[[0, 1, 5]] + 1), whole(*[0] * 20)]
    records += [one.astype(real).tobytes() for one in (CENTRES[nodes, :2] - [7, 9] + moved).T]
    for time, depths in frames.items():
        records += [np.array(it, real).tobytes() for it in (time, *[depths[nodes]] * (1 + hidden))]
    Path(name).write_bytes(b"".join(whole(len(one)) + one + whole(len(one)) for one in records))


@pytest.mark.parametrize("real", [">f4", "<f4", ">f8", "<f8"])
@pytest.mark.parametrize("hidden", [0, 2])
def test_selafin_gives_its_nodes_times_and_units(real: str, hidden: int) -> None:
    write_selafin("r2d", dict(zip([0, 60, 120], TRUE)), real=real, hidden=hidden)
    assert_reads("r2d:H", placed=True, time=MINUTELY, units="m")
    studies: Any = {"time": HOURLY}, {"units": "ft"}, {"units": "m/s"}
    for study in studies:
        with pytest.raises(BadInput, match="the maps would show"):
            read("r2d:H", **study)


def test_each_selafin_file_counts_from_its_own_date() -> None:
    for step in range(3):
        write_selafin(f"{step}.slf", {600: TRUE[step]}, hour=step)
    assert_reads("*.slf:H", time=HOURLY)
    write_selafin("2.slf", {600: TRUE[2]}, hour=0)
    with pytest.raises(BadInput, match="followed by one at"):
        read("*.slf:H")


@pytest.mark.parametrize("kind", ["slf", "nc", "h5", "vtu", "xdmf"])
@pytest.mark.parametrize("speed", [0.1, 30])
def test_a_mesh_that_moves_however_far_may_not_be_renumbered(kind: str, speed: float) -> None:
    def write(step: int, cells: Any = np.arange(20)) -> None:
        name, points = f"{step}.{kind}", CORNERS + step * speed
        if kind == "slf":
            write_selafin(name, {step: TRUE[step]}, cells, moved=step * speed)
        elif kind in ("nc", "h5"):
            mesh: Any = {"x": ("node", points[:, 0]), "y": ("node", points[:, 1])}
            depths: Any = "n", TRUE[step, cells]
            write_netcdf(*depths, H=depths, element=("n four", QUADS[cells]), **mesh)
            os.rename(f"out.{kind}", name)
        else:
            data = {"H": [TRUE[step, cells]]}
            meshio.Mesh(points, [("quad", QUADS[cells])], cell_data=data).write(name)

    for step in range(3):
        write(step)
    for steps in "", "@last":
        with pytest.raises(BadInput, match="the mesh moves"):
            read(f"?.{kind}:H{steps}", grid=[])
    assert_reads(f"?.{kind}:H", grid=[], moving_mesh=True)
    write(2, BACKWARDS)
    with pytest.raises(BadInput, match="in another order"):
        read(f"?.{kind}:H", grid=[], moving_mesh=True)


@BOTH
def test_particles_may_pass_each_other(file: str) -> None:
    x = np.outer([1, 0.1, -1.1], np.arange(20.0) - 9.5)
    write_netcdf("time n", TRUE, x=("time n", x), y=("time n", x / 2))
    assert_reads(file, grid=[], moving_mesh=True)


@pytest.mark.parametrize(
    "one, other", [("m/s", "m"), ("m2 s-1", "m/s"), ("m3/s", "m2/s"), ("Pa", "m"), ("m2", "m3")]
)
def test_one_kind_of_quantity_is_not_mapped_as_another(one: str, other: str) -> None:
    write_netcdf("time n", TRUE, attributes={"units": one})
    with pytest.raises(BadInput, match=f"is in {one}, and the maps would show it as {other}"):
        read("out.nc", units=other)


@pytest.mark.parametrize(
    "usual, others",
    [("m", "m a.s.l., m H2O, in m, m.a.d"), ("m/s", "m s^{-1}, m s⁻¹, m·s−1, in m/s, m.s^-1")],
)
def test_units_that_are_half_understood_are_not_another_kind(usual: str, others: str) -> None:
    assert [one for one in others.split(", ") if are_unlike(one, usual)] == []


def test_xmdf_may_give_only_the_length_in_a_velocitys_units() -> None:
    write_hdf5({"Vector Velocity/Values": TRUE}, {"Vector Velocity": {"DatasetUnits": [b"m"]}})
    assert_reads("out.h5:Vector Velocity/Values", units="m/s")


def test_steps_may_not_all_be_at_one_time() -> None:
    write_netcdf("time n", TRUE, time=("time", [600.0] * 3, {"units": "s"}))
    for step in range(3):
        write_selafin(f"{step}.slf", {600: TRUE[step]})
    for text in "out.nc", "*.slf:H":
        with pytest.raises(BadInput, match="all at the time 600(.|\n)*--any-times"):
            read(text)
        assert_reads(text, any_times=True)


def test_a_time_beside_each_step_may_be_its_runs_start_or_length() -> None:
    for step in range(3):
        write_hdf5({"depth": TRUE[step], "time": 9.0}, {"/": {"simulation_time": 600.0}})
        os.rename("out.h5", f"{step}.h5")
    assert_reads("*.h5", time=HOURLY)


def test_steps_may_share_a_time_that_its_type_has_rounded() -> None:
    write_netcdf("time n", TRUE, time=("time", np.full(3, 60000, "f4"), {"units": "days"}))
    assert_reads("out.nc", time=MINUTELY)


@pytest.mark.parametrize("names", [{"mesh": "SCHISM_hgrid"}, {"coordinates": "lon lat"}])
def test_a_mesh_in_another_file_leaves_nothing_to_check(names: Any) -> None:
    assert_reads(listed("u", "v", names), placed=False, grid=[])


def test_xmdf_results_say_nothing_of_their_mesh() -> None:
    arrays = {"Values": TRUE, "Times": [0.0, 1, 2], "Mins": TRUE.min(1), "Active": np.ones((3, 12))}
    write_hdf5({f"town/Temporal/Depth/{name}": one for name, one in arrays.items()})
    assert_reads("out.h5:town/Temporal/Depth/Values", placed=False, grid=[])


@pytest.mark.parametrize("first", [0, 1])
def test_the_corners_of_all_the_cells_may_be_in_one_list(first: int) -> None:
    text = in_groups({"points": CORNERS, "connectivity": QUADS.ravel() + first})
    assert is_counted_on(CENTRES, text) and not is_counted_on(CENTRES[::-1], text)


def item(values: Any, kind: str = "Float") -> str:
    shape, text = (" ".join(map(str, np.ravel(one))) for one in (np.shape(values), values))
    return f'<DataItem Dimensions="{shape}" NumberType="{kind}">{text}</DataItem>'


def write_xdmf(*grids: str) -> None:
    whole = '<Xdmf xmlns:xi="http://www.w3.org/2001/XInclude"><Domain>{}</Domain></Xdmf>'
    Path("out.xdmf").write_text(whole.format("".join(grids)))


def depths(values: Any) -> str:
    return f'<Attribute Name="depth" Center="Cell">{item(values)}</Attribute>'


def quads(cells: Any = slice(None)) -> str:
    topology = f'<Topology TopologyType="Quadrilateral">{item(QUADS[cells], "Int")}</Topology>'
    ids = f'<Attribute Name="id" Center="Cell">{item(np.arange(20)[cells], "Int")}</Attribute>'
    return f"{topology}<Geometry>{item(CORNERS)}</Geometry>{ids}"


@pytest.mark.parametrize(
    "pointer", ["//Grid[@Name='b']/*[self::Topology or self::Geometry]", "/Xdmf/Domain/Grid[2]/*"]
)
def test_an_xdmf_step_has_the_mesh_that_it_includes(pointer: str) -> None:
    included = f'<xi:include xpointer="xpointer({pointer})"/>'
    steps = "".join(f"<Grid>{included}{depths(one[BACKWARDS])}</Grid>" for one in TRUE)
    meshes = f'<Grid Name="a">{quads()}</Grid><Grid Name="b">{quads(BACKWARDS)}</Grid>'
    write_xdmf(meshes, f'<Grid CollectionType="Temporal">{steps}</Grid>')
    np.testing.assert_allclose(read("out.xdmf")[1], CENTRES[BACKWARDS])
    assert_reads("out.xdmf", placed=True, series={"ids": "id"})


def test_an_xdmf_step_has_the_ids_of_the_step_whose_mesh_it_includes() -> None:
    included = (
        """<xi:include xpointer="xpointer(//Grid[@Name='all']/Grid[2]/*[self::Geometry])"/>"""
    )
    meshes, values = [quads(), quads(BACKWARDS), included], [TRUE[0], *TRUE[1:, BACKWARDS]]
    steps = "".join(f"<Grid>{mesh}{depths(one)}</Grid>" for mesh, one in zip(meshes, values))
    write_xdmf(f'<Grid Name="all" CollectionType="Temporal">{steps}</Grid>')
    assert_reads("out.xdmf", placed=True, series={"ids": "id"})


@pytest.mark.parametrize(
    "geometry",
    [
        f'<Geometry Origin="7 9 0">{item(CORNERS - [7, 9, 0])}</Geometry>',
        f'<Geometry GeometryType="X_Y_Z">{"".join(map(item, CORNERS.T))}</Geometry>',
        f'<Geometry Origin="" Type="X_Y">{"".join(map(item, CORNERS.T[:2]))}</Geometry>',
    ],
    ids=["origin", "three lists", "two lists"],
)
@pytest.mark.parametrize("size", ['Dimensions="20"', 'NodesPerElement="4"', ""])
def test_an_xdmf_mesh_is_placed_in_each_of_its_forms(geometry: str, size: str) -> None:
    topology = f'<Topology Type="Quadrilateral" {size}>{item(QUADS.ravel())}</Topology>'
    write_xdmf(f"<Grid>{topology}{geometry}{depths(TRUE[0])}</Grid>")
    assert_reads("out.xdmf", TRUE[:1], placed=True)


def test_an_xdmf_array_has_the_units_of_its_dataset() -> None:
    write_mesh("out.xdmf")
    where = re.findall(r'"depth".*?:(/\w+)', Path("out.xdmf").read_text())[0]
    with h5py.File("out.h5", "a") as file:
        file[where].attrs["units"] = "ft"
    assert_reads("out.xdmf", TRUE[:1], units="feet")
    with pytest.raises(BadInput, match="is in ft"):
        read("out.xdmf", units="m")
