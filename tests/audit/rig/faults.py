"""Every fault, by name."""

from audit.rig import host_faults, node_faults
from audit.rig.fault import Fault

FAULTS = {
    name: member
    for module in (node_faults, host_faults)
    for name, member in vars(module).items()
    if isinstance(member, Fault)
}
