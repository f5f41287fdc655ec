"""A package that runs import from where it lies is part of the model."""

import subprocess
import sys
from pathlib import Path

import pytest

from support.cluster import TIMEOUT_S, Cluster, MakeCluster, wait_until
from support.given_values import counted_runs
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
