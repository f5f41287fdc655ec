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

**An exchange, or a link in a group's folder.** These leave on the disk just what the owner's own `mv`, or a colleague's helpful link, leaves. So the evidence must be kept elsewhere.
A start by a name that strangers can change now notes, in the user's home, which study had it. Commands and `quorra.open` refuse another that has been moved or linked there since.
One that was begun or restored there passes, as does a study that has been renamed to a fresh name.
It costs an owner who moves or links one study to another's name, below such a folder, one refusal, which says what to delete.

**The target of a linked `runs`.** If strangers can change the way to it, a launcher notes its inode in `spare/runs`. The next refuses another folder, unless that is empty, or the link has been changed. An owner who replaces that folder by a copy is refused once.

**Still open.** There is no note for a spelling by which the study was never started, if no start could write in the home, or for a linked `runs` before its first launch.
A folder of the stranger's is still refused there, and jobs are guarded. Commands other than a start check the name a moment before they open it.

**Test.** `test_a_strangers_link_leads_no_launcher_into_another_folder` and the next four, in `tests/audit/test_exchanged_folders.py`.
