# Two hard links to one input became two files

**How it showed.** A script edited `terrain.dat`, and the solver read `case/terrain.dat`, which by hand is the same file. Every run counted with the unedited terrain.

**Found by.** A model's test of 0.6.0.

**Cause.** Each name got its own copy.

**Fix.** The plan notes the inode of a file that has several names, and the tree links their copies. In a tree that is handed on, all the names of a file are made again if any is.

**Cost.** Each name is still copied before it is linked. The copies stay apart on a file system that refuses the link.

**Test.** `MirrorTest.TwoNamesOfOneInputAreOneFileInEveryAttempt`.
