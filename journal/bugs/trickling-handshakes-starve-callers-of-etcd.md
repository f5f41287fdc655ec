# A stranger's trickling handshakes could starve other callers of etcd

**How it showed.** Two processes held 200 connections to etcd's client port, and sent long TLS hellos a byte at a time. An honest handshake, which
usually took 0.02 s, once took 3 s of the 5 s that it is allowed.

**Found by.** Not recorded.

**Cause.** The steps of handshakes are paced, and the newest always went first. A caller that always had another byte always had the newest step.

**Fix.** The newest and the oldest go by turns.

**Cost.** In a flood of costly hellos, up to half of the turns go to callers that may have given up.

**Test.** `StepQueue.ACallerThatAlwaysHasANewerStepStarvesNobody`.
