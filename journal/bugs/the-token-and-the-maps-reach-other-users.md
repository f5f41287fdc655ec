# The viewer's token, the maps and results are open to other users

**How it showed.** `quorra run | tee log` put the token in the log. A study that began in a folder with files had a `maps.nc` that all could read. Ranks that were started through a login wrote results with its umask.

**Found by.** A model's reading of the documented limits, and a model-run test of the guards.

**Cause.** Each depended on its surroundings: on where a pipe leads, the folder's mode, and the login's umask.

**Fix.** The link goes only to a terminal, or to `quorra view`. The maps, the report, the definition and the meshes are private if the secret is. The ranks' script sets the launcher's umask.

**Cost.** A script that read the link from `quorra status` must ask `quorra view`.

**Test.** `test_private_by_default.py`, and the umask's in `tests/reported/test_guards.py`.
