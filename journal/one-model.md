# One model in each map

## The problem

A template was edited between two starts of a study, from `{inflow}` to `{inflow}e2`. Half of the runs in the map were then 100 times larger, and nothing said so.
The same happened after an edit of `command`, or of a template while the launcher ran, since each attempt read the templates afresh.

## Options

None was measured.

| Option | Why not |
|---|---|
| Warn in the report that the runs differ. | A counted run cannot be taken out again. |
| Keep the digest in a file of the study's directory. | Hosts may each have a directory, and a file cannot know whether a run is in flight. |
| Put it in the study's definition. | Templates change without the study being started again, and a host that only serves does not have them. |
| A digest in each `Claim`. | Existing operations cannot change, and a launcher of one's own has none to give. |
| Compare the templates at each attempt, and stop on a change. | A log that grows among them would stop a sound study. |
| Keep a copy of the templates in the ledger. | A case can have gigabytes of mesh. |

## The design

`UseModel` records a digest for each file and for the command. The ledger takes another only while no run is counted or open, or on the user's word.
A launcher reads the templates once. It offers their digests *after* it has claimed an attempt and before it fills anything, so its own open claim keeps the
model from changing between the check and the run. That covers a launcher that restarts, and further ones that read other files, without any lock.
`quorra run` and `quorra up` make the same offer first, only to refuse sooner. Once a run has counted, a launcher asks every 5 s at most.

`templates = ["."]` takes in the study file, its table and the batch job's log, all of which change in ordinary use. They are left out of the digest, by name or
by content, as is what editors and version control leave. An empty file beside the study file is left out too, because the output of `quorra run` begins as one.
Any other empty file, `*.log` or `log.*` counts if the command, the list of templates or another template names it, other than after `>` or `tee`. To count them all would refuse
every trial by hand and every `touch case.foam`. A `bore.log` that a solver opens unasked is still missed, and a deck that names its own log makes a trial's log count.

A tester who had not written it found that results gathered in `{home}/results` under such a template, and an exported `maps.nc`, were taken for another model, which
would also have stopped a launcher that restarted. What the study file names as `{home}/...` is now left out, unless it has a parameter. Then it is refused, since the solver would read the unfilled original.
`quorra up --no-wait` let a changed command into a study of 0.4.0, by storing the file unchecked. It now waits if the command has changed.

## Scripts, programs and other inputs

At first these had no digest, because mending a solver and resuming is ordinary. But that [mixed two models in silence](bugs/edited-script-mixes-two-models.md). `ModelFiles` now plans an attempt's tree for each scenario, and digests the files that are used. The launcher does so again after it has copied each attempt's files, so no edit slips in between.

To digest all that an attempt is given would stop a study whenever its user edits `plot.py`. So code that is only nearby, documents and logs count only if a file that counts mentions or imports them. A file of over 16 GiB is known by its size and time. `quorra up` launches nothing, and does not compare these.
A record that lacks them gains them at the next launch, and the statement says after how many runs.

## Limits

Other files that attempts are given are [judged by their use](bugs/an-edit-that-no-script-names-mixes-two-models.md). There is no digest of shared data, or of programs under `/usr` or in an environment. Nor is there one of `rain/{run}.csv`, since an extension adds such files.
A study that 0.4.0 stored has its command in its definition, so a change of that is refused. Its templates are taken as they are at the first start, and the record says how many runs came before.
