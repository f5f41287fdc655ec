# A division sign makes the launcher guard `/etc`

**How it showed.** The feed was given `speed=out.nc:=(q)/(stage - bed)`. When a package was installed, every running attempt was thrown away, because `/etc/xml/catalog`, "which all the runs share, was written".

**Cause.** The command is split into words at brackets, so the slash became the absolute path `/`. The first 2,000 entries below it were watched as inputs.

**Mend.** A slash alone is no path. Nor is what follows a closing bracket, as in `(a)/var` or `$(pwd)/data`, nor anything in an expression of the feed. A whole folder of the machine's, such as `/var` or `/home`, is never watched.

**Test.** `ASlashThatIsNoPathGuardsNothing`, in `tests/unit/launcher/files/mirror_test.cpp`.
