# A stranger's link redirected a linked folder

**How it showed.** `runs` was a link to a folder below a common one. A stranger put a link in that folder's place, which sent the
launcher into any folder of the owner's. Jobs then had no guard, so a packed rank ran the stranger's script.

**Found by.** A tester of the security.

**Cause.** Only the first link's owner was checked. And whether jobs need a guard was judged by the folders above the target, though
they go by way of the links.

**Fix.** Links are followed one at a time, and a stranger's is refused. The guard is used if a stranger can change any folder or link
on the way.

**Cost.** A link of yours that leads to a link of another user's is refused, as that one itself always was. Name the folder instead.

**Still open.** A stranger's link in the *middle* of a path is followed, in `--dir` as in a link's target. So they can lead a command to
another of the owner's folders that has the same last name: `quorra cancel --dir lab/alice/S` then acts on another study called `S`.
The check still refuses any folder of theirs, and jobs are guarded. To refuse such links would refuse the usual cluster, where
`lab/alice` is a link that the lab's head has made, and nothing tells the two apart. Nor would it be enough, since whoever can write
a folder can also exchange the names of two studies in it.

**Test.** `test_a_strangers_link_leads_no_launcher_into_another_folder`, whose last case is expected to fail, and the next, in
`tests/audit/test_exchanged_folders.py`.
