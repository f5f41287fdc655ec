"""Every fault, by name."""

from types import ModuleType

from audit.rig import host_faults, late_faults, node_faults, quorum_faults
from audit.rig.fault import Fault


def faults_in(module: ModuleType) -> dict[str, Fault]:
    return {name: member for name, member in vars(module).items() if isinstance(member, Fault)}


QUORUM_FAULTS = faults_in(quorum_faults)  # each needs a certain layout
LATE_FAULTS = faults_in(late_faults)  # and so do these
FAULTS = faults_in(node_faults) | faults_in(host_faults) | LATE_FAULTS | QUORUM_FAULTS
