"""An epoch's runs and their parameters. A manifest only grows, so opening a study again fetches
only the runs that are new."""

from __future__ import annotations

import zlib
from typing import Any, NamedTuple

import numpy as np

from quorra._answers import require
from quorra._api import Api


class Manifest(NamedTuple):
    source: tuple[str, ...] = ()  # all that decides a run's parameters
    ids: list[int] = []
    columns: dict[str, list[Any]] = {}  # each parameter's values, in the order of the ids


_longest = Manifest()  # of the study that was opened last; it is replaced, and never changed


def fetch_manifest(api: Api, study: Any, snapshot: Any) -> Manifest:
    """The one that an answer of /v1/snapshot names."""
    global _longest
    source = (study["study_id"], str(snapshot.get("definition")), *study["parameters"])
    nothing = Manifest(source, [], {name: [] for name in study["parameters"]})
    known = last if (last := _longest).source == source else nothing
    manifest = _continued(api, known, snapshot)
    if not _is_named_by(manifest, snapshot):  # the study has been restored, or this is a copy
        manifest = _continued(api, nothing, snapshot)
    require(_is_named_by(manifest, snapshot), "/v1/manifest")
    require(len(set(manifest.ids)) == snapshot["runs"], "/v1/manifest")
    _longest = manifest
    return manifest


def _continued(api: Api, known: Manifest, snapshot: Any) -> Manifest:
    first = min(len(known.ids), snapshot["runs"])
    target = f"/v1/manifest?epoch={snapshot['epoch']}&first={first}"
    answer = api.json(target + ("&parameters=true" if known.columns else ""))
    ids, columns = answer["run_ids"], answer.get("parameters", {})
    require(len(ids) == snapshot["runs"] - first and columns.keys() >= known.columns.keys(), target)
    return Manifest(
        known.source,
        known.ids[:first] + ids,
        {name: values[:first] + columns[name] for name, values in known.columns.items()},
    )


def _is_named_by(manifest: Manifest, snapshot: Any) -> bool:
    return bool(zlib.crc32(np.array(manifest.ids, "<u4").data) == snapshot["manifest_digest"])
