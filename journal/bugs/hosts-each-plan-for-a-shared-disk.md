# Hosts that shared a disk each planned for all of it

**How it showed.** Three hosts with one directory planned their logs and handoffs for 203 GB, of 68 GB that were free.

**Found by.** A model-run test of the known issues.

**Cause.** A rank divided the free room only among the ranks of its own host.

**Fix.** It divides that among all ranks whose folders lie beside its own. Ranks that have yet to join are taken to share the study's directory, unless some host does not.

**Cost.** Where hosts will have their own directories, the first host's ranks plan for too little until they restart. On a small disk they then save their state more often. A host that is added beyond `server.ranks` counts only from the others' next start.

**Test.** `tests/reported/test_shared_disk.py`.
