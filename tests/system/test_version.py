"""Everything that states Quorra's version states the one in include/quorra/quorra.h."""

import re
import subprocess
import sys
from pathlib import Path

import quorra
from support.cluster import BUILD, ROOT

PROGRAM = """#include <quorra/quorra.h>
#include <stdio.h>
int main(void) {
  printf("%d.%d.%d ", QUORRA_VERSION_MAJOR, QUORRA_VERSION_MINOR, QUORRA_VERSION_PATCH);
  printf("%s %s", QUORRA_VERSION, quorra_version());
}
"""


def test_every_part_has_the_version_of_the_header(tmp_path: Path):
    def output_of(*command: str | Path, cwd: Path = tmp_path) -> str:
        return subprocess.check_output(command, text=True, cwd=cwd).strip()

    (tmp_path / "version.c").write_text(PROGRAM)
    library = BUILD / "lib"
    link = f"-L{library}", f"-Wl,-rpath,{library}", "-lquorra"
    output_of("cc", "-std=c99", f"-I{ROOT}/include", "version.c", *link, "-o", "version")
    header, macro, call = output_of(tmp_path / "version").split()
    cmake = (ROOT / "build" / "package" / "QuorraConfigVersion.cmake").read_text()
    versions = {
        "QUORRA_VERSION": macro,
        "quorra_version": call,
        "quorra --version": output_of(BUILD / "bin" / "quorra", "--version"),
        "quorra.__version__": quorra.__version__,
        "pip": output_of(sys.executable, "setup.py", "--version", cwd=ROOT / "bindings" / "python"),
        "CMake": re.findall(r'set\(PACKAGE_VERSION "(.+?)"', cmake)[0],
        "CITATION.cff": re.findall(r"\nversion: (.+)", (ROOT / "CITATION.cff").read_text())[0],
    }
    assert versions == dict.fromkeys(versions, header)


def test_the_changelog_begins_with_the_version_and_the_date_that_are_cited() -> None:
    cited = dict(re.findall(r"\n([\w-]+): (.+)", (ROOT / "CITATION.cff").read_text()))
    newest = re.findall(r"\n## (\d.+)", (ROOT / "CHANGELOG.md").read_text())[0]
    assert newest == f"{cited['version']}, {cited['date-released']}"
