"""Random projects, and what their commands give by hand in a private copy.

A project's script writes its parameter to some inputs, reads some others, and sends a checksum of
what it read. Its mode says what it may use, and what the study file names:

- any: any path, whether or not anything names it;
- named: `links` lists what it uses in the study file's folder, as the guide asks;
- dot: any path, and `links` is ["."];
- beside: it lies beside the study file, and reaches everything from its own path;
- unpack: it begins with `cp -r case/* .`, and then uses those copies;
- leftovers: it may use its own output, if a trial has left that.

In the mode CONTINUED it is like `named`, but takes several jobs, each of which sends one step.
"""

import contextlib
import os
import random
import shutil
import subprocess
import sys
from pathlib import Path
from typing import Any, Iterator

MODES = ["any", "named", "dot", "beside", "unpack", "leftovers"]
CONTINUED = "continued"
INFLOWS = [101, 102, 103]
HOME = "lab/team/project"

SEND = """import os, sys
if "QUORRA_RUN" not in os.environ:
    sys.exit(print("value", sys.argv[1]))
import quorra
with quorra.attach([0, 1]) as run:
    run.send("depth", 0, [float(sys.argv[1])] * 2)
"""
READS = [
    "cat {file}",
    "cat {folder}/*.txt",
    "ls {folder} | grep txt",
    "find {folder} -name '*.txt' -exec cat {{}} + | sort",
    "find {folder}/ -type f -name '*.txt' | wc -l",
    "grep -rh --include='*.txt' . {folder} | sort",
    "[ -f {file} ] && cat {file} || echo none",
    "(cd {folder} && cat ./*.txt)",
    'python3 -S -c \'import os, sys; print(sum(n[-4:] == ".txt" for d in os.walk(sys.argv[1]) '
    "for n in d[2]))' {folder}",
]
# Not --follow-symlinks, with which sed 4.9 fails on a long path, even by hand.
WRITES = ["echo $q > {file}", "echo $q >> {file}", 'sed -i "s/^/$q/" "$(realpath {file})"']
RESUMES = ["[ -f state ] || echo $q > state", "echo $q >> state", "echo $q > state"]

SEND_ONE_STEP = """import os, pathlib, sys
checkpoint = pathlib.Path(os.environ["QUORRA_RESTART_DIR"], "job")
job = int(checkpoint.read_text()) if checkpoint.exists() else 0
if "QUORRA_RUN" not in os.environ:
    checkpoint.write_text(str(job + 1))
    sys.exit(print("value", sys.argv[1]))
import quorra
with quorra.attach([0, 1]) as run:
    if job:
        run.resume(job)
    run.send("depth", job, [float(sys.argv[1])] * 2)
    if job + 1 < int(os.environ["JOBS"]):
        run.save(job + 1)
        checkpoint.write_text(str(job + 1))
        endings = dict(enumerate(os.environ["ENDINGS"].split(), 1))
        ending = endings.get(int(os.environ["QUORRA_ATTEMPT"]))
        if ending == "lost" and os.environ["QUORRA_RUN"] == "0":
            # As if on another machine: no launcher sees it end, and its mark is not this one's.
            for presence in checkpoint.parent.parent.glob(".jobs/[0-9]*"):
                (presence / "elsewhere").touch()
            watcher = pathlib.Path(f"/proc/{os.getsid(0)}/stat").read_text()
            os.kill(int(watcher.rpartition(")")[2].split()[1]), 9)
        if ending in ("killed", "lost"):
            os.killpg(0, 9)
        sys.exit(75)
"""
# What a job may do to the files that the next one finds. `own` is also read by each.
BETWEEN_JOBS = [
    "printf 'own: %s\\n\\tcat $< >$@\\n' {file} | make -sf - && echo $q >> own",
    "cat {file} > same; tr 0-8 1-9 < {file} > other; touch -r {file} other; cp -p other {file}",
    "rm -f *.log",
    '[ -f "$R/path" ] || realpath {file} > "$R/path"; echo $q >> "$(cat "$R/path")"',
    '[ -f deck ] || echo "$PWD/own" > deck; echo $q >> "$(cat deck)"',
    "[ -L own ] || ln -sf $(realpath {file}) own",
    "rm -f {file}",
    "[ -x {file} ] && echo runs >> own; chmod +x {file}",
    "[ -d out ] || mkdir out; echo $q >> out/state; cat out/state >> own",
    "[ -d fixed ] || {{ mkdir fixed; echo $q > fixed/own; chmod 555 fixed; }}; ls fixed >> own",
    "ln -f $(realpath {file}) hard; echo $q >> hard",
    "[ ! -f hard ] || echo $job >> hard",
]


