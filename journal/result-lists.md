# A folder lists the results in it

## The problem

[A counted run's new files](work-directories.md) move to the original folder. The list of them was in the study's directory, and nothing was ever overwritten. So a second study
[took a trial's results for inputs](bugs/next-study-reads-a-trials-output.md), and a study that was repeated left the old numbers in `results/`, where 0.4.0 had replaced them.

## The list

The original folder has `.quorra-results`, with a log for each launcher, since NFS cannot append for several. A line has four checksums (of a key of the study, and of its name, its file's path and its command), then the
result's size, time in nanoseconds, for a file a colon and its digest plus one, its path, and a zero byte. Lines are synced before anything moves, and readers list a folder before they read its logs. So a kill leaves at worst a line without its file, or an old result under a hidden name.

| Question | Answer | What was rejected |
|---|---|---|
| Where? | In the nearest folder that was an input. Readers look in all the folders above a path. | One in every new folder: OpenFOAM would pay a sync for each time. Extended attributes: NFSv3 has none. |
| Who is not given a result? | Its study, whatever has become of it; and while it is unchanged, any with the same name, file or command. The report says so. | Everyone: a study could not read a spin-up's results. |
| Which study is "this"? | A key from its secret. | Its directory: users delete that and begin again. |
| What does a new file replace? | Another study's unchanged result, which is kept in `.quorra-results/replaced-MARK`. That is first renamed and judged again, since two runs may be after one name. | |

## Files that no list has

A run that rewrites `results/7.txt`, left by 0.4.0, looks just like one that edits the input `mesh7`. If an input were replaced at once, later runs would read that run's parameter.
So a changed file stays in its work directory, and the report says so. For a while, files that each had their run's number replaced their originals when the study ended. A tester who had not
written that showed it wrong: a second study, or the same one extended, counted with the first runs' parameters, and a second replacement overwrote the saved originals.

## Numbered series

An attempt that was given `rain/7.csv` did not get `rain/8.csv`, so a script that read them all found one. Now the other members are links, if the command names only this run's members. It must hold nothing but
series of 256 or more; or have over 2,000 entries, of which neither the command nor a script mentions any outside a series. Any other is copied whole. Linking only pure series was tried first, but one `README` then cost 0.7 s an attempt.

At first the folder itself was the link. A tester who had not written that had runs share a scratch file in it, and a retry read what a dead attempt had appended. So the folder and the run's
own member are now the attempt's, and each other member is a link. That costs time: 24 runs took 4.6 and 4.9 s with 1,000 members, against 4.3 and 4.7 s; and 13.2 and 15.8 s with 10,000, against 4.5 and 5.1 s.

A folder of over 256 entries above a script's was left empty too. It is now linked in full if the script spells a way up, such as `../`. To do so always would cost each attempt a link for every user of `/home`.
A module that the script imports may still miss it.

## Figures

Studies of 24 short runs, three at a time, alternating with 0.4.0, on 32 cores at a load of about 100.

| Study | 0.4.0 | With the folder as one link |
|---|---|---|
| `hyd/{run}.csv`, of 10,000 | 6.0, 5.9, 5.2 s | 7.7, 6.5, 4.3 s |
| `cases/{run}/in`, of 4,000 | 4.8, 5.5, 5.2 s | 4.7, 4.4, 4.9 s |
| The first with a `README` | 5.3 s | 4.8 s, or 22.4 s if copied whole |

Twenty runs that left 100,000 results took 9 s, and 32 s when repeated, which replaced them all. The lists grow by 110 bytes a result each time, and nothing prunes them.

## Wrong guesses, and limits

A folder's entries were at first counted before its results were dropped. So 6,000 results made it crowded, it was linked, and runs appended to them. The test that kills a launcher among its moves found that.

Results were at first known by their times, so `cp -r` [made inputs of them](bugs/earlier-results-become-inputs.md). Shared folders are given whole, results and all.
