"""A package that runs import from where it lies is part of the model."""

import re
import shutil
import subprocess
import sys
from pathlib import Path
from typing import Any

import pytest
import xarray

from support.cluster import TIMEOUT_S, Cluster, MakeCluster, wait_until
from support.given_values import counted_runs, saved
from support.launched import attempts_started
from system.test_work_dirs import study_of

# What setuptools leaves for a project without a src folder, in short.
FINDER = """
import importlib.machinery, os, sys
MAPPING = {{"flood": {folder!r}}}
class Finder:
    def find_spec(name, *_):
        if name in MAPPING:
            return importlib.machinery.PathFinder.find_spec(name, [os.path.dirname(MAPPING[name])])
sys.meta_path.append(Finder)
"""


def install(cluster: Cluster, how: str) -> Path:
    (package := cluster.home.parent / "project/flood").mkdir(parents=True)
    (package / "__init__.py").write_text("from .friction import K\n")
    (package / "friction.py").write_text("K = 1\n")
    (package / "plots.py").write_text("COLOUR = 1\n")
    if how == "variable":
        cluster.environment["PYTHONPATH"] += f":{package.parent}"
        return package
    venv = cluster.home.parent / "venv"
    options = ["--without-pip", "--system-site-packages"]
    subprocess.run([sys.executable, "-m", "venv", *options, venv], check=True)
    (site,) = venv.glob("lib/*/site-packages")
    (site / "__editable___flood.py").write_text(FINDER.format(folder=str(package)))
    line = "import __editable___flood" if how == "finder" else package.parent
    (site / "flood.pth").write_text(f"{line}\n")
    (cluster.home / "job.sh").write_text(f'. {venv}/bin/activate\npython solver.py "$@"\n')
    command = ["sh", "job.sh"] if how == "activated" else [f"{venv}/bin/python", "solver.py"]
    cluster.revise({"runs": {"command": [*command, "{home}"]}})
    return package


@pytest.mark.parametrize("how", ["variable", "path", "finder", "activated"])
def test_an_edit_of_a_package_that_is_used_in_place_is_refused(
    make_cluster: MakeCluster, how: str
) -> None:
    cluster = study_of(make_cluster, "import flood\nsend(flood.K)", count=1)
    package = install(cluster, how)
    cluster.run()
    (package / "friction.py").write_text("K = 22\n")
    (package / "plots.py").write_text("COLOUR = 22\n")
    cluster.revise({"runs": {"count": 2}})
    assert "flood/friction.py was changed" in cluster.run(check=False).stderr
    (package / "friction.py").write_text("K = 1\n")
    assert "2 of 2 runs counted" in cluster.run().stdout


IMPORTS_LATE = """
(home / f"began-{run}").write_text("yes")
while run and not (home / "go").exists():
    time.sleep(0.05)
import flood
send(flood.K)
"""


def test_a_run_that_began_before_the_edit_does_not_count_with_it(make_cluster: MakeCluster) -> None:
    cluster = study_of(make_cluster, IMPORTS_LATE, concurrency=1, overlap=False)
    package = install(cluster, "variable")
    running = cluster.up().start_run()
    wait_until((cluster.home / "began-1").exists, "the second run")
    (package / "friction.py").write_text("K = 22\n")
    (cluster.home / "go").touch()
    assert running.wait(TIMEOUT_S) != 0
    assert list(counted_runs(cluster)) == [0]


def is_refused_when_extended(cluster: Cluster) -> bool:
    cluster.revise({"runs": {"count": 2}})
    return "would mix two models" in cluster.run(check=False).stderr


def test_a_users_folder_of_packages_is_not_taken_for_pythons(make_cluster: MakeCluster) -> None:
    cluster = study_of(make_cluster, "import flood\nsend(flood.K)", count=1)
    (folder := cluster.home.parent / "my-packages").mkdir()
    (folder / "flood.py").write_text("K = 1\n")
    cluster.environment["PYTHONPATH"] += f":{folder}"
    cluster.run()
    (folder / "flood.py").write_text("K = 22\n")
    assert is_refused_when_extended(cluster)


def test_an_optional_module_that_is_added_later_is_refused(make_cluster: MakeCluster) -> None:
    cluster = study_of(make_cluster, "import flood\nsend(flood.K)", count=1)
    package = install(cluster, "variable")
    (package / "friction.py").write_text("try: from .local import K\nexcept ImportError: K = 1\n")
    cluster.run()
    (package / "local.py").write_text("K = 22\n")
    assert is_refused_when_extended(cluster)
    assert "2 of 2 runs counted" in cluster.run("--same-model").stdout


