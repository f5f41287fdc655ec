# One record of the model

## The problem

Release 0.6.0 recorded "the same model" in five places. The ledger had the command, the templates and the copied inputs. Four files in the launcher's directory had the rest: packages' data, first versions of doubtful inputs, verdicts on absolute paths, and unnamed files.
`quorra run`, a stand-in and a replay each compared a different few. A host with a directory of its own found no files, and took its own inputs for the first ones. Shared files and each run's own data were recorded nowhere.
[The symptoms](bugs/a-map-mixed-two-models.md) are on their own page.

## The rule

The ledger lists every input by name and digest, and `ModelFiles::objection_to` compares that list for all three callers. A file that has contents when Quorra first sees it is an input. What runs write together must begin absent or empty.

| Question | Options | Choice, by argument |
|---|---|---|
| Where is the list kept? | In the commission; in a new member of the ledger's state; among the parts of the model's last version. | Among the parts. The commission ends with its command, and a new member changes the ledger's snapshot. The parts are left out of the model's digest, so a checkpoint stays valid while the list grows. |
| Who wins if two launchers record one file? | The last; the first. | The first. Each launcher compares after it has sent its additions, so the loser stops. |
| How is a run's result in a package told from an edit? | Learn folders and suffixes from the first job, as before; always ask; go by the run's number. | A new file is a result only if its path has the number of a run at work, and then only its series is. Anything else stops the study and prints an entry for `links`. Always asking would refuse the common `peak-7.csv`. |
| When is a run's own input recorded? | At launch, for all runs; with each attempt; when the run has counted. | When it has counted. A failed run's input may then be mended, and a launch need not read every run's data first. |
| When is a digest reused? | While size and time of writing stay; while the inode and the time of change stay too. | The second. Two grids out of one archive have the same size and time. |

`launcher/unnamed-at-first` stays in the directory. It only decides which dead ends an attempt is presumed to have tried, and a host without it presumes more.

## What it costs

- A write to the ledger when an attempt is given a file that the list lacks, and one for each of the first 1,000 files of runs' own data. A study that has neither writes twice in all.
- The first launch reads up to 2 GiB of each shared place, and each attempt examines each recorded file there.
- A trial's output in a shared file must be emptied, unless it has a log's name.

### Measured

These figures compare release 0.6.0 with all of the launcher's changes together, so they do not single out the record. The builds took turns on four cores of a machine that other work had saturated.

| Workload | 0.6.0 | With the record |
|---|---|---|
| `swarm`, with 1,000 runs that end at once, 16 at a time: runs a second | 51.4, 63.7, 60.9 | 62.9, 59.0, 52.6 |
| 200 runs, each with its own `rain/{run}.csv`: the launcher's processor time for each, in one trial | 203 ms | 210 ms |
| 200 runs that share a folder of 1,900 files: the same | 62 ms | 59 ms |

The medians of `swarm` differ by 3%, and the trials of one build by a fifth. So no cost shows, but one of a tenth could hide in that noise. Every answer of `swarm` was right. The changes to the file system for each run were not counted.

## What is still not compared

Installed software, and files whose absolute paths a solver computes, would need a tracer. The bounds on shared folders and on the runs' own data keep each attempt's check and the ledger's list small. [The guide](../docs/guide/launcher.md#one-model-in-each-map) gives them.
