"""What Quorra prints and writes gives nothing away, unless its owner asks."""

import os
import subprocess

from support.cluster import MakeCluster
from support.studies import synthetic_study
from support.viewer import page_link


def test_the_token_goes_only_to_a_terminal_or_on_request(make_cluster: MakeCluster) -> None:
    study = make_cluster(synthetic_study(1))
    piped = [study.quorra("up", study.study_file), study.run(), study.quorra("status")]
    piped.append(study.quorra("status", "--json"))
    token = page_link(study).split("/")[-2]
    assert not [each.args for each in piped if token in each.stdout + each.stderr]

    screen, terminal = os.openpty()
    with open(screen, "rb") as shown, open(terminal, "wb", buffering=0) as output:
        subprocess.run(study.command("status"), stdout=output, check=True)
        output.write(b"the end\n")
        assert token.encode() in b"".join(iter(shown.readline, b"the end\r\n"))


def test_a_study_in_an_open_folder_keeps_its_files_private(make_cluster: MakeCluster) -> None:
    study = make_cluster(synthetic_study(1))
    study.dir.mkdir(0o755)
    (study.dir / "notes.txt").touch()
    study.run()
    study.quorra("export")
    names = {entry.name for entry in study.dir.iterdir() if entry.stat().st_mode & 0o077}
    assert (study.dir / "maps.nc").exists() and names <= {
        "notes.txt",
        "origin",
        "authority.pem",
    }
