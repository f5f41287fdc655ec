"""Plays the studies behind promises.md, and adds up what their records show.

It needs root. The log of every study is kept, and the record of each that broke a promise.
"""

import argparse
import json
import os
import random
import shutil
import subprocess
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from audit.lab.scenario import play_apart

# The ranks of each host, the options and the faults, as scenario.py takes them.
STUDIES = {
    "even": "2,2,2 seconds=3 at_random:10",
    "uneven": "2,1,1 seconds=3,data_dir=1,plain=1 at_random:10",
    "thin": "1,1,1 seconds=3 at_random:10",
    "two-hosts": """3,1 seconds=3 first_host_on_an_old_disk power:1:empty:no power:2:old:no
        blackout:old storm etcd_forgets stop_and_resume gone_and_remedied:1""",
    "shared": """1,1,1 seconds=3,shared=1 storm leader_wakes launchers_host_loses_power
        shared_disk_hangs:20 cut:leader stop_and_resume export_in_a_storm restored""",
    "old-disks": """2,2,2 seconds=3 old_disk_among_the_ignorant:cut old_disk_among_the_ignorant:off
        bits_flip restored power:any:empty""",
    "grown": "2 seconds=3 back_to_when_it_was_alone copies_are_apart host_gone:1",
    "from-one-rank": """1 seconds=3,replicas=null,data_dir=1 host_joins power:1:empty:no host_joins
        restored power:any:old""",
    "cuts": """2,2,2 seconds=3 one_returns_as_another_leaves cuts_in_turn lossy:any:30:10
        narrow_link again_and_again:cut:leader""",
    "partial-cuts": """3,1,1 seconds=3 cut:1:client lossy:leader:big:10 links_cut_at_random:3""",
    "calls": """2,2,2 seconds=3,failing_calls=1 locks_dropped calls_fail locks_dropped calls_fail
        stop_and_resume calls_fail blackout""",
    "elsewhere": """4 seconds=3,shared=1,failing_calls=1 resumed_elsewhere:3:stopped:1
        copies_are_apart locks_dropped cut:1 resumed_elsewhere:3:killed host_gone:leader
        resumed_elsewhere:2:killed:1 copies_are_apart""",
    "members": """1,1,1,1,1 seconds=3,replicas=3 several_cut host_drained:leader:dies
        power_as_a_host_joins host_gone copies_are_apart host_drained:any:leaders_lost""",
    "steered": """2,1,1 seconds=2,count=200,trend=1,max_attempts=4 steered_in_a_storm:400
        cancelled_in_a_storm largest_runs_fail extended_unawares:600""",
    "probes": """2,1,1 seconds=3,tls=true strangers bad_input another_study
        bookmark_from_the_future dataset_outlives_leaders all_paused budgets_are_kept
        solver_freezes_as_leaders_fail eavesdropped""",
    "one-host": """2 seconds=0.5,shared=1,descriptors=256,count=300 one_of_two_ranks_serves storm
        launchers_host_loses_power""",
    "quotas": """2,2,2 seconds=3,worn_disks=1 quota_spent:leader:rank every_quota_spent:2000000
        quota_spent:any:coordinator:50000 every_quota_spent quota_spent:any:etcd""",
    "sectors": """2,2,2 seconds=3,worn_disks=1 bad_sectors bad_sectors:leader:ranks:0.5:kill
        bad_sectors:any:anywhere:0.5 bad_sectors:leader:anywhere:1:kill stop_and_resume""",
    "memory": """2,2,2 seconds=3,cells=20000,count=250 allocations_fail killed_for_memory:leader
        allocations_fail:leader:coordinator allocations_fail:any:supervisor""",
    "shortages": """2,2,2 seconds=3,count=400,worn_disks=1 solvers_short_of_memory
        launchers_quota_spent replicas_changed:3+leaders_lost:3 replicas_changed:2+storm:10
        quota_spent:2:rank+leaders_lost:4 bad_sectors_meet_a_copy quota_spent:2+host_drained:2""",
    "shared-shortages": """1,1,1 seconds=3,count=300,worn_disks=1,shared=1
        every_quota_spent:1000000+leaders_lost:2 every_quota_spent killed_for_memory:any:0.5
        allocations_fail:any:coordinator+leaders_lost:3 stop_and_resume""",
    "overflow": """2,1,1 seconds=3,trend=1,count=500,wet_share=0.1,overflow_memory=2000
        overflow_is_spent""",
    "too-wet": """2,1,1 seconds=2,count=300,wet_share=0.05,trend=1,max_attempts=4 hurried storm:12:y
        largest_runs_fail blackout""",
    "timings": """2,2,2 seconds=2,cells=60000,bare=1,plain=1,checkpoint_log_ratio=2,count=700
        runs_are_not_stored failovers_are_quick""",
    "readers": "2,1,1 seconds=3 page_in_a_storm servers_go_back_unannounced other_releases",
    "batch": "2,1,1 seconds=3,shared=1,packed=1,count=150 jobs_cancelled",
    "unequal": """4,1,1 seconds=3,count=400 power:1:old power:1:empty
        old_disk_among_the_ignorant:cut ranks_go_back:etcd blackout:old host_gone:1""",
    "unequal-triple": """3,2,1 seconds=3,count=400,replicas=3,data_dir=1 power:1:old blackout:empty
        old_disk_among_the_ignorant:off cut:1:servers restored gone_and_remedied:1""",
    "old-folders": """1,1,1 seconds=3,count=300 ranks_go_back ranks_go_back:etcd
        gone_as_another_restarts""",
    "full-disks": """2,2,2 seconds=3,count=200 leaders_lost_on_full_disks:4 full_then_blackout
        maps_as_disks_run_short_in_turn""",
    "no-reserve": """2,2,2 seconds=3,worn_disks=1,no_reserve=1,count=200
        leaders_lost_on_full_disks:70""",
    "pins": "2,1,1 seconds=3,count=250,checkpoint_log_ratio=50 pin_outlasts_moves",
    "little-memory": "2,2,2 seconds=3,cells=100000,bare=1,host_mb=700,count=120 memory_is_kept",
    "links": """2,2,2 seconds=3,count=400 link_cut_and_leader_lost narrow_path:2:3
        link_cut_and_leader_lost:third again_and_again:disk again_and_again:pause:leader
        again_and_again:kill""",
    "compound": """2,2,2 seconds=3,count=400,failing_calls=1,worn_disks=1 calls_fail+storm:25
        locks_dropped+blackout bad_sectors:2+leaders_lost:3 quota_spent:3:rank+etcd_forgets
        stop_and_resume:power+locks_dropped calls_fail+leaders_lost:8""",
    "steered-restore": """2,1,1 seconds=2,count=300,trend=1,max_attempts=4,tls=true
        cancelled_in_a_storm restored cancelled_in_a_storm+etcd_forgets largest_runs_fail:0.4
        power:1:old extended_unawares:700""",
    "crowd": """16,16,16 seconds=30,cells=3000,concurrency=300,count=2400
        storm:20:y blackout leaders_lost:2 power:any:old one_rank_is_slow""",
    "elections": """16,16,16 seconds=30,cells=3000,concurrency=300,count=1500
        one_election one_election:cut one_election""",
    "twins": "2,2,2 seconds=20,concurrency=60,count=500 twins_as_leaders_die",
    "relays": "2,2,2 seconds=3,count=200 calls_are_swallowed calls_are_swallowed:rank",
    "first-disks": """2,2,2 seconds=3,count=200 first_disk_returns:1 stop_and_resume
        first_disk_returns:2 restored host_drained:2""",
    "first-disks-cut": """2,2,2 seconds=3,count=200 first_disk_returns:1 stop_and_resume
        first_disk_returns:2:cut first_disk_returns:1:cut restored host_drained:2""",
    "weights": """2,1,1 seconds=2,count=400,weighted=1 reweighted export_in_a_storm leader_wakes
        reweighted:1 stop_and_resume:power""",
    "scenarios": """2,2,2 seconds=1,count=600,scenarios=3,trend=1 storm:15:y power:leader:empty
        export_in_a_storm blackout:old host_joins bits_flip""",
    "long-runs": """2,1,1 seconds=3,count=250,long_runs=1 storm:15:y launcher_killed blackout:old
        launchers_host_loses_power stop_and_resume again_and_again:kill""",
    "all-together": """2,2,2 seconds=2,count=500,scenarios=2,weighted=1,long_runs=1,alike=1
        storm:15:y reweighted:2 disks_lost restored host_gone""",
    "leader-cut-off": """2,2,2 seconds=3,count=300 cut:leader:client cut:leader:servers
        cut:leader:all:in cut:leader:all:out leader_cannot_call leaders_api_is_shut
        leader_wakes:whole""",
    "replicas": """2,2,2 seconds=3,count=600,pin_lifetime="10s" replicas_changed_unseen:3
        disks_lost replicas_changed:2+storm:10 copies_number disks_lost
        replicas_changed:3+leaders_lost:4 replicas_changed_unseen:2 restored_across""",
    "many-edits": """2,1,1 seconds=3,count=400,pin_lifetime="10s" edits_as_nodes_fail disks_lost
        edits_as_nodes_fail:7 disks_lost""",
    "edits": """2,1,1 seconds=3,count=300,project=1 table_edited model_edited storm:12
        launcher_killed table_edited""",
    "snapshots": """2,2,2 seconds=2,count=600,fickle=1 reached:snapshot storm:15:y etcd_forgets
        power:leader:empty blackout:old ranks_go_back:etcd bits_flip full_then_blackout restored""",
    "bundles": """2,1,1 seconds=2,count=400,steps=34,alike=1 hurried
        reached:bundles:tiles:shared_log storm:15:y decays_while_stopped stop_and_resume:power
        host_joins blackout:old rank_held_down:any:0""",
    "plain-bundles": """2,1,1 seconds=2,count=400,alike=1,plain=1,fickle=1 hurried:40
        reached:bundles:shared_log:snapshot export_in_a_storm decays_while_stopped blackout:empty
        stop_and_resume:power disks_lost""",
    "absent-hosts": """2,2,2,2,2,2 seconds=3,count=500,alike=1,fickle=1 host_awaited
        host_awaited:cut:leaders_lost host_awaited:old:etcd_forgets host_awaited:empty
        host_awaited:same:blackout reached:snapshot two_hosts_gone_in_turn""",
    "five-hosts": "2,2,2,2,2 seconds=3,count=200 two_hosts_gone_in_turn:blackout",
    "mangled": """2,2,2 seconds=3,count=500,long_runs=1 links_reset bytes_mangled
        bytes_mangled:leader spills_damaged""",
    "kept-disk": "1,1,1 seconds=2,count=120,kept_disk=500000 one_disk_is_told kept_disk_is_spent",
    "stale-hosts": "2,2,2 seconds=3,count=300 edited_unawares backups_of_two_stops blackout",
    "bounds": """2,1,1 seconds=2,count=500,plain=1,shared=1 one_disk_is_told hurried:200
        page_gives_bounds""",
    "side-studies": """2,1,1 seconds=8,count=400 files_are_fed placeholders_are_filled
        saves_are_spoilt slots_are_private areas_and_times_are_edited exports_are_placed""",
    "files": """2,1,1 seconds=8,count=200 fields_are_computed tables_are_read
        exports_run_out_of_room low_levels_are_reweighted""",
    "decay": "2,1,1 seconds=1,count=600,plain=1" + " decays_while_stopped blackout:empty" * 4,
    "outages": "2 seconds=0.5,shared=1,count=900" + " one_of_two_ranks_serves" * 15,
    "slots": "2,1,1 seconds=8,count=200 slots_outlast_outages",
    "combinations": "2,1,1 seconds=8,count=300 options_are_combined",
    "one-of-two-drained": "2,2 seconds=2,count=200 host_drained:2:leaders_lost disks_lost",
    "short-runs": """2,1,1 seconds=5,count=200 runs_end_early:uneven:stopped
        runs_end_early:to_be_continued""",
    "early-signals": "2,1,1 seconds=5,count=100 runs_end_early:stopped_early",
    "piles": """1,1,1 seconds=0.3,cells=400000,bare=1,plain=1,count=300,concurrency=24
        handoffs_pile_up handoffs_pile_up:torn""",
}
# These begin on an earlier release, whose build is in $QUORRA_EARLIER_BUILD.
UPGRADES = {
    "upgrade": """2,2,2 seconds=3,count=400,earlier=1,pin_lifetime="10s" storm:10
        back_to_the_earlier_release etcd_forgets replicas_changed_unseen:3 disks_lost""",
    "upgrade-killed": """2,1,1 seconds=3,count=300,earlier=1,data_dir=1,pin_lifetime="10s"
        replicas_changed:3 replicas_changed:2 upgraded:killed copies_number storm:12:y
        blackout:old""",
    "upgrade-restore": """2,1,1 seconds=3,count=300,earlier=1,pin_lifetime="10s"
        restored_across:upgrade power:1:empty""",
    "upgrade-late": """2,2,2 seconds=2,count=400,earlier=1,fickle=1,trend=1 hurried reached:slots
        converted_while_late reached:tiles:snapshot:shared_log blackout:empty disks_lost""",
    "upgrade-weights": """2,2,2 seconds=3,count=500,earlier=1,unanalysed=1 hurried upgraded:killed
        earlier_release_boots weights_added reweighted:2 export_in_a_storm""",
}
STUDIES |= UPGRADES


