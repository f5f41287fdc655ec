"""scripts/check-layers can fail. Each mistake here is made in a copy of src."""

import shutil
import subprocess
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parents[2]

MISTAKES = [
    ("rank/rank.h", '#include "coordinator/coordinator.h"', "rank/README.md does not allow"),
    ("study/layout.h", '#include "protocol/ledger/entry.h"', "study/README.md does not allow"),
    ("protocol/ledger/entry.h", '#include "protocol/wire/messages.h"', "in a cycle"),
    ("rank/shard.cpp", '#include "platform/os/files.h"', "is simulated"),
    ("study/layout.h", '#include "platform/os/files.h"', "perhaps through another header"),
    ("coordinator/leader.cpp", "auto now = std::chrono::steady_clock::now();", "is simulated"),
    ("client/transport/sender.cpp", "#include <unistd.h>", "is simulated"),
    ("launcher/new.h", "namespace quorra {}", "should be in namespace quorra::launcher"),
]


@pytest.mark.parametrize("file, line, complaint", MISTAKES)
def test_the_check_catches(file: str, line: str, complaint: str, tmp_path: Path) -> None:
    tree = shutil.copytree(ROOT / "src", tmp_path / "src")
    with open(tree / file, "a") as source:
        print(line, file=source)

    check = subprocess.run([ROOT / "scripts/check-layers", tree], capture_output=True, text=True)

    assert check.returncode == 1 and complaint in check.stderr
