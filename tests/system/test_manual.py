"""Every example in the README and in the manual's pages for users works as it is printed.

- A TOML block is put into a whole study, which `quorra plan` must accept.
- A solver, which is Python that attaches or a line that feeds files, must get a run counted.
- Other Python, and commands, run in the page's order in a folder with small studies.
- A block that cannot be run so is in NOT_RUN, with the reason. It must still parse, and give
  `quorra` only options that it has.

The output that a page shows is from larger studies, and is not compared.
"""

import ast
import contextlib
import json
import re
import shlex
import shutil
import subprocess
import tomllib
from pathlib import Path
from typing import Any, Iterator

import pytest
import xarray

import quorra
from support.cluster import QUORRA, ROOT, TIMEOUT_S, to_toml
from support.manual import PAGES, Block, blocks_of
from support.manual_project import (
    BREACH,
    DRAWN,
    GRID,
    STUDIES,
    WEIGHTED,
    Keys,
    Project,
    joined,
)

NO_EXAMPLE = "text", "mermaid"  # output, tables, other programs' inputs, and figures
SHELLS = "sh", "console"

# A page, a text that picks out its blocks, and the reason, or the test that does the same.
NOT_RUN = [
    ("README.md", "scripts/demo", "it builds Quorra, and runs these very tests"),
    ("README.md", "quorra.attach", "tests/system/test_first_pages.py"),
    ("README.md", "river", "tests/system/test_first_pages.py"),
    ("start/install.md", "scripts/bundle", "tests/system/test_install.py"),
    ("start/install.md", "tar xf", "tests/system/test_install.py"),
    ("start/install.md", "cmake", "tests/system/test_install.py"),
    ("start/tutorial.md", "cp -r ~/quorra", "tests/system/test_install.py"),
    ("start/tutorial.md", "quorra.attach", "tests/system/test_whole_study.py"),
    ("start/tutorial.md", "report.py", "tests/system/test_whole_study.py"),
    ("start/tutorial.md", "losses.csv", "tests/system/test_whole_study.py"),
    ("start/tutorial.md", "plot.py", "tests/system/test_first_pages.py"),
    ("start/tutorial.md", ">>>", "tests/system/test_first_pages.py"),
    ("guide/cluster.md", "sbatch", "it needs a site's own Slurm"),
    ("guide/cluster.md", "#SBATCH", "it needs a site's own Slurm"),
    ("guide/cluster.md", "/scratch/$USER", "it reads the study that those batch jobs run"),
    ("guide/fields.md", "declare_footprint", "tests/system/test_footprints.py"),
    ("guide/python.md", "quorra.Study", "tests/system/test_python_study.py"),
    ("guide/sensitivity.md", "SALib", "SALib is not among the packages that the tests need"),
    ("operating/backups.md", "/local/data", "tests/audit/test_restoring.py"),
    ("operating/backups.md", "n01$", "it needs several hosts"),
    ("operating/servers.md", "n01$", "it needs several hosts"),
]

# The pages whose study.toml is not the plain levee breach.
WITH_RUN_7 = joined(BREACH, {"runs": {"count": 8}})
OWN_STUDY_FILES = {"hazard-maps": WEIGHTED, "run-files": WITH_RUN_7, "single-runs": WITH_RUN_7}

# What the reader's own solver would have.
STAND_INS = """
import os, pathlib, sys
import numpy as np, quorra
cell_ids, comm = np.arange(1000), None
xyz = np.column_stack([cell_ids + 0.5])
depths = iter([2.0, 1.0, 0.0, 0.0])
solve_next_step = lambda: np.full(1000, next(depths))

checkpoint = pathlib.Path(os.environ["QUORRA_RESTART_DIR"], "checkpoint")
checkpoint_exists = checkpoint.exists
write_checkpoint = lambda step: checkpoint.write_text(str(step))
time_is_short = lambda: model.step == 2

def load_checkpoint():
    model.step = int(checkpoint.read_text())
    return model.step

class model:
    step = 0
    is_done = lambda: model.step == 4
    def advance_and_send(run):
        run.send("depth", model.step, solve_next_step())
        model.step += 1
"""
SOLVERS_STUDY = {
    "name": "solver",
    "cells": 1000,
    "steps": 4,
    "mesh": {"shape": [1000]},
    "fields": {"depth": {"after_end": 0}},
    "runs": {"count": 1, "continue_codes": [75], "command": ["python3", "example.py"]},
}
FED_SOLVER = "#!/bin/sh\nfor n in $(seq 0 11); do cp trial/flood-$n.vtu out-$n.vtu; done\n"

