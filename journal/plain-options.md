# Options that are off for a plain reason

Most options that are off by default have an entry of their own, with measurements. These have none. Each says something that
only the user can know, so no default could choose for them. **None was timed, and no other design was tried.** This page was
written afterwards, from the comments beside the options.

| Option | What it gives | Why it is off |
|---|---|---|
| `interrupted`, in `quorra_options` | A solver can end a long wait. | Only the solver knows when to give up. |
| `missing` and `fill_value` | A solver can send cells that have no value. | NaN usually means that the run has diverged. |
| `gauges` | Exact percentiles in chosen cells. | Each gauge keeps every run's values. |
| `thresholds` | The exact chance of exceeding a value. | The values must be known before the study. |
| `steady`, in OpenFOAM's function object | The fields are sent once, when the run ends. | A transient run has many steps. |
| `runs.packed.script` | A script prepares a run, and then starts its ranks. | Quorra can start a plain solver's ranks itself. |
| `server.host` and `server.base_port` | Other machines can join, on ports that a firewall can name. | A study is closed to the network, and never meets another study's ports. |
| `server.etcd`, with `QUORRA_ETCD_USER` and the like | The study runs no etcd of its own. | A study should need no other service. |
| `--data-dir` | The nodes write to a local disk, and not to a shared file system. | The study's directory no longer holds all of the study, which backups must allow for. |
| `quorra export --each-run` | Every run's hydrograph. | The file grows with the runs. |