def test_a_from_in_a_docstring_imports_nothing(make_cluster: MakeCluster) -> None:
    cluster = study_of(make_cluster, "import flood\nsend(flood.K)", count=1)
    package = install(cluster, "variable")
    (package / "friction.py").write_text('"""Read from the plots."""\nK = 1\n')
    cluster.run()
    (package / "plots.py").write_text("COLOUR = 22\n")
    cluster.revise({"runs": {"count": 2}})
    assert "2 of 2 runs counted" in cluster.run().stdout


def test_an_edit_of_a_linked_package_is_refused(make_cluster: MakeCluster) -> None:
    cluster = study_of(make_cluster, "import flood\nsend(flood.K)", count=1)
    package = install(cluster, "variable")
    package.symlink_to(package.rename(cluster.home.parent / "checkout"))
    (package / "flood").symlink_to(".")
    cluster.run()
    (package / "friction.py").write_text("K = 22\n")
    assert is_refused_when_extended(cluster)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its time is compared, not its text")
def test_each_run_may_generate_the_same_module(make_cluster: MakeCluster) -> None:
    cluster = study_of(make_cluster, "import flood\nsend(flood.K)", count=1)
    package = install(cluster, "variable")
    with open(package / "__init__.py", "a") as file:
        print("open(__path__[0] + '/friction.py', 'w').write('K = 1\\n')", file=file)
    assert "1 of 1 runs counted" in cluster.run().stdout


START = """
import importlib, os, pathlib
HERE, LAW, NAME = pathlib.Path(__file__).parent, os.environ["LAW"], os.environ["NAME"]
RUN = os.environ["QUORRA_RUN"]
"""
READS = "K = float((HERE / NAME).read_text())\n"
LISTS = "K = max(float(one.read_text()) for one in HERE.glob('*.dat'))\n"
IMPORTS = "K = importlib.import_module('flood.' + LAW).K\n"
OPTIONAL = "K = importlib.import_module('flood.' + LAW).K\n"
OPTIONAL += "try: K = importlib.import_module('flood.' + LAW + '2').K\nexcept ImportError: pass\n"
FINDS_IT = 'sys.path.append(os.environ["FLOOD"])\n'
CHANGES = {
    "data with a computed name": (READS, "manning.dat", "22"),
    "added data": (LISTS, "weir.dat", "22"),
    "a module with a computed name": (IMPORTS, "manning.py", "K = 22"),
    "an added module with a computed name": (OPTIONAL, "manning2.py", "K = 22"),
    "its first module": ("K = 1\n", "__init__.py", "K = 22"),
}
each_finder = pytest.mark.parametrize("finder", ["launcher", "job"])


def study_with_package(
    make_cluster: MakeCluster, finder: str, code: str, lines: str, **runs: Any
) -> tuple[Cluster, Path]:
    cluster = study_of(make_cluster, (FINDS_IT if finder == "job" else "") + lines, **runs)
    (package := cluster.home.parent / "checkout/flood").mkdir(parents=True)
    (package / "__init__.py").write_text(START + code)
    (package / "manning.dat").write_text("1")
    (package / "manning.py").write_text("K = 1")
    (package / "plots.py").write_text("COLOUR = 1")
    cluster.environment |= {"LAW": "manning", "NAME": "manning.dat", "FLOOD": str(package.parent)}
    cluster.environment["PYTHONDONTWRITEBYTECODE"] = ""
    if finder == "launcher":
        cluster.environment["PYTHONPATH"] += f":{package.parent}"
    return cluster, package


def extend(cluster: Cluster, count: int, *options: str) -> subprocess.CompletedProcess[str]:
    cluster.revise({"runs": {"count": count}})
    return cluster.run(*options, check=False)


@each_finder
@pytest.mark.parametrize("change", CHANGES)
def test_a_change_between_starts_is_refused_until_it_is_undone_or_declared(
    make_cluster: MakeCluster, finder: str, change: str
) -> None:
    code, name, text = CHANGES[change]
    cluster, package = study_with_package(
        make_cluster, finder, code, "import flood\nsend(flood.K)", count=1
    )
    cluster.run()
    file = package / name
    before = file.read_text() if file.exists() else None
    file.write_text(text)
    refused = extend(cluster, 2)
    assert f"{name} was " in refused.stderr and "--same-model" in refused.stderr
    assert "1 of 2 runs counted" in refused.stdout or not refused.stdout
    file.unlink() if before is None else file.write_text(before)
    (package / "plots.py").write_text("COLOUR = 22")
    assert "2 of 2 runs counted" in extend(cluster, 2).stdout
    with xarray.open_dataset(cluster.dir / "maps.nc") as maps:
        assert maps.depth_max.max() == 1
    file.write_text(text)
    assert "3 of 3 runs counted" in extend(cluster, 3, "--same-model").stdout


