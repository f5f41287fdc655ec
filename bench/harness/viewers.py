"""People watching a study, who mostly ask for the same few timesteps."""

import random
import time
from typing import Any

from harness.answers import check_manifest
from harness.attempts import percentile
from harness.meter import Repeater
from harness.study import Study
from harness.workload import Figures, WrongAnswer

_HOT_SHARE = 0.8


class Viewers:
    """Each asks for a map, whole unless `request` narrows it, every `pause_s` until stopped."""

    def __init__(self, study: Study, count: int, pause_s: float = 1, **request: Any) -> None:
        self._study = study
        self._request = request
        self._times: list[float] = []
        self._longest: list[int] = []
        self._viewers = [
            Repeater(random.uniform(0.9, 1.1) * pause_s, self._look) for _ in range(count)
        ]

    def stop(self) -> Figures:
        for viewer in self._viewers:
            viewer.stop()
        if not self._times:
            return {}
        return {"maps_viewed": len(self._times), "map_p99_s": percentile(self._times, 99)}

    def _look(self) -> None:
        steps = self._study.workload.steps
        hot = random.choice([steps // 3, steps // 2, steps - 1])
        step = hot if random.random() < _HOT_SHARE else random.randrange(steps)
        before, began = self._longest, time.monotonic()
        header, _ = self._study.api.maps(steps=step, **self._request)
        self._times.append(time.monotonic() - began)

        manifest = header["manifest"]
        check_manifest(manifest, set(manifest))
        if manifest[: len(before)] != before:
            raise WrongAnswer(f"the manifest of epoch {header['epoch']} dropped an earlier run")
        self._longest = max(self._longest, manifest, key=len)