# No example may reach beyond the test's own folder.
REACHES_OUT = re.compile(r"(^|[\s=])(~|/\w)|\b(sbatch|ssh|scp|sudo)\b|--host", re.MULTILINE)


def is_listed(block: Block, page: str, text: str) -> bool:
    is_code = block.language in ("python", *SHELLS)
    return is_code and block.page.removeprefix("docs/") == page and text in block.text


def lines_of(block: Block) -> list[str]:
    return block.code.replace("\\\n", " ").splitlines()


def succeed(project: Project, *command: str | Path) -> None:
    done = subprocess.run(
        command,
        cwd=project.home,
        env=project.environment,
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        timeout=2 * TIMEOUT_S,
    )
    assert done.returncode == 0, f"{command[-1]}\n{done.stdout}{done.stderr}"


def parse(project: Project, block: Block) -> None:
    if block.language == "python":
        ast.parse(block.code)
        return
    succeed(project, "bash", "-n", "-c", block.code)
    for line in lines_of(block):
        for name, rest in re.findall(r"(?<![/\w])quorra ([a-z]+)([^#&|;]*)", line):
            usage = subprocess.check_output([QUORRA, name, "--help"], text=True)
            assert f"quorra {name} " in usage, f"there is no command {name}: {line}"
            unknown = set(re.findall(r"--[a-z-]+", rest)) - set(re.findall(r"--[a-z-]+", usage))
            assert not unknown, f"{name} has no option {unknown}: {line}"


def study_around(part: Keys) -> Keys:
    """A study with all that the part may refer to."""
    if "name" in part:
        return part
    if "cells" in part:
        return joined({key: GRID[key] for key in GRID if key != "mesh"}, part)
    if "weights" in part:
        return joined(WEIGHTED, part)
    if "design" in part:
        return joined(GRID, part)
    if "mesh" in part or "gauges" in part:
        return joined(BREACH | {"gauges": {}}, part)
    return joined(GRID, DRAWN, {"fields": {"speed": {"units": "m/s"}}}, part)


def plan(project: Project, block: Block) -> None:
    (project.home / "part.toml").write_text(to_toml(study_around(tomllib.loads(block.text))))
    succeed(project, "quorra", "plan", "part.toml")


def count_a_run(project: Project, block: Block) -> None:
    if block.language == "python":
        (project.home / "example.py").write_text(STAND_INS + block.code)
        study = SOLVERS_STUDY
    else:
        (project.home / "solver").write_text(FED_SOLVER)
        (project.home / "solver").chmod(0o755)
        runs = {"count": 1, "links": ["trial"], "command": ["sh", "-c", block.code]}
        study = BREACH | {"runs": runs}
    cluster = project.cluster(f"solver-{len(list(project.home.glob('*/identity')))}")
    cluster.study_file.write_text(to_toml(study))
    assert "1 of 1 runs counted" in cluster.run().stdout


def provide(project: Project, block: Block) -> None:
    """Makes the studies that the block takes for granted."""
    named = set(re.findall(r"(?:--dir |--from |open\(\s*\"|ask\(\s*\")([\w.]+)", block.code))
    begun = set(re.findall(r"quorra (?:run|up) \S+ --dir (\w+)", block.code))
    for name in sorted(named - begun):
        if (project.home / name).exists():
            continue
        if name == "breach":
            project.start(name, project.study).run()
        elif name in STUDIES:
            project.start(name, STUDIES[name]).run()
        elif name == "maps.nc":
            project.start("breach", BREACH).run()
            shutil.copy(project.home / "breach/maps.nc", project.home)
        elif name == "elsewhere":  # has numbered its runs, and waits for their files
            project.start(name, GRID | {"runs": {"count": 2}})