@each_finder
@pytest.mark.parametrize("change", CHANGES)
def test_a_run_does_not_count_with_a_change_that_is_made_while_it_runs(
    make_cluster: MakeCluster, finder: str, change: str
) -> None:
    code, name, text = CHANGES[change]
    cluster, package = study_with_package(
        make_cluster, finder, code, IMPORTS_LATE, concurrency=1, overlap=False
    )
    running = cluster.up().start_run()
    wait_until((cluster.home / "began-1").exists, "the second run")
    (package / name).write_text(text)
    (cluster.home / "go").touch()
    assert running.wait(TIMEOUT_S) != 0
    assert list(counted_runs(cluster)) == [0]


@each_finder
def test_data_that_is_removed_is_refused(make_cluster: MakeCluster, finder: str) -> None:
    lines = "import flood\nsend(flood.K)"
    code = "K = len(list((HERE / LAW).iterdir()))"
    cluster, package = study_with_package(make_cluster, finder, code, lines, count=1)
    (package / "manning").mkdir()
    (package / "manning/grass").write_text("1")
    cluster.run()
    (package / "manning/grass").unlink()
    assert "grass was removed" in extend(cluster, 2).stderr


WRITES = """
import hashlib, tempfile, sys
def write(path, text):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(text)
write(HERE / f"peak-{RUN}.dat", RUN)
write(HERE / f"results/{RUN}/peak.csv", RUN)
write(HERE / "store" / hashlib.sha1(RUN.encode()).hexdigest() / "output.pkl", RUN)
write(HERE / "__pycache__/solve-12.py311.nbi", RUN)
write(HERE / ".cache/table", RUN)
write(HERE / "flood.log", RUN)
write(HERE.parent / "last.txt", RUN)
if not (HERE / "table.npy").exists():
    write(HERE / "table.npy", "1")
for folder in pathlib.Path(tempfile.mkdtemp(dir=HERE.parent)), HERE.parent / "jit-cache":
    write(folder / f"made_{len(sys.path)}_{RUN}.py", f"K = {RUN}")
    sys.path.append(str(folder))
    importlib.invalidate_caches()
    importlib.import_module(f"made_{len(sys.path) - 1}_{RUN}")
K = 1
"""


def share_as_advised(cluster: Cluster, refusal: str) -> Path:
    (link,) = re.findall(r'^ +"({home}/.*)"', refusal, re.M)
    cluster.revise({"runs": {"links": [link]}})
    return cluster.home / link.removeprefix("{home}/")


@each_finder
def test_a_package_may_write_caches_logs_and_results_in_its_checkout(
    make_cluster: MakeCluster, finder: str
) -> None:
    lines = "import flood\nsend(flood.K)"
    cluster, package = study_with_package(
        make_cluster, finder, WRITES, lines, count=4, concurrency=2
    )
    store = share_as_advised(cluster, cluster.run(check=False).stderr)
    assert store.samefile(package / "store")
    for folder in store.iterdir():
        shutil.rmtree(folder)
    assert "4 of 4 runs counted" in cluster.run("--same-model").stdout
    (package / "peak-0.dat").unlink()
    assert "6 of 6 runs counted" in extend(cluster, 6).stdout
    (package / "manning.dat").write_text("22")
    assert "manning.dat was changed" in extend(cluster, 7).stderr


def test_an_installed_package_may_be_upgraded(make_cluster: MakeCluster) -> None:
    cluster = study_of(make_cluster, FINDS_IT + "import flood\nsend(flood.K)", count=1)
    (site := cluster.home.parent / "venv/lib/site-packages").mkdir(parents=True)
    cluster.environment["FLOOD"] = str(site)
    (site / "flood.py").write_text("K = 1\n")
    cluster.run()
    (site / "flood.py").write_text("K = 1  # the next release\n")
    assert "2 of 2 runs counted" in extend(cluster, 2).stdout


def test_a_module_that_seems_newer_than_the_study_costs_only_an_attempt(
    make_cluster: MakeCluster,
) -> None:
    """So it seems if its file server's clock is ahead of the study's."""
    touches = 'if not (home / "touched").exists():\n    (home / "touched").write_text("1")\n'
    touches += '    os.utime(os.environ["FLOOD"] + "/flood/manning.py", (4e9, 4e9))\n'
    lines = touches + "import flood\nsend(flood.K)"
    cluster, package = study_with_package(make_cluster, "job", IMPORTS, lines, count=1)
    assert "1 of 1 runs counted" in cluster.run().stdout
    assert "2 of 2 runs counted" in extend(cluster, 2).stdout
    (package / "manning.py").write_text("K = 22")
    assert "manning.py was changed" in extend(cluster, 3).stderr


