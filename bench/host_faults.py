"""One of 20 hosts, with 12 ranks each, is paused, killed or cut off, at a run a second. Needs root.

It shows how long runs wait, and how many shards move until the study is at rest again.
"""

import contextlib
import time
from dataclasses import dataclass
from typing import Callable, ContextManager, Iterator

from audit.rig.host import Host
from audit.rig.strikes import cut
from harness import Figures, note, percentile, run_benchmark
from harness.site import SiteWorkload, site
from harness.testbed import Testbed


@dataclass(frozen=True)
class HostFaults(SiteWorkload):
    hold_s: float = 15  # how long a fault lasts
    faults: str = "calm,paused,killed,cut_off"


@contextlib.contextmanager
def killed(host: Host) -> Iterator[None]:
    host.crash()
    yield
    host.boot()


_FAULTS: dict[str, Callable[[Testbed, Host], ContextManager[None]]] = {
    "calm": lambda bed, host: contextlib.nullcontext(),
    "paused": lambda bed, host: host.frozen(),
    "killed": lambda bed, host: killed(host),
    "cut_off": lambda bed, host: cut(host, bed.all_but(host)),
}


def measure(workload: HostFaults) -> Figures:
    spells = []
    with site(workload) as study:
        with study.solving():
            time.sleep(workload.seconds)
            # The last hosts have only ranks.
            for fault, host in zip(workload.faults.split(","), reversed(study.bed.hosts)):
                note(f"{time.strftime('%T')} {fault}")
                began = time.time()
                with study.counting() as events, _FAULTS[fault](study.bed, host):
                    time.sleep(workload.hold_s)
                waits = study.attempts().ending(began).ack_times()
                moves = events["primaries_lost"] + events["shards_moved"]
                spells.append(
                    {
                        "fault": fault,
                        "ack_p50_s": percentile(waits, 50),
                        "longest_wait_s": percentile(waits, 100),
                        "moves_per_lost_primary": moves / max(events["primaries_lost"], 1),
                        **events,
                    }
                )
        worst = ("longest_wait_s", "moves_per_lost_primary")
        return {
            **{figure: max(spell[figure] for spell in spells) for figure in worst},
            "runs_lost": study.attempts().figures()["runs_lost"],
            "faults": spells,
            **study.check(),
        }


if __name__ == "__main__":
    run_benchmark(measure, HostFaults())
