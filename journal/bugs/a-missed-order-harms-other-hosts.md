# A host that had missed a start or a stop harmed the others

**How it showed.** Hosts had their own directories, and one was cut off while the study was started. An interrupted `quorra up` there stopped every host. After one that had failed, `quorra boot` there started nothing.
And once a host that had missed a stop had booted, an export on another failed after two minutes.

**Found by.** A model-run test of the whole cluster under faults.

**Cause.** The cut-off start, and the stop that ended it, were the newest orders. The export took any coordinator's answer for a running study.

**Fix.** A start that has never seen the study serve stops only its own host, if others answer. If none does, it puts back the stop that it had found, at its old version.
A study that the directory has as stopped counts as running only if it serves.

**Cost.** Hosts that boot during a start that then fails stay up, until `quorra down`.

**With `quorra run`.** Its order replaced the one that it had missed, so it stopped the others' servers at its end. Each order now names the one that it follows, and a supervisor that has followed a later order to stay up gives that again.

**Test.** `tests/audit/test_missed_orders.py`.
