# A stranger's link redirected a linked folder

**How it showed.** `runs` was a link to a folder below a common one. A stranger put a link in that folder's place, which sent the
launcher into any folder of the owner's. Jobs then had no guard, so a packed rank ran the stranger's script.

**Found by.** A tester of the security.

**Cause.** Only the first link's owner was checked. And whether jobs need a guard was judged by the folders above the target, though
they go by way of the links.

**Fix.** Links are followed one at a time, and a stranger's is refused. The guard is used if a stranger can change any folder or link
on the way.

**Cost.** A link of yours that leads to a link of another user's is refused, as that one itself always was. Name the folder instead.

**The middle of a path.** A stranger's link there was still followed, in `--dir` as in a link's target. So they could lead a command to
another of the owner's folders that has the same last name: `quorra cancel --dir lab/alice/S` then acted on another study called `S`.
A path that has links is now opened one name at a time. A stranger's link is refused if all users can write its folder, and that folder is not
the stranger's. Linux has that rule for sticky folders alone. It costs a few more system calls for each folder that is opened by way of a link.

**Still open.** Two cases, in which the attack leaves on the disk just what ordinary use leaves. In both, the check still refuses any folder of
the stranger's, and jobs are guarded.

- A link in a folder that is the stranger's, or a group's. On the usual cluster, `lab/alice` is a link that a colleague has made. To refuse
  only links that lead to a folder of the owner's would refuse that one too.
- An exchange of two studies' names. `origin` shows that each has been moved, but no file system says by whom, and a study that its owner
  has renamed must need nothing more.

**Test.** `test_a_strangers_link_leads_no_launcher_into_another_folder` and the next three, in `tests/audit/test_exchanged_folders.py`.
That of the exchange is expected to fail.
