"""Clients believe only their own study's coordinators, and not all that those say."""

import contextlib
import filecmp
import json
import random
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, Iterator

import pytest
import quorra
from quorra import _manifests
from quorra._api import Api

from support.backups import copy_while_it_runs
from support.cluster import TIMEOUT_S, ROOT, Cluster, MakeCluster, wait_until
from support.strangers import Stranger, forging, other_authority, passing_on, silent
from support.studies import check_file, check_live, check_maps, play, synthetic_study
from support.viewer import Viewer, page_link


@pytest.fixture(scope="module")
def study(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    """For tests that leave its runs as they are."""
    inflow = {"distribution": "uniform", "min": 1, "max": 2}
    changes = {"mesh": {"shape": [40, 25]}, "parameters": {"inflow": inflow}}
    with Cluster(tmp_path_factory.mktemp("impostors"), changes) as cluster:
        play(cluster.up(), [3, 1])
        Viewer(cluster).json("/v1/cancellations", {"runs": [7]})  # so that Python lists runs
        yield cluster


def test_stranger_on_a_stopped_studys_ports_is_neither_believed_nor_told_anything(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    cluster = make_cluster().up()
    play(cluster, [2, 0])
    link, urls = page_link(cluster), [node["url"] for node in cluster.nodes("coordinator")]
    cluster.down()
    stranger = Stranger(forging(tmp_path))
    with contextlib.ExitStack() as stack:
        for url in urls:
            stack.enter_context(stranger.at(url))

        example = ROOT / "examples/own-launcher/launcher.py"
        with subprocess.Popen([sys.executable, example, cluster.dir, "true"]) as launcher:
            wait_until(lambda: stranger.callers > len(urls) or launcher.poll(), "it to ask again")
            assert launcher.poll() is None
            launcher.kill()

        assert cluster.status()["stopped"] and cluster.status()["epoch"] is None
        for token in (None, cluster.secret):
            with pytest.raises(quorra.Unavailable, match="does not know this token"):
                quorra.open(link, token=token, patience=0)
        assert check_live(cluster) == [2, 0]
        cluster.quorra("export")
    assert check_file(cluster) == [2, 0]
    assert not stranger.has_a_credential()


@pytest.mark.parametrize("trick", ["forges", "passes on", "is silent"])
def test_study_finishes_while_a_stranger_has_the_dead_leaders_port(
    make_cluster: MakeCluster, tmp_path: Path, trick: str
) -> None:
    cluster = make_cluster(synthetic_study(24, "--seconds=0.5")).up()
    leader = cluster.leader()
    standby = next(node for node in cluster.nodes("coordinator") if node["state"] == "standby")
    tricks = {"forges": forging(tmp_path), "passes on": passing_on(standby["url"])}
    stranger = Stranger(tricks.get(trick, silent))
    script = Viewer(cluster, standby["url"], patience=TIMEOUT_S)
    running = cluster.start_run()
    cluster.wait_for_committed(2)
    with cluster.held_down(leader["name"]), stranger.at(leader["url"]):
        with ThreadPoolExecutor() as pool:  # the standby passes these on, at first to the stranger
            written = pool.submit(script.json, "/v1/settings", {"concurrency": 8})
            read = pool.submit(script.json, "/v1/attempts")
        assert written.result()["concurrency"] == 8 and read.result()["runs"]["total"] == 24
        assert set(check_live(cluster)) <= set(range(24))
        assert running.wait(TIMEOUT_S) == 0
    assert sorted(check_file(cluster)) == list(range(24))
    assert stranger.callers > 0 and not stranger.has_a_credential()


def test_stranger_who_passes_bytes_on_is_not_taken_for_a_coordinator(
    study: Cluster, tmp_path: Path
) -> None:
    """It can read nothing, but it could hold up every answer."""
    stranger = Stranger(passing_on(study.leader()["url"]))
    with stranger.at("http://127.0.0.1:0") as url:
        (tmp_path / "coordinators").mkdir()
        (tmp_path / "coordinators" / "dead").write_text(f"127.0.0.1:1 {url}\n")
        for name in ("secret", "authority.pem"):
            (tmp_path / name).write_bytes((study.dir / name).read_bytes())
        (tmp_path / "secret").chmod(0o600)
        with pytest.raises(quorra.Unavailable, match="passes connections on"):
            Api.of_directory(tmp_path, patience=0).json("/v1/status")

        # The same is welcome from a tunnel that the user has named.
        link = page_link(study)
        assert check_maps(quorra.open(url + link[link.index("/view/") :]), study) == [3, 1]
    assert not stranger.has_a_credential()


def test_python_names_a_wrong_token_or_authority_and_does_not_say_that_the_study_stopped(
    study: Cluster, tmp_path: Path
) -> None:
    link = page_link(study)
    mistakes: dict[str, dict[str, Any]] = {
        "does not know this token": {"token": "mistyped"},
        "cannot read a certificate": {"authority": tmp_path / "absent.pem"},
        "CERTIFICATE_VERIFY_FAILED": {"authority": other_authority(tmp_path)[0]},
    }
    for words, mistake in mistakes.items():
        with pytest.raises(quorra.Unavailable, match=words):
            quorra.open(link, **mistake)


def test_python_takes_a_token_with_the_end_of_its_line(study: Cluster) -> None:
    assert list(quorra.open(page_link(study), token=study.secret + "\r\n").run) == [1, 3]


def test_curl_can_tell_a_coordinator_from_a_stranger(study: Cluster, tmp_path: Path) -> None:
    def curl(authority: Path) -> "subprocess.CompletedProcess[str]":
        url = study.status()["url"].replace("http:", "https:") + "/v1/snapshot"
        command = ["curl", "--silent", "--noproxy", "*", "--cacert", str(authority), "-H@-", url]
        header = f"Authorization: Bearer {study.secret}"
        return subprocess.run(command, input=header, capture_output=True, text=True)

    assert json.loads(curl(study.dir / "authority.pem").stdout)["manifest"] == [3, 1]
    assert curl(other_authority(tmp_path)[0]).returncode == 60  # the certificate is not trusted


def test_the_authority_is_valid_on_a_machine_whose_clock_was_never_set(study: Cluster) -> None:
    authority = study.dir / "authority.pem"
    subprocess.run(
        ["openssl", "verify", "-attime", "1", "-CAfile", authority, authority], check=True
    )


def test_authority_left_by_another_study_is_replaced(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    cluster = make_cluster().up()
    cluster.down()
    other_authority(tmp_path)[0].replace(cluster.dir / "authority.pem")
    assert Api.of_directory(cluster.up().dir, patience=0).is_running()


def test_authority_in_a_backup_is_left_alone(study: Cluster, tmp_path: Path) -> None:
    with Cluster(tmp_path) as backup:
        script = 'mkdir "$2" && tar -C "$1" --exclude=nodes -c . | tar -C "$2" -x'
        copy_while_it_runs("sh", "-c", script, "sh", study.dir, backup.dir)
        assert not backup.status()["serving"]
        assert filecmp.cmp(backup.dir / "authority.pem", study.dir / "authority.pem", shallow=False)


def places_in(value: Any) -> Iterator[tuple[Any, Any]]:
    """Each list or dictionary within `value`, with each of its keys."""
    if isinstance(value, (dict, list)):
        for key in list(value) if isinstance(value, dict) else range(len(value)):
            yield value, key
            yield from places_in(value[key])


def damaged(body: bytes, is_framed: bool) -> Iterator[bytes]:
    """The answer with each member in turn left out or made absurd, and then with bytes altered."""
    end = 4 + int.from_bytes(body[:4], "little") if is_framed else len(body)
    answer = json.loads(body[4 * is_framed : end])

    def encoded() -> bytes:
        text = json.dumps(answer).encode()
        return len(text).to_bytes(4, "little") + text + body[end:] if is_framed else text

    absurd: list[Any] = [None, -1, 1, 2**62, float("nan"), "O", [], {}]
    for holder, key in places_in(answer):
        original = holder.pop(key)
        yield encoded()
        if isinstance(holder, list):
            holder.insert(key, original)
        for holder[key] in absurd:
            yield encoded()
        holder[key] = original
    yield from (b"", body[:-4], body + b"1234", b"[" * 100_000)
    dice = random.Random(1)
    for at in (dice.randrange(end) for _ in range(50)):
        yield body[:at] + dice.randbytes(1) + body[at + 1 :]


@pytest.mark.parametrize("route", ["study", "snapshot", "manifest", "runs", "mesh", "maps"])
def test_python_refuses_a_damaged_answer_or_reads_a_whole_dataset(
    study: Cluster, monkeypatch: pytest.MonkeyPatch, route: str
) -> None:
    from quorra._live import LiveStudy

    answers: dict[str, bytes] = {}
    api, viewer = Api.of_directory(study.dir, patience=0), Viewer(study)

    def get(target: str, post: Any = None) -> bytes:
        if target not in answers:
            status, body = (
                viewer.request(target) if target.isascii() and " " not in target else (0, b"")
            )
            if status != 200:
                raise quorra.QuorraError(body)
            answers[target] = body
        return answers[target]

    def read() -> Any:
        monkeypatch.setattr(_manifests, "_longest", _manifests.Manifest())
        with LiveStudy().open_dataset(api) as dataset:
            loaded = {
                name: dataset[name].values for name in dataset.variables if "depth_" not in name
            }
        return loaded.get("depth")

    monkeypatch.setattr(api, "_get", get)
    true_maps = read()
    target = next(target for target in answers if target.startswith("/v1/" + route))
    refused = 0
    for answers[target] in damaged(answers[target], is_framed=route in ("mesh", "maps")):
        try:
            maps = read()
        except quorra.QuorraError:
            refused += 1
        else:
            assert route != "maps" or (maps == true_maps).all()
    assert refused > 0
