# A process follows its tree to the next run

**How it showed.** A solver left a helper that went on writing `case/deck`, in a session of its own and with an empty environment. Three later runs of four counted with that helper's deck. So they did if the user had left a shell in the first run's directory, and wrote there.

**Cause.** A counted attempt's tree is renamed for a later attempt. A process's current folder and open files follow a rename, and the launcher knew of a job's processes only by their session or their variables.

**Mend.** A tree is handed on only if [no process is in it](../handed-on-trees.md#what-a-tester-who-had-not-written-it-found). No release had this fault.

**Test.** `tests/system/test_handed_on_trees.py`.
