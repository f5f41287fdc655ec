"""Answers name their manifest, and readers fetch only the runs that they lack."""

import itertools
import zlib
from typing import Any
from urllib.parse import parse_qsl, urlsplit

import numpy as np
import pytest

import quorra
from quorra import _api, _manifests
from support.studies import manifest_of
from support.browser import Browser
from support.cluster import MakeCluster
from support.studies import play
from support.viewer import Viewer, page_link

STUDY = {
    "gauges": [7],
    "mesh": {"shape": [50, 20]},
    "parameters": {"inflow": {"distribution": "uniform", "min": 1, "max": 2}},
}


def test_every_answer_names_its_manifest_and_any_end_of_that_can_be_had(
    make_cluster: MakeCluster,
) -> None:
    cluster, runs = make_cluster(STUDY).up(), [5, 2, 19, 0]
    play(cluster, runs)
    api = Viewer(cluster)
    routes = ["/v1/maps/depth?cells=3&format=json&", "/v1/gauges/depth?", "/v1/snapshot?"]
    for route, epoch in itertools.product(routes, [0, 3, None]):
        target = route if epoch is None else f"{route}epoch={epoch}&"
        whole, named = api.json(target + "manifest=true"), api.json(target + "manifest=digest")
        assert whole.pop("manifest") == runs[:epoch]
        assert named | {"bookmark": ""} == whole | {"bookmark": ""}
        assert named["manifest_digest"] == zlib.crc32(np.array(runs[:epoch], "<u4").data)

    part = api.json("/v1/manifest?epoch=3&first=1&parameters=true")
    inflows = [api.json(f"/v1/runs/{run}")["parameters"]["inflow"] for run in runs[1:3]]
    assert (part["runs"], part["run_ids"], part["parameters"]) == (3, [2, 19], {"inflow": inflows})
    assert api.json("/v1/manifest?first=4")["run_ids"] == []
    assert api.request("/v1/manifest?epoch=3&first=4")[0] == 400
    assert api.request("/v1/manifest?epoch=5")[0] == 404
    assert api.json("/v1/epochs?first=3") == {"runs": [3, 4]}


def test_a_choice_of_states_lists_just_the_runs_in_them(make_cluster: MakeCluster) -> None:
    cluster = make_cluster({"runs": {"max_attempts": 2}}).up()
    api = Viewer(cluster)

    def claim(runs: list[int], attempt: int, lose: bool) -> None:
        attempts = [{"run": run, "attempt": attempt} for run in runs]
        api.json("/v1/claims", {"claims": [{**one, "owner": "test"} for one in attempts]})
        if lose:
            api.json("/v1/fences", {"fences": [{**one, "reason": "lost"} for one in attempts]})

    claim([1, 4, 8, 12], 1, lose=True)
    claim([4], 2, lose=True)
    claim([8], 2, lose=False)
    claim([0, 19], 1, lose=False)
    api.json("/v1/cancellations", {"runs": [15, 16]})
    api.json("/v1/retries", {"runs": [16]})
    play(cluster, [12, 6])
    tags = {
        run["run"]: {
            run["state"],
            *("resubmitted" for a in run["attempts"] if a["state"] == "fenced"),
        }
        for run in (api.json(f"/v1/runs/{run}") for run in range(20))
    }
    states = ["waiting", "running", "committed", "failed", "resubmitted"]
    assert set().union(*tags.values()) == set(states)
    for chosen, first in itertools.product(itertools.product(states, repeat=2), [0, 7, 25]):
        page = api.json(f"/v1/runs?state={','.join(chosen)}&first={first}")
        expected = [run for run in range(first, 20) if tags[run] & set(chosen)]
        assert ([run["run"] for run in page["runs"]], page["next"]) == (expected, None)


def test_python_fetches_only_new_runs_unless_its_own_prove_wrong(
    make_cluster: MakeCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    cluster = make_cluster(STUDY).up()
    fetched: list[int] = []
    ask = _api.Api.json

    def watched(api: _api.Api, target: str) -> Any:
        answer = ask(api, target)
        assert "manifest" not in answer and not target.startswith("/v1/runs")
        fetched.extend(answer.get("run_ids", []))
        return answer

    def check_opens_with(runs: list[int]) -> None:
        inflows = [Viewer(cluster).json(f"/v1/runs/{run}")["parameters"]["inflow"] for run in runs]
        with quorra.open(cluster.dir).load() as maps:
            assert (manifest_of(maps), list(maps.parameter_inflow.sel(run=runs))) == (runs, inflows)

    monkeypatch.setattr(_api.Api, "json", watched)
    play(cluster, [5, 2])
    check_opens_with([5, 2])
    play(cluster, [9])
    check_opens_with([5, 2, 9])
    assert fetched == [5, 2, 9]
    # As if the study had been restored to its first run, and had gone another way since.
    monkeypatch.setattr(_manifests, "_longest", _manifests._longest._replace(ids=[5, 9, 2]))
    check_opens_with([5, 2, 9])


def test_the_page_fetches_only_new_runs(make_cluster: MakeCluster, page: Browser) -> None:
    cluster = make_cluster(STUDY).up()
    play(cluster, [7, 2, 3])
    page.open(page_link(cluster) + "#cell=7")
    page.script("performance.setResourceTimingBufferSize(1e6)")
    page.wait_for_text("manifest-runs", "2–3, 7")
    play(cluster, [4])
    page.wait_for_text("manifest-runs", "2–4, 7")
    urls = page.script("return performance.getEntriesByType('resource').map(({name}) => name)")

    def asked(route: str, parameter: str) -> set[Any]:
        return {dict(parse_qsl(urlsplit(url).query)).get(parameter) for url in urls if route in url}

    assert asked("/v1/maps/", "manifest") == asked("/v1/gauges/", "manifest") == {"digest"}
    assert asked("/v1/manifest?epoch=4", "first") == {"3"}
