"""Each way to install Quorra without root, as docs/start/install.md describes it."""

import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any, Iterator

import numpy as np
import pytest
import xarray as xr

from support.cluster import BUILD, ROOT, Argument, MakeCluster
from support.preload import preload
from support.solvers import assert_maps_hold_exactly, mpirun
from support.synthetic import Ensemble
from support.users import USER

TRIAL = "share/quorra/trial.toml"


def run(*command: Argument, **options: Any) -> None:
    subprocess.run(list(map(str, command)), check=True, **options)


def clone(folder: Path) -> Path:
    """A repository of what pip needs, as it is now, committed or not."""
    (top := folder / "clone").mkdir()
    parts = (
        "setup.py",
        "pyproject.toml",
        "LICENSE",
        "bindings/python/quorra",
        "bindings/python/setup.py",
        "cmake",
        "examples/bundle",
        "examples/tutorial",
        "include",
        "scripts",
    )
    run("cp", "-a", "--parents", *parts, top, cwd=ROOT)
    run(
        "sh",
        "-c",
        "git init -q && git add . && git -c user.name=- -c user.email=- commit -qm -",
        cwd=top,
    )
    return top


def assert_trial_is_whole(directory: Path) -> None:
    with xr.open_dataset(directory / "maps.nc") as maps:
        assert sorted(maps.run.values) == list(range(50))
        assert np.isfinite(maps.depth).all() and maps.depth.max() > 0


def write_trial_within_a_centimetre(folder: Path) -> None:
    """Writes centimetre.toml, which is the trial with `absolute_error` in place of `error`."""
    trial = (ROOT / "examples" / "bundle" / "study.toml").read_text()
    study = trial.replace("error = 2\n", "").replace("[runs]", "absolute_error = 0.01\n[runs]")
    assert study.count("error =") == 1
    (folder / "centimetre.toml").write_text(study)
    (folder / "centimetre.toml").chmod(0o644)


def assert_is_within_a_centimetre(directory: Path) -> None:
    assert_trial_is_whole(directory)
    solver = Ensemble("spillway", cells=800, steps=10, columns=40)
    sent = solver.values(range(50), np.arange(800), np.arange(10)[:, None])
    with xr.open_dataset(directory / "maps.nc") as maps:
        assert maps.depth.attrs["absolute_error"] == 0.01
        exact = np.percentile(sent, maps.percentile.values, axis=0, method="inverted_cdf")
        served = maps.depth.transpose("percentile", "step", "cell").values
    np.testing.assert_allclose(served, exact, rtol=1e-6, atol=0.01)


@pytest.fixture
def open_folder() -> Iterator[Path]:
    """Unlike tmp_path, other users can enter it."""
    with tempfile.TemporaryDirectory() as folder:
        os.chmod(folder, 0o755)
        yield Path(folder)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can change the root")
def test_an_ordinary_user_runs_a_study_from_the_bundle_where_there_is_only_a_shell(tmp_path: Path):
    archive = tmp_path / "quorra.tar.gz"
    preloaded = preload("", tmp_path / "monitor.so")  # as some sites do for every process
    run(ROOT / "scripts" / "bundle", archive, BUILD, env=os.environ | preloaded)
    with tempfile.TemporaryDirectory() as folder:  # tmp_path is closed to other users
        root, home = Path(folder), Path(folder, "my home")
        root.chmod(0o755)
        for each in "bin", "dev", "proc", home.name:
            (root / each).mkdir()
        shutil.copy("/bin/bash-static", root / "bin" / "sh")
        os.chown(home, USER, USER)
        with archive.open("rb") as packed:
            run("tar", "xz", stdin=packed, cwd=home, user=USER, group=USER, extra_groups=[])

        trial = (ROOT / "examples" / "bundle" / "study.toml").read_text()
        (home / "placed.toml").write_text(trial.replace("[mesh]", '[mesh]\ncrs = "EPSG:27700"'))
        assert (home / "placed.toml").read_text() != trial
        write_trial_within_a_centimetre(home)
        study = (
            f'. ./quorra-*/activate && quorra run "$QUORRA_BUNDLE/{TRIAL}" --dir trial && '
            "quorra run centimetre.toml --dir centimetre && quorra plan placed.toml"
        )
        enter = (
            "mount -t proc proc proc && mount --rbind /dev dev && "
            f'env -i "$(command -v chroot)" --userspec {USER}:{USER} . /bin/sh -c "$0"'
        )
        namespaces = "unshare", "--mount", "--pid", "--kill-child"
        run(*namespaces, "sh", "-c", enter, f"cd '/my home' && {study}", cwd=root)
        assert_trial_is_whole(home / "trial")
        assert_is_within_a_centimetre(home / "centimetre")