@each_finder
def test_an_edit_is_refused_though_the_launchers_files_are_gone(
    make_cluster: MakeCluster, finder: str
) -> None:
    lines = "import flood\nsend(flood.K)"
    cluster, package = study_with_package(make_cluster, finder, READS, lines, count=1)
    cluster.run()
    shutil.rmtree(cluster.dir / "launcher")
    (package / "manning.dat").write_text("22")
    assert "manning.dat was changed" in extend(cluster, 2).stderr
    (package / "manning.dat").write_text("1")
    assert "2 of 2 runs counted" in extend(cluster, 2).stdout


@pytest.mark.parametrize("name", ["weir.csv", "weir0.csv"])
def test_a_new_file_is_not_taken_for_a_result_of_the_same_kind(
    make_cluster: MakeCluster, name: str
) -> None:
    code = "(HERE / f'peak-{RUN}.csv').write_text('1')\n"
    code += "K = max(float(one.read_text()) for one in HERE.glob('*.csv'))"
    lines = "import flood\nsend(flood.K)"
    cluster, package = study_with_package(make_cluster, "launcher", code, lines, count=1)
    cluster.run()
    (package / name).write_text("22")
    assert f"{name} was added" in extend(cluster, 2).stderr
    (package / name).unlink()
    assert "2 of 2 runs counted" in extend(cluster, 2).stdout
    assert saved(cluster).depth_values[:, 0, 0].values.tolist() == [1, 1]


@each_finder
def test_an_edit_of_a_lone_module_or_of_its_data_is_refused(
    make_cluster: MakeCluster, finder: str
) -> None:
    lines = "import flood\nsend(flood.K)"
    cluster, package = study_with_package(make_cluster, finder, READS, lines, count=1)
    module = (package / "__init__.py").rename(package.parent / "flood.py")
    data = (package / "manning.dat").rename(package.parent / "manning.dat")
    shutil.rmtree(package)
    cluster.run()
    data.write_text("22")
    assert "manning.dat was changed" in extend(cluster, 2).stderr
    data.write_text("1")
    module.write_text("K = 22\n")
    assert "flood.py was changed" in extend(cluster, 2).stderr


@each_finder
def test_an_edit_in_a_folder_that_a_lone_module_names_is_refused(
    make_cluster: MakeCluster, finder: str
) -> None:
    code = "K = float((HERE / 'tables' / NAME).read_text())"
    lines = "import flood\nsend(flood.K)"
    cluster, package = study_with_package(make_cluster, finder, code, lines, count=1)
    (package / "__init__.py").rename(package.parent / "flood.py")
    tables = package.rename(package.parent / "tables")
    unused = shutil.copytree(tables, package.parent / "archive")
    cluster.run()
    (unused / "manning.dat").write_text("22")
    assert "2 of 2 runs counted" in extend(cluster, 2).stdout
    (tables / "manning.dat").write_text("22")
    assert "manning.dat was changed" in extend(cluster, 3).stderr


def with_a_lone_module(
    make_cluster: MakeCluster, finder: str, lines: str, **runs: Any
) -> tuple[Cluster, Path]:
    code = "K = max(float(one.read_text()) for one in (HERE / LAW).glob('*.dat'))"
    cluster, package = study_with_package(make_cluster, finder, code, lines, **runs)
    (package / "__init__.py").rename(package.parent / "flood.py")
    return cluster, package.rename(package.parent / "manning")


@pytest.mark.parametrize("finder, name", [("launcher", "manning.dat"), ("job", "weir.dat")])
def test_so_is_one_in_a_folder_whose_name_it_computes(
    make_cluster: MakeCluster, finder: str, name: str
) -> None:
    cluster, tables = with_a_lone_module(make_cluster, finder, IMPORTS_LATE, count=1)
    (cluster.home / "go").touch()
    cluster.run()
    (tables / name).write_text("22")
    refused = extend(cluster, 2)
    assert f"{name} was " in refused.stderr and "--same-model" in refused.stderr
    assert list(counted_runs(cluster.up())) == [0]