def view(project: Project, line: str) -> None:
    """That command serves its page until it is stopped."""
    with subprocess.Popen(
        shlex.split(line, comments=True),
        cwd=project.home,
        env=project.environment,
        stdout=subprocess.PIPE,
        text=True,
    ) as viewer:
        try:
            assert viewer.stdout and any("http://" in printed for printed in viewer.stdout), line
        finally:
            viewer.terminate()


def run_commands(project: Project, block: Block) -> None:
    lines = lines_of(block)
    viewing = [line for line in lines if line.startswith("quorra view")]
    for line in viewing:
        view(project, line)
    script = "\n".join(line for line in lines if line not in viewing)
    succeed(project, "bash", "-e", "-o", "pipefail", "-c", script)


def run_python(block: Block, names: dict[str, Any]) -> None:
    """Maps are read lazily, so each one that a line only selects is loaded too."""
    for statement in ast.parse(block.code).body:
        if not isinstance(statement, ast.Expr):
            exec(ast.unparse(statement), names)
        elif isinstance(value := eval(ast.unparse(statement), names), xarray.DataArray):
            assert value.load().notnull().any(), ast.unparse(statement)


def check(project: Project, blocks: list[Block]) -> None:
    names: dict[str, Any] = {"quorra": quorra}
    for block in blocks:
        print(f"{block.page}:\n{block.text}")
        if block.language == "json":
            json.loads(block.text)
        elif block.language == "toml":
            plan(project, block)
        elif block.language not in ("python", *SHELLS):
            assert block.language in NO_EXAMPLE, "nothing checks a block in this language"
        elif any(is_listed(block, page, text) for page, text, _ in NOT_RUN):
            parse(project, block)
        elif block.language in SHELLS and (not block.code or REACHES_OUT.search(block.code)):
            raise AssertionError("these commands cannot be run here, so list them in NOT_RUN")
        elif re.search(r"quorra\.attach|quorra feed (?!--preview)", block.code):
            count_a_run(project, block)
        else:
            provide(project, block)
            if block.language == "python":
                run_python(block, names)
            else:
                run_commands(project, block)
    for value in names.values():
        if isinstance(value, xarray.Dataset):
            value.close()


@contextlib.contextmanager
def project_in(folder: Path, study: Keys = BREACH) -> Iterator[Project]:
    with contextlib.closing(Project(folder, study)) as project, contextlib.chdir(folder):
        yield project


@pytest.mark.parametrize("page", [page for page in PAGES if blocks_of(page)])
def test_the_examples_of_a_page_work(page: str, tmp_path: Path) -> None:
    with project_in(tmp_path, OWN_STUDY_FILES.get(Path(page).stem, BREACH)) as project:
        check(project, blocks_of(page))


def test_each_exception_names_a_block_and_a_test_that_exist() -> None:
    blocks = [block for page in PAGES for block in blocks_of(page)]
    for page, text, reason in NOT_RUN:
        assert any(is_listed(block, page, text) for block in blocks), (page, text)
        assert not reason.startswith("tests/") or (ROOT / reason).exists(), reason


@pytest.mark.parametrize(
    "language, text, complaint",
    [
        ("toml", "[fields.depth]\nabsolute_eror = 0.01\n", "absolute_eror"),
        ("sh", "quorra plan study.toml --quickly\n", "--quickly"),
        ("sh", "#SBATCH --nodes=2\nquorra launch --quickly\n", "has no option"),
        ("sh", "ls /scratch\n", "list them in NOT_RUN"),
        ("console", "quorra status\n", "list them in NOT_RUN"),
        ("", "quorra status\n", "nothing checks"),
    ],
)
def test_a_wrong_or_unclassified_example_fails(
    tmp_path: Path, language: str, text: str, complaint: str
) -> None:
    with project_in(tmp_path) as project, pytest.raises(AssertionError, match=complaint):
        check(project, [Block("docs/guide/cluster.md", language, text)])
