import contextlib
import itertools
import locale
import os
import shutil
import tempfile
import uuid
from pathlib import Path
from typing import Any, Generator, Iterator, Mapping

import pytest

from audit.rig.network import why_no_namespaces
from audit.rig.site import Site
from audit.rig.stranger import why_no_stranger
from support.cluster import Cluster, MakeCluster
from support.mounts import Mount, small_disk, why_no_mounts
from support.order import arrange
from support.preload import FailingCalls
from support.slurm import Slurm
from support.users import can_become_ordinary, ordinary_user

FAILED = pytest.StashKey[bool]()


@pytest.hookimpl(tryfirst=True)  # before xdist reads the marks
def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Function]) -> None:
    if config.getoption("loadgroup", False):
        arrange(items)


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item: pytest.Item) -> Generator[None, Any, None]:
    if (yield).get_result().failed:
        item.stash[FAILED] = True


@pytest.fixture(autouse=True)
def own_notes(monkeypatch: pytest.MonkeyPatch) -> Iterator[None]:
    """A test may get the path of an earlier one, whose study Quorra must not remember."""
    notes = Path(os.environ["XDG_STATE_HOME"] + "-" + uuid.uuid4().hex)
    monkeypatch.setenv("XDG_STATE_HOME", str(notes))
    yield
    shutil.rmtree(notes, ignore_errors=True)


@pytest.fixture(autouse=True)
def own_locale() -> Iterator[None]:
    """VTK's legacy reader leaves it at "C", in which this worker's later tests read only ASCII."""
    before = locale.setlocale(locale.LC_ALL)
    yield
    locale.setlocale(locale.LC_ALL, before)


@pytest.fixture
def tmp_path(request: pytest.FixtureRequest, tmp_path: Path) -> Iterator[Path]:
    """A test that is marked `ordinary` runs as an ordinary user, in a folder of that user's lab.

    One that is marked `among_strangers` gets a folder like /tmp. A stranger could not enter
    pytest's own, and would find nothing.

    The files of a test that has not failed are removed. Together they would take 20 GB.
    """
    marks = {mark.name for mark in request.node.iter_markers()}
    if "ordinary" in marks and "as_root" not in marks and can_become_ordinary():
        with ordinary_user() as lab:
            yield lab
    elif "among_strangers" in marks:
        if why_no_stranger():
            pytest.skip(why_no_stranger())
        umask = os.umask(0o022)
        with tempfile.TemporaryDirectory(prefix="scratch-") as folder:
            os.chmod(folder, 0o1777)
            yield Path(folder)
        os.umask(umask)
    else:
        yield tmp_path
        if FAILED not in request.node.stash:
            shutil.rmtree(tmp_path, ignore_errors=True)
            tmp_path.mkdir(exist_ok=True)  # or a later study would begin where this one was lost


@pytest.fixture
def make_cluster(tmp_path: Path) -> Iterator[MakeCluster]:
    """Makes studies from changes to SMALL_STUDY, and stops them after the test."""
    numbers = itertools.count()
    with contextlib.ExitStack() as cleanup:

        def make(changes: Mapping[str, Any] = {}) -> Cluster:
            cluster = cleanup.enter_context(Cluster(tmp_path / str(next(numbers)), changes))
            cleanup.callback(lambda: print(cluster.log_tails()))  # shown if the test fails
            return cluster

        yield make


@pytest.fixture
def faults(tmp_path: Path) -> FailingCalls:
    return FailingCalls(tmp_path)


@pytest.fixture
def make_faulty_cluster(tmp_path: Path, faults: FailingCalls) -> Iterator[MakeCluster]:
    """Like `make_cluster`, for studies whose system calls fail as `faults` says."""
    made: list[Cluster] = []

    def make(changes: Mapping[str, Any] = {}) -> Cluster:
        made.append(Cluster(tmp_path / str(len(made)), changes))
        made[-1].environment |= faults.environment
        return made[-1]

    yield make
    faults.end()
    for cluster in made:
        print(cluster.log_tails())
        cluster.kill_everything()
    for cluster in made:
        cluster.close()  # which ends the solvers too


@pytest.fixture
def mount() -> Iterator[Mount]:
    """Mounts a small file system of so many bytes, until the test ends."""
    if why_no_mounts():
        pytest.skip(why_no_mounts())
    with contextlib.ExitStack() as cleanup:
        yield lambda path, size: cleanup.enter_context(small_disk(path, size))


@pytest.fixture
def site(tmp_path: Path) -> Iterator[Site]:
    if why_no_namespaces():
        pytest.skip(why_no_namespaces())
    with contextlib.closing(Site(tmp_path)) as made:
        yield made


@pytest.fixture
def slurm() -> Iterator[Slurm]:
    """Name it before `make_cluster`, so that it outlasts the study."""
    with Slurm() as running:
        yield running


@pytest.fixture(scope="module")
def browser(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Any]:
    from support.browser import Browser  # only the tests of the page need Selenium

    with Browser(tmp_path_factory.mktemp("downloads")) as one:
        yield one


@pytest.fixture
def page(browser: Any) -> Iterator[Any]:
    yield browser
    errors = browser.errors()
    browser.driver.get("about:blank")
    assert errors == []