def test_and_one_that_is_made_there_while_a_run_is_at_work(make_cluster: MakeCluster) -> None:
    cluster, tables = with_a_lone_module(
        make_cluster, "launcher", IMPORTS_LATE, concurrency=1, overlap=False
    )
    running = cluster.up().start_run()
    wait_until((cluster.home / "began-1").exists, "the second run")
    (tables / "manning.dat").write_text("22")
    (cluster.home / "go").touch()
    assert running.wait(TIMEOUT_S) != 0
    assert list(counted_runs(cluster)) == [0]


HAS_READ_ALREADY = """
import flood
(home / "began").touch()
while not (home / "go").exists():
    time.sleep(0.05)
send(flood.K)
"""


@pytest.mark.parametrize(
    "finder, name", [("launcher", "weir.csv"), ("job", "weir2.csv"), ("launcher", "new/weir.csv")]
)
def test_no_run_counts_without_a_new_kind_of_file_that_came_during_the_first_job(
    make_cluster: MakeCluster, finder: str, name: str
) -> None:
    code = "K = max(float(one.read_text()) for one in HERE.rglob('*.[cd][sa]*'))"
    cluster, package = study_with_package(
        make_cluster, finder, code, HAS_READ_ALREADY, concurrency=1, overlap=False
    )
    running = cluster.start_run()
    wait_until((cluster.home / "began").exists, "the first run")
    (package / name).parent.mkdir(exist_ok=True)
    (package / name).write_text("22")
    (cluster.home / "go").touch()
    assert running.wait(TIMEOUT_S) == 0
    assert saved(cluster).depth_values[:, 0, 0].values.tolist() == [22, 22]


@each_finder
def test_and_a_later_edit_of_that_file_is_refused(make_cluster: MakeCluster, finder: str) -> None:
    code = "FILE = HERE / (LAW + '.' + 'NPY'.lower())\nFILE.exists() or FILE.write_text('1')"
    lines = "import flood\nsend(flood.FILE.read_text())"
    cluster, package = study_with_package(make_cluster, finder, code, lines, count=1)
    cluster.run()
    (package / "manning.npy").write_text("22")
    assert "manning.npy was changed" in extend(cluster, 2).stderr
    assert "2 of 2 runs counted" in extend(cluster, 2, "--same-model").stdout
    (package / "manning.npy").write_text("333")
    assert "manning.npy was changed" in extend(cluster, 3).stderr


WRITES_IN_ITS_FIRST_JOB = """
saves = pathlib.Path(os.environ["QUORRA_RESTART_DIR"])
if not (saves / "state").exists():
    import flood
    (saves / "state").write_text("1")
    sys.exit(85)
send(1)
"""


@pytest.mark.parametrize("is_continued", [False, True])
def test_one_that_every_run_writes_must_be_shared(
    make_cluster: MakeCluster, is_continued: bool
) -> None:
    code = "(HERE / (LAW + '.' + 'CSV'.lower())).write_text(RUN)"
    lines = WRITES_IN_ITS_FIRST_JOB if is_continued else "import flood\nsend(1)"
    runs = {"concurrency": 1, "overlap": False} | {"continue_codes": [85] * is_continued}
    cluster, _ = study_with_package(make_cluster, "launcher", code, lines, count=3, **runs)
    file = share_as_advised(cluster, cluster.run(check=False).stderr)
    file.write_text("")
    assert "3 of 3 runs counted" in cluster.run("--same-model").stdout


def test_results_that_have_their_runs_number_cost_no_attempt(make_cluster: MakeCluster) -> None:
    code = "(HERE / 'out' / RUN).mkdir(parents=True); (HERE / f'peak-00{RUN}.csv').touch()"
    cluster, _ = study_with_package(make_cluster, "launcher", code, "import flood\nsend(1)")
    cluster.run()
    assert attempts_started(cluster) == [(0, 1), (1, 1)]


@pytest.mark.parametrize("name", ["weir.csv", "weir2.csv", "plot.png"])
def test_a_run_does_not_count_with_a_new_kind_of_file_in_a_folder_of_data(
    make_cluster: MakeCluster, name: str
) -> None:
    code = "K = max(float(one.read_text()) for one in HERE.glob('tables/*.[cd]*'))"
    cluster, package = study_with_package(
        make_cluster, "launcher", code, IMPORTS_LATE, concurrency=1, overlap=False
    )
    (package / "tables").mkdir()
    (package / "manning.dat").rename(package / "tables/manning.dat")
    running = cluster.up().start_run()
    wait_until((cluster.home / "began-1").exists, "the second run")
    (package / "tables" / name).write_text("22")
    (cluster.home / "go").touch()
    is_data = name != "plot.png"
    assert (running.wait(TIMEOUT_S) != 0) == is_data
    assert list(counted_runs(cluster.up())) == ([0] if is_data else [0, 1])
