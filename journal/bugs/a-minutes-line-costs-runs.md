# A line of about a minute at the leader's door could cost runs

**Mended.** The tests are `Crowds.ThatWaitForAMinuteToBeGreetedLoseNoRun` and `LongLines`.

When 60 simulated solvers lost their leader and a greeting cost 330 ms, they made about 150 calls to each coordinator in the first 10 s, since each also searched and followed redirects.
The line then outlasted the minute for which a link might wait, and 4 runs were fenced as silent. From 130 ms there was one needless election. No map was wrong, and the runs were run again.

A solver now has [one call in each line](../crowds.md#one-call-in-each-line), and keeps its place.
