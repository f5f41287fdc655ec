# An archive that could not be read was repaired into itself

**How it showed.** With `keep_values`, every read of a rank's open archive failed. The rank fetched the values again and again, and the file grew until the rank restarted.

**Found by.** The simulation, in seeds 3200506229 and 3200514557, once it bounded unreadable files too.

**Cause.** The repairs were appended to the same file, where they could not be read either.

**Fix.** Nothing more is appended to a log or an archive in which the scrub finds something unreadable.

**Cost.** One more file for each such fault.

**Test.** `KeptValues.AnArchiveThatCannotBeReadIsRepairedInAnotherFile`.