@pytest.mark.parametrize("through_git", [False, True])
def test_pip_installs_a_command_that_runs_a_study_and_a_package_that_reads_it(
    tmp_path: Path, open_folder: Path, through_git: bool
) -> None:
    venv = open_folder / "venv"
    run(sys.executable, "-m", "venv", "--system-site-packages", "--without-pip", venv)
    python = venv / "bin" / "python"
    offline = "--no-index", "--no-build-isolation", "--no-cache-dir"
    package = f"git+file://{clone(tmp_path)}" if through_git else f"{ROOT}/bindings/python"
    built = os.environ | {"QUORRA_BUILD": str(BUILD), "PYTHONPATH": ""}
    run(python, "-m", "pip", "install", *offline, package, env=built)

    bundle = next(venv.glob("lib/*/site-packages/quorra/bundle"))
    only_ours = {"PATH": str(bundle / "bin"), "HOME": str(tmp_path)}  # for the synthetic solver
    run(venv / "bin" / "quorra", "run", bundle / TRIAL, "--dir=trial", cwd=tmp_path, env=only_ours)
    assert_trial_is_whole(tmp_path / "trial")
    read = "import quorra; assert quorra.open('trial').run.size == 50"
    run(python, "-c", read, cwd=tmp_path, env={"PATH": "/nowhere"})

    tutorial = shutil.copytree(bundle / "share/quorra/tutorial", tmp_path / "tutorial")
    study = (tutorial / "study.toml").read_text()
    assert study[study.index("[runs]") :] in (ROOT / "docs/start/tutorial.md").read_text()
    (tutorial / "study.toml").write_text(study.replace("count = 200", "count = 4"))
    activated = {"PATH": str(venv / "bin"), "HOME": str(tmp_path)}
    run(venv / "bin" / "quorra", "run", "study.toml", "--dir=chute", cwd=tutorial, env=activated)

    (home := open_folder / "home").mkdir()
    write_trial_within_a_centimetre(home)
    as_user: dict[str, Any] = {"cwd": home, "env": {"PATH": str(venv / "bin"), "HOME": str(home)}}
    if os.geteuid() == 0:
        os.chown(home, USER, USER)
        as_user |= {"user": USER, "group": USER, "extra_groups": []}
    run(venv / "bin" / "quorra", "run", "centimetre.toml", "--dir=centimetre", **as_user)
    assert_is_within_a_centimetre(home / "centimetre")


@pytest.mark.timeout(900)
@pytest.mark.skipif(os.geteuid() != 0, reason="only root can become another user")
@pytest.mark.skipif(not shutil.which("micromamba"), reason="it makes the fresh environments")
@pytest.mark.parametrize("kind, python", [("wheel", "3.10"), ("conda", "3.13")])
def test_an_ordinary_user_runs_the_trial_from_a_package_in_a_fresh_environment(
    tmp_path: Path, kind: str, python: str
) -> None:
    with tempfile.TemporaryDirectory() as folder:  # tmp_path is closed to other users
        home, prefix = Path(folder), Path(folder, "env")
        os.chown(home, USER, USER)
        create = (
            "micromamba",
            "create",
            "-qy",
            "-r",
            home / "mamba",
            "-p",
            prefix,
            "-c",
            "conda-forge",
        )
        if kind == "conda":
            run(ROOT / "scripts" / "conda-package", tmp_path / "channel", BUILD)
            run(*create, "-c", tmp_path / "channel", "quorra", f"python={python}")
            linked = f"-I{prefix}/include", f"-L{prefix}/lib", "-lquorra"
            run("mpicc", ROOT / "examples/solvers/solver.c", *linked, "-o", tmp_path / "solver")
        else:
            wheel = "pip", "wheel", "--no-deps", "--no-build-isolation", clone(tmp_path)
            run(
                sys.executable,
                "-m",
                *wheel,
                cwd=tmp_path,
                env=os.environ | {"QUORRA_BUILD": str(BUILD)},
            )
            run(*create, f"python={python}", "numpy", "pip")
            run(
                prefix / "bin/pip",
                "install",
                "--no-index",
                *tmp_path.glob("*.whl"),
                env={"HOME": folder},
            )

        as_user = {
            "user": USER,
            "group": USER,
            "extra_groups": [],
            "cwd": home,
            "env": {"PATH": str(prefix / "bin"), "HOME": folder},
        }
        run("quorra", "run", min(prefix.rglob(TRIAL)), "--dir=trial", **as_user)
        assert_trial_is_whole(home / "trial")
        write_trial_within_a_centimetre(home)
        run("quorra", "run", "centimetre.toml", "--dir=centimetre", **as_user)
        assert_is_within_a_centimetre(home / "centimetre")
        run("python", "-c", "import quorra; assert quorra.__version__", **as_user)

        # The readers' packages may be in another Python, which has no Quorra.
        grid = "DATASET STRUCTURED_POINTS\nDIMENSIONS 3 2 1\nORIGIN 0 0 0\nSPACING 1 1 1\n"
        (home / "a.vtk").write_text(f"# vtk DataFile Version 3.0\na\nASCII\n{grid}")
        keys = 'name="a" cells=2 steps=1 mesh.file="a.vtk" gauges.g=[1,1] fields.h={} runs.count=1'
        (home / "a.toml").write_text(keys.replace(" ", "\n"))
        run(
            "/usr/bin/env", f"QUORRA_PYTHON={sys.executable}", "quorra", "plan", "a.toml", **as_user
        )


@pytest.mark.timeout(900)  # it compiles 70 files
def test_the_library_builds_without_the_servers_packages(make_cluster: MakeCluster, tmp_path: Path):
    absent = "CLI11", "CURL", "GTest", "MPI", "nlohmann_json", "pugixml", "spdlog", "tomlplusplus"
    options = [f"-DCMAKE_DISABLE_FIND_PACKAGE_{name}=ON" for name in absent]
    build, prefix, solver = tmp_path / "build", tmp_path / "prefix", tmp_path / "solver"
    run("cmake", "-S", ROOT, "-B", build, "-DQUORRA_LIBRARY_ONLY=ON", *options)
    run("cmake", "--build", build, "--parallel", min(4, os.cpu_count() or 1))
    run("cmake", "--install", build, "--prefix", prefix)

    linked = f"-I{prefix}/include", f"-L{prefix}/lib", f"-Wl,-rpath,{prefix}/lib", "-lquorra"
    run("mpicc", ROOT / "examples" / "solvers" / "solver.c", *linked, "-o", solver)
    cluster = make_cluster({"mesh": {"shape": [1000]}}).up()
    mpirun(cluster, 2, str(solver), "100", QUORRA_RUN="0")
    assert_maps_hold_exactly(
        cluster, [0], lambda _run, _field, step: 100 * (step + 1) / (np.arange(1000) + 100)
    )
