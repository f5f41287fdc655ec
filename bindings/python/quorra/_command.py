"""The `quorra` program, and the command of that name that pip installs."""

import os
import shutil
import signal
import stat
import subprocess
import sys
import warnings
from pathlib import Path

from quorra.errors import QuorraError

_PACKAGE = Path(__file__).resolve().parent
_FROM_PIP = _PACKAGE / "bundle" / "bin" / "quorra"
_REFUSED, _OUTSIDE_STATED_ERROR = 2, 3  # exit codes


def _has_trusted_bin(prefix: Path) -> bool:
    """What lies above a lone copy of the package may be like /tmp."""
    try:
        folder, owner = prefix.stat(), (prefix / "bin").lstat().st_uid
    except OSError:
        return False
    trusted = 0, os.geteuid(), folder.st_uid, _PACKAGE.stat().st_uid
    return not folder.st_mode & stat.S_ISVTX or owner in trusted


def find_program() -> str | None:
    """The one that was installed with this package, or else any on the PATH."""
    prefix = _PACKAGE.parents[1:2] if _PACKAGE.parent.name == "python" else _PACKAGE.parents[3:4]
    beside_us = [
        _FROM_PIP.parent,
        *(folder / "bin" for folder in prefix if _has_trusted_bin(folder)),
    ]
    return shutil.which("quorra", path=os.pathsep.join([*map(str, beside_us), *os.get_exec_path()]))


def run_program(
    directory: Path, *arguments: str | Path, refusal: type[QuorraError] = QuorraError
) -> str:
    """Gives a command for that study, and returns its output. Raises `refusal` if it is refused."""
    program = find_program()
    if program is None:
        raise QuorraError(
            f"only the `quorra` program can start the study in {directory}, or tell whether its "
            "maps.nc is up to date.\n  Put it on the PATH, or open that file with xarray."
        )
    command = [program, *arguments, "--dir", directory]
    # An export that reads a GIS file then need not look for a Python.
    reads_files = any(str(one).startswith(("--at=", "--data=")) for one in arguments)
    environment = {"QUORRA_PYTHON": sys.executable, **os.environ} if reads_files else None
    done = subprocess.run(
        command, capture_output=True, text=True, stdin=subprocess.DEVNULL, env=environment
    )
    if done.returncode not in (0, _OUTSIDE_STATED_ERROR):
        kind = refusal if done.returncode == _REFUSED else QuorraError
        raise kind(done.stderr.strip().removeprefix("error: "))
    for line in done.stderr.splitlines():
        if line.startswith("warning: "):
            warnings.warn(line.removeprefix("warning: "), stacklevel=4)
    return done.stdout


def main() -> None:
    signal.signal(
        signal.SIGXFSZ, signal.SIG_DFL
    )  # Python ignores it, and solvers would inherit that
    os.environ.setdefault("QUORRA_PYTHON", sys.executable)  # for `quorra feed`
    os.execv(_FROM_PIP, [str(_FROM_PIP), *sys.argv[1:]])


def synthetic_host() -> None:
    program = _FROM_PIP.with_name("quorra-synthetic-host")
    os.execv(program, [str(program), *sys.argv[1:]])
