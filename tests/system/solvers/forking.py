"""forking.py DIR HABIT: run 0, whose solver starts children between its steps."""

import multiprocessing
import os
import signal
import subprocess
import sys
from typing import Callable

import numpy as np

import quorra
from support.solvers import CELLS, STEPS, send_steps

folder, habit = sys.argv[1:]


def fork(then: Callable[[], object]) -> None:
    if (child := os.fork()) == 0:
        then()
        sys.exit(0)
    assert os.waitpid(child, 0)[1] == 0


def use_inherited(run: quorra.Run) -> None:
    for call in lambda: send_steps(run, [0]), run.finish:
        try:
            call()
            sys.exit("the child's call succeeded")
        except quorra.BadInput as error:
            assert "forked child" in str(error)
    run.abandon("the child gives up")


def whole_run(run_id: int) -> None:
    with quorra.attach(np.arange(CELLS), dir=folder, run=run_id) as run:
        send_steps(run)


def solve() -> None:
    with quorra.attach(np.arange(CELLS), dir=folder, run=0) as run:
        for step in range(STEPS):
            send_steps(run, [step])
            fork(lambda: None)
            fork(lambda: use_inherited(run))
            assert os.system("true") == 0
        if habit == "pool":
            with multiprocessing.get_context("fork").Pool(2) as pool:
                pool.map(whole_run, [1, 2, 3])
        elif habit == "outlive":
            # Both children last until the test closes their input.
            subprocess.Popen(["cat"])
            if os.fork() == 0:
                print("forked", flush=True)
                sys.stdin.read()
                return
            os.kill(os.getpid(), signal.SIGKILL)
        elif os.fork() == 0:
            return  # leaves the block with every step sent, as if to finish
        else:
            assert os.wait()[1] == 0
            if habit == "give_up":
                run.abandon("the parent gives up")


solve()
