"""docs/reference/http-api.md, against real processes."""

import contextlib
import json
import re
import socket
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, Iterator

import numpy as np
import pytest

from support.cluster import Cluster, MakeCluster, wait_until
from support.reference import exact_quantiles
from support.strangers import other_authority
from support.studies import ENSEMBLE, check_live, play
from support.synthetic import Ensemble
from support.viewer import Viewer, page_link

RUNS = [5, 2, 9, 0, 7, 3]
PARAMETERS = {"inflow": {"distribution": "uniform", "min": 1, "max": 2}}


@pytest.fixture(scope="module")
def study(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    """For tests that change nothing."""
    changes = {"gauges": [7, 900], "mesh": {"shape": [20, 10, 5]}, "parameters": PARAMETERS}
    with Cluster(tmp_path_factory.mktemp("api"), changes) as cluster:
        play(cluster.up(), RUNS)
        yield cluster


def test_map_comes_with_its_manifest_and_any_statistic_is_bounded(study: Cluster) -> None:
    header, maps = Viewer(study).maps(statistics="p33.3,min,max,exceed:1", planes="lower,upper")
    assert (header["manifest"], header["epoch"]) == (RUNS, len(RUNS))
    steps, cells = np.indices((ENSEMBLE.steps, ENSEMBLE.cells))
    values = np.sort(ENSEMBLE.values(RUNS, cells, steps), axis=0)
    exact = np.array([values[1], values[0], values[-1], (values > 1).mean(axis=0)])
    assert np.all((maps[:, 0] <= exact) & (exact <= maps[:, 1]))
    np.testing.assert_allclose(maps[:, 0], exact, rtol=1e-5)


def test_windows_strides_and_boxes_are_parts_of_the_whole_map(study: Cluster) -> None:
    viewer = Viewer(study)
    assert check_live(study) == RUNS
    whole = viewer.maps()[1]
    for cells, part in [("999", np.s_[999:]), ("3:950:7", np.s_[3:950:7]), ("5:5", np.s_[:0])]:
        served = viewer.maps(cells=cells, steps="3,0:2")[1]
        np.testing.assert_array_equal(served, whole[:, :, [3, 0, 1], part])
    grid = whole.reshape(*whole.shape[:3], 5, 10, 20)
    boxes: list[tuple[str, Any]] = [
        ("1:18:3,2:9:2,1:4", np.s_[..., 1:4, 2:9:2, 1:18:3]),
        ("2:5,1:10,0:5", np.s_[..., :, 1:, 2:5]),
        ("0:20:2,0:10,2", np.s_[..., 2, :, ::2]),
        ("7,0:10:3,0:5", np.s_[..., :, ::3, 7]),
    ]
    for box, piece in boxes:
        served = viewer.maps(box=box)[1]
        np.testing.assert_array_equal(served, grid[piece].reshape(served.shape))
    assert viewer.json("/v1/maps/depth?cells=8&format=json")["values"] == whole[..., 8:9].tolist()


def test_earlier_epoch_is_answered_as_it_was(study: Cluster) -> None:
    viewer = Viewer(study)
    header, maps = viewer.maps(epoch=1, statistics="p50", steps=2)
    assert header["manifest"] == viewer.json("/v1/snapshot?epoch=1")["manifest"] == RUNS[:1]
    sent = ENSEMBLE.values(RUNS[:1], np.arange(ENSEMBLE.cells), 2)
    np.testing.assert_allclose(maps.ravel(), sent.ravel(), rtol=1e-6)
    assert np.isnan(viewer.maps(epoch=0)[1]).all()
    assert viewer.json("/v1/epochs") == {"runs": list(range(len(RUNS) + 1))}


def test_gauges_are_exact_and_the_error_is_stated(study: Cluster) -> None:
    viewer = Viewer(study)
    for gauge in viewer.json("/v1/gauges/depth")["gauges"]:
        values = ENSEMBLE.values(RUNS, gauge["cell"], np.arange(ENSEMBLE.steps))
        np.testing.assert_allclose(gauge["quantiles"], exact_quantiles(values), rtol=2e-7)
    report = viewer.json("/v1/accuracy")["fields"]["depth"]
    bounds = viewer.maps(planes="rank_error")[1]
    assert (report["series"], report["broken_intervals"]) == (bounds[0].size, 0)
    for row, bound in zip(report["percentiles"], bounds):
        assert row["bound"]["worst"] == pytest.approx(bound.max(), abs=1e-6)
        assert row["measured"]["series"] >= 2 * ENSEMBLE.steps
    assert "Rank error" in study.quorra("status").stdout
    convergence = viewer.json("/v1/convergence/depth")
    assert convergence["series"] > 0 and convergence["runs"][-1] == len(RUNS)
    assert 0 < convergence["change"][2][-1] < convergence["spread"]


def test_status_runs_and_metrics_agree(study: Cluster) -> None:
    viewer = Viewer(study)
    counts = viewer.json("/v1/status")["runs"]
    assert (counts["committed"], counts["waiting"]) == (len(RUNS), 20 - len(RUNS))
    page = viewer.json("/v1/runs?state=committed&first=1&limit=2")
    assert ([run["run"] for run in page["runs"]], page["next"]) == ([2, 3], 4)
    assert 1 <= viewer.json("/v1/runs/9")["parameters"]["inflow"] <= 2
    metrics = viewer.request("/metrics")[1].decode()
    assert f'quorra_runs{{state="committed"}} {len(RUNS)}\n' in metrics
    for line in metrics.splitlines():
        assert re.fullmatch(
            r'# (HELP|TYPE) quorra_\w+ .+|\w+(\{(\w+="[^"]*",?)+\})? [\d.e+-]+', line
        )


def test_bad_request_is_told_why(study: Cluster) -> None:
    viewer = Viewer(study)
    cases: list[tuple[str, Any, int, str]] = [
        ("/v1/maps/dept", None, 404, "Use one of: depth"),
        ("/v1/maps/depth?step=1", None, 400, "steps"),
        ("/v1/maps/depth?steps=4", None, 400, "from 0 to 3"),
        ("/v1/maps/depth?cells=9:3", None, 400, "ascending"),
        ("/v1/maps/depth?cells=0:9:0", None, 400, "stride"),
        ("/v1/maps/depth?box=1,2", None, 400, "each of its axes"),
        ("/v1/maps/depth?statistics=p100", None, 400, "min or max"),
        ("/v1/maps/depth?statistics=exceed:nan", None, 400, "finite"),
        ("/v1/maps/depth?manifest=false", None, 400, "manifest"),
        ("/v1/maps/depth?epoch=99", None, 404, "the newest is 6"),
        ("/v1/maps/%ff?%", None, 400, "hex"),
        ("/v1/maps/%ff", None, 404, "no field"),
        ("/v1/gauges/depth?cell=8", None, 404, "gauges"),
        ("/v1/runs/20", None, 404, "20 runs"),
        ("/v1/attempts?cursor=99", None, 400, "cursor"),
        ("/v2/status", None, 404, "http-api.md"),
        ("/v1/claims", None, 405, "POST"),
        ("/v1/claims", "{", 400, "body"),
        ("/v1/claims", "[" * 100_000, 400, "nested"),
        ("/v1/claims", " " * (2 << 20), 413, "Split"),
        ("/v1/claims", {"claims": [{"run": -1, "attempt": 1, "owner": "x"}]}, 400, "'run' is -1"),
        ("/v1/settings", {"run_count": 3}, 400, "never shrinks"),
        ("/v1/settings", {"run_count": 2**32}, 400, "from 0 to 4294967295"),
        ("/v1/settings", {"pause": True}, 400, "paused"),
        ("/v1/drain", {"rank": "nobody"}, 404, "nobody"),
        ("/v1/drain", {"rank": study.nodes("rank")[0]["name"]}, 400, "Add a rank"),
    ]
    for target, body, status, words in cases:
        got, answer = viewer.request(target, body)
        assert (got, words in json.loads(answer)["error"]) == (status, True), (target, answer)
    assert viewer.raw("\x16\x03nonsense\r\n\r\n").recv(12) == b"HTTP/1.1 400"


def test_nothing_is_shown_without_the_secret_and_the_link_only_reads(study: Cluster) -> None:
    link = page_link(study)
    prefix = link[link.index("/view/") : -1]
    for node in study.nodes("coordinator"):
        for token in ("", study.secret[:-1], study.secret[:32]):
            stranger = Viewer(study, node["url"], token)
            for target in ("/", "/v1/leader", "/v1/status", "/metrics", "/view//v1/maps/depth"):
                assert stranger.request(target)[0] == 401
        guest = Viewer(study, node["url"], "")
        assert b"<title>" in guest.request(prefix + "/")[1]
        assert guest.json(prefix + "/v1/snapshot")["manifest"] == RUNS
        assert guest.request(prefix + "/v1/settings", {"paused": True})[0] == 403
    assert study.secret not in link + study.log_tails(10_000)


def test_the_secret_is_accepted_only_over_https(study: Cluster) -> None:
    credential = f"Authorization: Bearer {study.secret}\r\n"
    for node in study.nodes("coordinator"):
        script = Viewer(study, node["url"])
        for request in (
            f"GET /v1/status HTTP/1.1\r\n{credential}\r\n",
            f"GET /view/{study.secret}/v1/status HTTP/1.1\r\n\r\n",
            f"POST /v1/settings HTTP/1.1\r\n{credential}Content-Length: 2\r\n\r\n{{}}",
        ):
            with script.raw(request) as plain, script.raw(request, secure=True) as secure:
                assert (plain.recv(12), secure.recv(12)) == (b"HTTP/1.1 403", b"HTTP/1.1 200")


def test_own_launcher_claims_fences_and_follows_through_a_standby(
    make_cluster: MakeCluster,
) -> None:
    cluster = make_cluster({"runs": {"max_attempts": 2}, "parameters": PARAMETERS}).up()
    standby = next(node for node in cluster.nodes("coordinator") if node["state"] == "standby")
    api = Viewer(cluster, standby["url"])
    granted = api.json("/v1/claims", {"count": 9, "owner": "me"})["granted"]
    assert len(granted) == cluster.study["runs"]["concurrency"]
    run = granted[0]["run"]
    assert granted[0]["parameters"] == api.json(f"/v1/runs/{run}")["parameters"]

    def claim(attempt: int, owner: str) -> int:
        body = {"claims": [{"run": run, "attempt": attempt, "owner": owner}]}
        return len(api.json("/v1/claims", body)["granted"])

    def fence(attempt: int) -> Any:
        body = {"fences": [{"run": run, "attempt": attempt, "reason": "exit code 139"}]}
        return api.json("/v1/fences", body)["attempts"][0]["run_state"]

    assert (claim(1, "me"), claim(1, "another"), claim(2, "me")) == (1, 0, 0)
    with ThreadPoolExecutor() as pool:
        news = pool.submit(api.json, "/v1/attempts?cursor=0&wait=10")
        assert fence(1) == "waiting"
        assert [(one["run"], one["reason"]) for one in news.result()["ended"]] == [
            (run, "exit code 139")
        ]
    assert (claim(2, "me"), fence(2)) == (1, "failed")
    counts = api.json("/v1/status")["runs"]
    assert [counts[key] for key in ("failed", "resubmitted", "running", "waiting")] == [1, 1, 3, 16]
    api.json("/v1/retries", {"runs": [run]})
    assert api.json("/v1/settings", {"paused": True, "run_count": 30})["run_count"] == 30
    assert claim(3, "me") == 0
    api.json("/v1/settings", {"paused": False})
    assert claim(3, "me") == 1


def test_changes_to_different_settings_at_once_all_stand(make_cluster: MakeCluster) -> None:
    api = Viewer(make_cluster().up())
    with ThreadPoolExecutor() as pool:
        for n in range(21, 41):
            wanted = {"run_count": n, "concurrency": n, "max_attempts": n, "paused": n % 2 == 0}
            changes = [{name: value} for name, value in wanted.items()]
            list(pool.map(lambda change: api.json("/v1/settings", change), changes))
            assert api.status()["settings"] == wanted


def test_map_is_whole_while_each_shard_has_a_copy(make_cluster: MakeCluster) -> None:
    cluster = make_cluster({"server": {"ranks": 3}}).up()
    play(cluster, range(3))
    viewer = Viewer(cluster)
    before = viewer.maps(statistics="p5,p50")[1]
    with cluster.held_down(cluster.nodes("rank")[0]["name"]):
        np.testing.assert_array_equal(viewer.maps(statistics="p50")[1][0], before[1])
    assert check_live(cluster) == [0, 1, 2]


def test_map_is_refused_while_a_shard_has_no_copy(make_cluster: MakeCluster) -> None:
    cluster = make_cluster({"server": {"ranks": 3}}).up()
    play(cluster, range(3))
    viewer = Viewer(cluster)
    viewer.maps(statistics="p5,p50")
    placement = viewer.json("/v1/holders")
    holders = {placement["ranks"][number] for number in placement["holders"][-1]}
    (spare,) = (name for name, address in placement["addresses"].items() if address not in holders)
    with contextlib.ExitStack() as down:
        with cluster.paused(spare):  # or it might copy the shard between the two deaths
            for name in sorted(placement["addresses"].keys() - {spare}):
                down.enter_context(cluster.held_down(name))
        status, answer = viewer.request("/v1/maps/depth")
        assert status == 503 and json.loads(answer)["error"]
        wait_until(lambda: viewer.json("/v1/status")["waiting_for"], "the status to say why")
    assert check_live(cluster) == [0, 1, 2]


def test_viewers_that_stall_or_trickle_hold_up_nobody(make_cluster: MakeCluster) -> None:
    ensemble = Ensemble("normal", cells=60_000, steps=4, seed=1)
    cluster = make_cluster({"cells": ensemble.cells}).up()
    play(cluster, [0], ensemble)
    viewer = Viewer(cluster)

    def huge(n: int) -> str:  # about 490 MB, so that three fill the budget
        wanted = "planes=estimate,lower,upper,rank_error&statistics=" + ",".join(
            ["min"] * (125 + n)
        )
        return f"/v1/maps/depth?{wanted}"

    with contextlib.ExitStack() as stack:

        def leave_open(text: str) -> socket.socket:
            return stack.enter_context(viewer.raw(text, secure=cluster.secret in text))

        credential = f"Authorization: Bearer {cluster.secret}\r\n"
        for n in range(3):
            stalled = leave_open(f"GET {huge(n)} HTTP/1.1\r\n{credential}\r\n")
            assert stalled.recv(12) == b"HTTP/1.1 200"
        for _ in range(600):  # more than the server keeps
            leave_open("GET /v1/status HTTP/1.1\r\nHost: ")
        for _ in range(50):
            leave_open(f"POST /v1/claims HTTP/1.1\r\n{credential}Content-Length: 999\r\n\r\n{{")

        play(cluster, [1], ensemble)
        assert viewer.framed(huge(3))[0]["manifest"] == [0, 1]
        held = re.findall(r"\nquorra_answer_bytes (\S+)", viewer.request("/metrics")[1].decode())
        assert float(held[0]) <= 1536 << 20


def test_api_is_https_when_tls_is_on(make_cluster: MakeCluster, tmp_path: Path) -> None:
    import quorra

    cluster = make_cluster({"server": {"tls": True}}).up()
    play(cluster, [4])
    assert check_live(cluster) == [4]
    link = page_link(cluster)
    for node in cluster.nodes("coordinator"):
        through = node["url"] + link[link.index("/view/") :]
        assert through.startswith("https://")
        assert list(quorra.open(through, authority=cluster.dir / "authority.pem").run) == [4]
        with pytest.raises(ConnectionError):
            Viewer(cluster, node["url"]).request("/v1/status")
    assert list(quorra.open(link).run) == [4]
    with pytest.raises(quorra.Unavailable, match="CERTIFICATE_VERIFY_FAILED"):
        quorra.open(link, authority=other_authority(tmp_path)[0], patience=0)