def make(seed: int, mode: str, top: Path) -> tuple[dict[str, Any], list[str]]:
    """Returns the keys of [runs], and the files that have a placeholder."""
    pick = random.Random(seed)
    home = top / HOME
    is_continued, mode = mode == CONTINUED, mode.replace(CONTINUED, "named")
    pool = ["case", "case/0", "forcing", "common", ".cache", "../shelf", "../../data", "bulk"]
    folders = [".", "case", *pick.sample(pool[1:], 4)]
    files = []
    for folder in folders:
        (home / folder).mkdir(parents=True, exist_ok=True)
        for name in pick.sample("abcd", pick.randint(1, 3)):
            files.append(os.path.normpath(f"{folder}/{name}.txt"))
            (home / files[-1]).write_text(f"{pick.randrange(10**6)}\n")
    for number in range(2100 if "bulk" in folders else 0):
        (home / f"bulk/{number}.dat").touch()
    for number in range(pick.randint(0, 3)):
        folder = pick.choice(folders)
        target = pick.choice(files if pick.random() < 0.6 else folders)
        link = os.path.normpath(f"{folder}/link{number}{'.txt' if target in files else ''}")
        real = (home / target).resolve()
        way = os.path.relpath(real, (home / link).parent.resolve())
        (home / link).symlink_to(real if pick.random() < 0.25 else way)
        (files if target in files else folders).append(link)

    inner = [one for one in folders + files if one[0] != "." and "link" not in one]
    runs: dict[str, Any] = {
        "links": pick.sample(inner, min(len(inner), pick.randint(0, 2))),
        "templates": [],
    }
    filled = []
    if pick.random() < 0.4:
        filled.append(pick.choice([one for one in files if one.startswith("case/")][:1]))
        (home / filled[0]).write_text("{inflow}\n")
        runs["templates"] = [pick.choice(["case", filled[0]])]
        runs["links"] = [one for one in runs["links"] if not one.startswith("case")]

    script = pick.choice(["run.sh", "run.sh", "bin/run.sh", "case/run.sh"])
    script = "run.sh" if mode == "beside" else script
    arguments: list[str] = []
    if mode == "unpack":
        runs["links"] = [] if runs["templates"] == ["case"] else ["case"]
        files = [one.removeprefix("case/") for one in files if one.startswith("case/")]
        folders = [one.removeprefix("case/") for one in folders if one.startswith("case")]

    def spelt(path: str) -> str:
        how = pick.choice(["here", "here", "script", "argument", "hidden"])
        first = path.split("/")[0]
        if mode in ("beside", "unpack"):
            how = "script" if mode == "beside" else "here"
        elif mode == "named" and first == "..":
            how = pick.choice(["script", "argument"])
        elif mode == "named" and first not in runs["links"] + runs["templates"]:
            runs["links"].append(first)
        if how == "argument":
            arguments.append(path)
            return f'"${len(arguments) + 1}"'
        if how == "script":
            return f'"$(dirname "$0")"/{os.path.relpath(path, os.path.dirname(script) or ".")}'
        return f'"$(echo {path[::-1]} | rev)"' if how == "hidden" else path

    def line(forms: list[str]) -> str:
        form = pick.choice(forms)
        if "{file}" in form:
            return form.format(file=spelt(pick.choice(files)))
        return form.format(folder=spelt(pick.choice(folders)))

    writes = [line(WRITES) for _ in range(0 if mode == "leftovers" else pick.choice([0, 1, 1, 2]))]
    if mode == "leftovers":
        writes = [pick.choice(RESUMES)]
    writes = ["cp -r case/* ."] * (mode == "unpack") + writes
    reads = (
        ["cat state"] if mode == "leftovers" else [line(READS) for _ in range(pick.randint(1, 3))]
    )
    if is_continued:
        when = ["true", "true", "[ $job = 0 ]", "[ $job = 1 ]"]
        steps = [line(BETWEEN_JOBS) for _ in range(pick.randint(2, 5))]
        writes = [f"if {pick.choice(when)}; then {one}; fi" for one in writes + steps]
        writes.insert(0, 'R=$QUORRA_RESTART_DIR; job=$(cat "$R/job" || echo 0)')
        writes.append(f"echo $job >> {spelt('case')}/result-$q.csv")
        reads.append("cat own")
    (top / "send.py").write_text(SEND_ONE_STEP if is_continued else SEND)
    (home / script).parent.mkdir(exist_ok=True)
    (home / script).write_text(
        "\n".join(
            ["#!/bin/sh", "q=$1", *writes, '[ -z "$QUORRA_RUN" ] || sleep 0.2', "sum=$({", *reads]
            + ["} | cksum)", f"{sys.executable} {top}/send.py $((${{sum% *}} % 1000000))\n"]
        )
    )
    (home / script).chmod(0o755)
    words = [f"./{script}", "{inflow}", *arguments]
    forms = [words, ["sh", script, *words[1:]], ["sh", "-c", " ".join(words) + " 2>&1"]]
    if mode == "dot":
        runs["links"] = ["."]
    return runs | {"command": pick.choice(forms)}, filled


def by_hand(lab: Path, command: list[str], inflow: int) -> float:
    words = [word.replace("{inflow}", str(inflow)) for word in command]
    done = subprocess.run(words, cwd=lab / HOME, capture_output=True, text=True, timeout=60)
    return float(done.stdout.split()[-1])


@contextlib.contextmanager
def private_copy(top: Path, filled: list[str], inflow: int) -> Iterator[Path]:
    copy = top / "copy"
    copy.mkdir()
    subprocess.run(["cp", "-a", top / "lab", copy], check=True)
    for link in copy.rglob("link*"):
        if os.readlink(link).startswith("/"):
            target = os.readlink(link).replace(str(top), str(copy))
            link.unlink()
            link.symlink_to(target)
    for name in filled:
        (copy / HOME / name).write_text(f"{inflow}\n")
    try:
        yield copy
    finally:
        subprocess.run(["chmod", "-R", "u+w", copy], check=True)
        shutil.rmtree(copy)


def in_a_copy(top: Path, command: list[str], filled: list[str], inflow: int) -> float:
    with private_copy(top, filled, inflow) as copy:
        return by_hand(copy, command, inflow)


def jobs_in_a_copy(
    top: Path, command: list[str], filled: list[str], inflow: int, jobs: int
) -> list[float]:
    with private_copy(top, filled, inflow) as copy:
        (restart_dir := copy / "restart").mkdir()
        command = ["env", f"QUORRA_RESTART_DIR={restart_dir}", *command]
        return [by_hand(copy, command, inflow) for _ in range(jobs)]
