# An I/O error that lasted for two starts deleted a control node's catalog

**Found by** a tester, which is a model, with `fsync` made to fail by strace.

**How it showed.** All five control nodes were restarted twice while their disks gave EIO, which takes 4 s under the shipped unit. No stored
byte was harmed, and afterwards every folder was empty.

**Cause.** Any EIO counted as damage, so the first start set the store aside. The new, empty store then failed in the same way, and
setting that one aside deleted the first.

**Fix.** Two rules.

- A store that was set aside stays, under a name of its own, until the node has caught up.
- An I/O error is not damage. A failed write ends the process, as any other error of the machine does. A failed read is caught below Pebble,
  stops the store, and is tried again. The node gives its files up only if the same read has failed for 30 s and the others have a leader, or for 5 minutes and they all have a log of one history.

The same mistake was in the scrub, and in reading a log entry, where even running out of file descriptors counted as damage. An EIO during
a command looked like a command that panics.

| Option | Verdict |
|---|---|
| Never take EIO for damage | Rejected. A node with one bad sector would restart for ever, and hold up every election after a power cut. |
| Only wait for some time | Rejected. An outage of shared storage can be longer than any such time, and hits all five. |
| Give up once a quorum of the others have a log | Built first. A second tester lost commits with it: two of those logs were behind, one was on an old disk, and both nodes with the commits gave theirs up. |
| Set aside, and take back when the files open again | Rejected. The node would report an empty folder meanwhile, and ask the operator to accept a loss. |

**Cost.** A bad sector heals 30 s later, or holds the election after a power cut up for 5 minutes. An error that lasts that long and then passes
can still cost commits if two other disks are old. After a power cut, a bad sector beside another lost folder waits for `control replace`. A node that is damaged again and again before it catches up keeps each copy, and can fill its disk.

The rule of 5 minutes [has since gone](long-read-error-costs-commits.md).

**Tests.** In `internal/control/consensus`: `TestAnIOErrorAtAStartSetsNothingAside`, `TestEveryStoreThatIsSetAsideStays`,
`TestNodesWaitOutReadErrorsThatHitThemAll`, `TestNodesThatMayHaveTheOnlyCopiesWaitOutReadErrors` and `TestANodeWithABadSectorCatchesUp`.
