# A line of about a minute at the leader's door can cost runs

**Open.** The test is `Crowds.ThatWaitForAMinuteToBeGreetedLoseNoRun`. It has been seen only in the simulation.

When 60 solvers lose their leader and a greeting costs 330 ms, they make about 150 calls to each coordinator in the first 10 s, since each also searches and follows redirects.
The line then outlasts the minute for which a link may wait, and 4 runs are fenced as silent. From 130 ms there is one needless election. No map is wrong, and the runs are run again.

A mend would let a solver have only one call in line at each coordinator, by handing the search's link over to the attempt. [Crowds](../crowds.md) has the rest.
