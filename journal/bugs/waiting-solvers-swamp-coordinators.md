# Waiting solvers kept the coordinators from recovering

**How it showed.** 48 ranks with 300 runs in flight all lost power, on a machine that gave each coordinator half a core. The study never recovered: the solvers made 3,500 calls a
second, and leader after leader resigned because it could not hear its ranks.

**Found by.** The audit.

**Cause.** Every process of every solver asked for routes, and looked for the leader, several times a second, each time on a new link. Nothing slowed them. Once the
queue was longer than their patience, coordinators only greeted callers that had gone.

**Fix.** After 3 s of trouble, a solver pauses between calls for up to a third of the further time. That is at most 2 s on an attempt's own link and between
requests for routes, and 8 s within one request. Each new link to a coordinator that has not answered gets twice as long. Ranks call as often as before.

**Cost.** After a long outage, a solver may take 2 s more to find the leader. An ordinary failover is over before any pause begins.

**Test.** `test_a_solver_does_not_heap_calls_on_a_coordinator_that_is_behind`, and the study `crowd` of [the check of the promises](../../docs/evidence/promises.md).