def play(folder: Path, name: str, text: str) -> dict[str, Any]:
    ranks, options, *faults = text.split()
    log = folder / f"{name}.log"
    with open(log, "w") as file:
        options = f"seed={random.randrange(1 << 31)},{options}"
        print(ranks, options, *faults, file=file, flush=True)
        names = ",".join([*faults, "finish"])
        play_apart(folder / name, ranks, options, names, stdout=file, stderr=subprocess.STDOUT)
    _, found, line = log.read_text(errors="replace").rpartition("\nRESULT ")
    result = json.loads(line) if found else {"broken": [f"see {log}"], "scenarios that failed": 1}
    broken = result.pop("broken")
    if missed := result.get("faults that came too late"):
        broken.append(f"it ended before {missed} of its faults")
        result["scenarios that failed"] = 1
    print(f"{name}: {broken or 'held'}", flush=True)
    if not broken:
        shutil.rmtree(folder / name)
    return {"studies": 1, **result}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="for logs and records")
    parser.add_argument(
        "studies",
        nargs="*",
        help=f"some of {', '.join(STUDIES)}; or your own, like '2,2 shared=1 storm leaders_lost'",
    )
    parser.add_argument("--jobs", type=int, default=3, help="how many are played at once")
    options = parser.parse_args()
    studies = options.studies or list(STUDIES)
    totals: Counter[str] = Counter()
    upgrades = [study for study in studies if "earlier=1" in STUDIES.get(study, study)]
    if upgrades and not os.environ.get("QUORRA_EARLIER_BUILD"):
        why = f"{', '.join(upgrades)}: QUORRA_EARLIER_BUILD must name an earlier release's build"
        if options.studies:
            parser.error(f"cannot play {why}")
        print(f"LEFT OUT {why}", flush=True)
        totals["studies left out"] = len(upgrades)
        studies = [study for study in studies if study not in upgrades]
    options.folder.mkdir(parents=True, exist_ok=True)
    with ThreadPoolExecutor(options.jobs) as pool:
        playing = [
            pool.submit(
                play,
                options.folder.resolve(),
                study if study in STUDIES else f"own-{number}",
                STUDIES.get(study, study),
            )
            for number, study in enumerate(studies)
        ]
    for each in playing:
        totals.update(each.result())
    print(json.dumps(totals))
    return int(bool(totals["violations"] or totals["scenarios that failed"]))


if __name__ == "__main__":
    sys.exit(main())
