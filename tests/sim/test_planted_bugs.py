"""The simulation can fail. Each bug here is planted in a copy of one source file, which is linked
in place of the original, and some seed must then break the promise that the bug betrays."""

import json
import re
import subprocess
from dataclasses import dataclass
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parents[2]
BUILD = ROOT / "build"
SEEDS = 2400  # the ones that every test run tries on the real code


@dataclass
class Bug:
    file: str
    sound: str
    planted: str
    promise: str


BUGS = {
    "acknowledging before the sync": Bug(
        "store/shard_store.cpp", "log->sync();", "", "durable when shown"
    ),
    # The state built for a proposal that failed is kept, and the next proposal is folded into it.
    "folding a run twice": Bug(
        "rank/shard.cpp",
        "QUORRA_CHECK(is_decided(current_));",
        """if (prepared_ && prepared_->epoch == proposal.epoch) {
             current_ = std::make_shared<ShardState>(ShardState{
                 current_->epoch, current_->proposal, prepared_->runs, prepared_->slabs});
           }""",
        "bit for bit",
    ),
    # A half-filled slot is put aside, and given uncleared to the next attempt that needs one.
    "keeping a dead attempt's steps": Bug(
        "rank/staging.cpp",
        "if (std::exchange(slot->second.chosen, false)) {",
        """static std::unordered_map<Staging*, Slot> spare;
           if (tenancies_ == 1) spare.erase(this);
           Slot& now = slot->second;
           const bool begun = !primaries_.empty() && now.run->held(0) > 0;
           if (!now.chosen && begun && !now.run->whole()) spare[this] = now;
           if (now.chosen && !begun && spare[this].run) {
             now.run = std::make_shared<StagedRun>(*std::exchange(spare[this].run, {}), primaries_);
           }
           if (std::exchange(slot->second.chosen, false)) {""",
        "bit for bit",
    ),
    # A primary answers from its newest state, whichever epoch the other shards were read at.
    "answering from two epochs": Bug(
        "rank/reads.cpp",
        "const Shard& shard = found->second;",
        """const Shard& shard = found->second;
           if (shard.in_memory(ledger.epoch(), ledger.at(ledger.epoch()).proposal)) {
             read.epoch = ledger.epoch();
             read.proposal = ledger.at(read.epoch).proposal;
           }""",
        "bit for bit",
    ),
    "trusting an old disk's shards": Bug(
        "store/shard_store.cpp",
        "if (base + recipe.records.size() < epoch) return std::nullopt;",
        "if (recipe.records.empty() && base < epoch) return std::nullopt;",
        "bit for bit",
    ),
    "trusting an old disk's ledger": Bug(
        "ledger/electorate.cpp",
        "(blank + unvouched,",
        "(blank,",
        "never stale",
    ),
}


def shell(command: str) -> str:
    return subprocess.run(
        command, shell=True, cwd=BUILD, check=True, stdout=subprocess.PIPE, text=True
    ).stdout


def build_with(bug: Bug, folder: Path) -> Path:
    original = ROOT / "src" / bug.file
    text = original.read_text()
    assert text.count(bug.sound) == 1, f"{bug.file} has changed: plant this bug afresh"
    source, compiled, program = (folder / name for name in ("bug.cpp", "bug.o", "quorra-sim"))
    source.write_text(text.replace(bug.sound, bug.planted))

    commands = json.loads((BUILD / "compile_commands.json").read_text())
    compiler = next(each["command"] for each in commands if Path(each["file"]) == original)
    shell(f"{compiler.split(' -o ')[0]} -w -O0 -g0 -o {compiled} -c {source}")
    # The original is in a static library, which the linker then has no reason to take it from.
    linker = shell("ninja -t commands quorra-sim").splitlines()[-1]
    shell(linker.replace("-o bin/quorra-sim", f"{compiled} -o {program}"))
    return program


@pytest.mark.parametrize("name", BUGS)
def test_simulation_catches(name: str, tmp_path: Path) -> None:
    bug = BUGS[name]
    program = build_with(bug, tmp_path)
    seed = 1
    while seed <= SEEDS:
        command = f"{program} --seed {seed} --count {SEEDS + 1 - seed} --most-failures 1"
        report = subprocess.run(command.split(), capture_output=True, text=True).stdout
        print(report)
        failure = re.match(r"seed (\d+): ([^:\n]*)", report)
        assert failure, "no seed broke the promise"
        if failure[2] == bug.promise:
            return
        seed = int(failure[1]) + 1
    pytest.fail("no seed broke the promise")
