"""Every fault, by name."""

from types import ModuleType

from audit.rig import boot_faults, compound_faults, directory_faults, host_faults, human_faults
from audit.rig import kept_faults, late_faults, node_faults, quorum_faults, repair_faults
from audit.rig.fault import Fault


def faults_in(module: ModuleType) -> dict[str, Fault]:
    return {name: member for name, member in vars(module).items() if isinstance(member, Fault)}


QUORUM_FAULTS = faults_in(quorum_faults)  # each needs a certain layout
LATE_FAULTS = faults_in(late_faults)  # and so do these
REPAIR_FAULTS = faults_in(repair_faults)  # and these
KEPT_FAULTS = faults_in(kept_faults)  # these need kept values
FAULTS = faults_in(node_faults) | faults_in(host_faults) | LATE_FAULTS | QUORUM_FAULTS
FAULTS |= faults_in(boot_faults) | faults_in(compound_faults) | KEPT_FAULTS | REPAIR_FAULTS
PEOPLES_FAULTS = faults_in(human_faults) | faults_in(directory_faults)  # once in a study
FAULTS |= PEOPLES_FAULTS
