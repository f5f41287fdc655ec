# Whoever could write a folder above a study could run commands as its owner

**How it showed.** A study's directory was checked, and its files were then opened by their names. Another user, who could write a folder
above it, put a directory of their own in its place between the two. `quorra status` then showed their study, a launcher ran their program in
their work directory, a rank kept its data in their folder, and `quorra.open` read their maps. A job that waited in Slurm's queue needed no
timing at all.

**Found by.** The first finder was not recorded. The independent review of 0.3.0 listed it among the known defects.

**Cause.** A name was taken to mean the same folder twice.

**Fix.** A folder is opened once, checked through that descriptor, and *held*: [`held_folder.h`](../../src/platform/os/held_folder.h). Code goes
on using ordinary paths, which are what it prints and records, and a path within a held folder is turned into one through the descriptor on its way
to the kernel. That covers the directory, the folders that its entries link to, and the study's folder in a `--data-dir`. etcd is given a descriptor,
a local job starts through one, Python takes one for each read, and an invitation is read from the very file that was checked. Another machine
cannot be given a descriptor. So if strangers can write a folder above, a Slurm job or a packed rank first enters its work directory, and checks that
by its owner, its mode and a mark.

Two other designs were put aside. Refusing such folders had been tried, and refused every lab's. Making the directory's path `/proc/self/fd/N`
everywhere would have put that in messages, command lines and the roster.

**Cost.** Each process holds one or two more descriptors, and needs `/proc`, which the solver's library did not. Below a folder that others can
write, Slurm's own remarks no longer reach `solver.log`, since Slurm would open that by its name. What your own programs open by a full path is
beyond this, as [security.md](../../docs/operating/security.md#what-is-not-covered) says.

**Test.** `test_a_directory_that_is_exchanged_after_its_check_is_not_believed`, and `test_exchanged_folders.py`. Its first test traces every process
through a study's life, and fails if any opens or changes a file of the study by name.
