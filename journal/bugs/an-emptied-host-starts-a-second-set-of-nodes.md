# A host that returned with an empty disk started a second set of nodes

**How it showed.** The host of `quorra run` lost its disk. Its boot line said that the run had ended, and started nothing. The next
`quorra run` there started `rank-0`, `rank-1` and so on in empty folders, and acknowledgments stopped. On two hosts, the name
`rank-0` passed to the empty host, so the only good copy belonged to no node.

**Cause.** The boot line made the directory from the invitation, but kept the roster in memory until it had decided to start
something. A boot that was idle, refused or killed left a directory with the study's identity and no roster. Every other command took that for a study
whose nodes had yet to be dealt out, and its new items were the newest, so they won on every host.

**Fix.** There are three parts.

- Accepting an invitation stores the roster at once. It is the roster of a host that answers, since an old invitation may give a rank
  to a host that no longer has it. The start keys are stored last, so the next command with the invitation finishes one that was cut short.
- No command deals out nodes for a study that has begun, in a directory that no host has used and that lacks the first rank's data.
  It refuses, and names the boot line. This also covers directories that an earlier release left without a roster.
- Without `--host`, such a directory takes the name by which the study knows this machine. It used to take the machine's usual name,
  which may be another, and would then have joined as a further host.

**Not changed.** If the disk and the user's home are both lost, and `quorra run` comes before any boot line, nothing on the machine knows of the study.
A new study begins there, with another secret, and so cannot touch the old one's nodes.

**Test.** `tests/reported/test_emptied_hosts.py`.
