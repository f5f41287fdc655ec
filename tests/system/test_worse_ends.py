"""Which end of a field is dangerous is certain, or else it is asked for."""

from typing import Any

import numpy as np
import pytest

import quorra
from support.cluster import Cluster, MakeCluster
from support.given_values import ONE_RANK, csv

KEPT: dict[str, Any] = {"keep_values": True}
RATES = {"return_periods": [100], "weights": {"table": "rates.csv", "columns": ["rate"]}}


def study_with(make_cluster: MakeCluster, fields: dict[str, Any], **more: Any) -> Cluster:
    study = {"cells": 2, "steps": 1, "mesh": {"shape": [2, 1]}, "runs": {"count": 4}}
    cluster = make_cluster(study | ONE_RANK | {"fields": fields} | more)
    (cluster.home / "rates.csv").write_text(csv({"rate": [0.01] * 4}))
    (cluster.home / "road.csv").write_text('name,WKT\nroad,"LINESTRING(0.2 0.5,1.8 0.5)"\n')
    return cluster


def send(cluster: Cluster) -> None:
    """The first cell has 1 to 4 in every field, and the second has 0."""
    for number in range(4):
        with quorra.attach([0, 1], dir=cluster.dir, run=number) as run:
            for name in run.fields:
                run.send(name, 0, [number + 1.0, 0])


@pytest.mark.parametrize(
    "fields, name, level",
    [
        ({"clearance": KEPT}, "clearance", 1),
        ({"level": KEPT, "max_depth": KEPT | {"expression": "12 - level"}}, "max_depth", 8),
    ],
)
def test_a_return_level_is_not_guessed(
    make_cluster: MakeCluster, fields: dict[str, Any], name: str, level: float
) -> None:
    cluster = study_with(make_cluster, fields, **RATES)
    refusal = cluster.quorra("up", cluster.study_file, check=False)
    assert refusal.returncode == 2 and f"fields.{name} " in refusal.stderr
    cluster.revise({"fields": fields | {name: fields[name] | {"low_is_worse": True}}})
    send(cluster.up())
    assert quorra.open(cluster.dir)[f"{name}_level"].values.ravel()[0] == level


def test_nor_when_the_rates_come_later(make_cluster: MakeCluster) -> None:
    cluster = study_with(make_cluster, {"clearance": KEPT}).up()
    send(cluster)
    cluster.revise(RATES | {"fields": {"clearance": KEPT}})
    refusal = cluster.quorra("reweight", cluster.study_file, check=False)
    assert refusal.returncode and "low_is_worse" in refusal.stderr
    cluster.revise({"fields": {"clearance": KEPT | {"low_is_worse": True}}})
    cluster.quorra("reweight", cluster.study_file)
    assert quorra.open(cluster.dir).clearance_level.values.ravel()[0] == 1


def test_a_question_takes_the_end_that_the_hazard_leads_to_and_says_which(
    make_cluster: MakeCluster,
) -> None:
    cluster = study_with(make_cluster, {"depth": KEPT, "speed": KEPT}, **RATES).up()
    send(cluster)
    right = {
        "(1 - depth)^2 * (depth > 1)": (9, "highest"),
        "abs(min(1 - depth, 0))": (3, "highest"),
        "max(5 - depth, 0)^2": (1, "lowest"),
        "depth < 2.5": (0, "lowest"),
        "where(depth > 2.5, 0, 30)": (0, "lowest"),
        "depth * speed": (16, "highest"),
    }
    texts = {f"e{i}": text for i, text in enumerate(right)}
    answer = quorra.ask(cluster.dir, expressions=texts, at=cluster.home / "road.csv")
    ends = dict(one.split(": ") for one in answer.worst_values.split("; "))
    assert {text: (answer[f"{e}_level"].item(), ends[e]) for e, text in texts.items()} == right

    mixed = {"gap": "2 * speed - depth"}
    with pytest.raises(quorra.BadInput, match="--low-is-worse gap"):
        quorra.ask(cluster.dir, expressions=mixed)
    for is_low, level in (True, 1), (False, 4):
        answer = quorra.ask(cluster.dir, expressions=mixed, low_is_worse={"gap": is_low})
        assert answer.gap_level.values.ravel()[0] == level


def test_a_feature_asks_only_if_it_has_cells_to_choose_from(make_cluster: MakeCluster) -> None:
    fields = {"clearance": KEPT, "level": KEPT, "room": KEPT | {"expression": "12 - level"}}
    cluster = study_with(make_cluster, fields).up()
    send(cluster)
    assert quorra.ask(cluster.dir, gauges={"a": (0.5, 0.5)}).clearance_max.item() == 4
    with pytest.raises(quorra.BadInput, match="--low-is-worse clearance"):
        quorra.ask(cluster.dir, at=cluster.home / "road.csv")
    road = quorra.ask(cluster.dir, at=cluster.home / "road.csv", low_is_worse={"clearance": True})
    assert (road.clearance_max.item(), road.room_min.item()) == (0, 8)


def test_a_mask_does_not_say_which_end_of_another_field_is_worse(make_cluster: MakeCluster) -> None:
    cluster = study_with(make_cluster, {"clearance": KEPT, "depth": KEPT}).up()
    send(cluster)
    road = cluster.home / "road.csv"
    for text in "where(depth > 0.1, clearance, 0)", "clearance * (depth > 0.1)":
        with pytest.raises(quorra.BadInput, match="--low-is-worse wet"):
            quorra.ask(cluster.dir, expressions={"wet": text}, at=road)
    answer = quorra.ask(cluster.dir, expressions={"wet": "depth * (clearance < 9)"}, at=road)
    assert answer.wet_max.item() == 4


def test_an_edit_cannot_move_dry_ground(make_cluster: MakeCluster) -> None:
    cluster = study_with(make_cluster, {"x": {"missing": 9999, "low_is_worse": False}}).up()
    cluster.revise({"fields": {"x": {"missing": 9999, "low_is_worse": True}}})
    refusal = cluster.quorra("up", cluster.study_file, check=False)
    assert refusal.returncode == 2 and "fields.x.low_is_worse" in refusal.stderr


@pytest.mark.parametrize("key", ["outside", "after_end"])
def test_a_usual_mark_is_not_taken_for_a_level(make_cluster: MakeCluster, key: str) -> None:
    cluster = study_with(make_cluster, {"level": {key: -9999}}, steps=2)
    refusal = cluster.quorra("up", cluster.study_file, check=False)
    assert refusal.returncode == 2 and "add missing = -9999" in refusal.stderr
    fields = {"level": {key: -9999, "missing": -9999}, "wet": {"total": "level + 1e4 > 0"}}
    cluster.revise({"fields": fields})
    ids = [0] if key == "outside" else [0, 1]
    with quorra.attach(ids, dir=cluster.up().dir, run=0) as run:
        if key == "after_end":
            run.ends_at("level", 0)
        for step in range(2 if key == "outside" else 1):
            run.send("level", step, np.ones(len(ids)))
    wet = quorra.open(cluster.dir).wet_max.values.ravel().tolist()
    assert wet == ([1, 1] if key == "outside" else [2, 0])
