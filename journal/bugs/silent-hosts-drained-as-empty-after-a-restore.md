# After a restore, `drain` called silent hosts empty although they held a lost file's only shards

**Found by** a tester, which is a model.

**How it showed.** A file was staged when the backup was taken, and placed afterwards. The catalog was restored while 21 of its hosts were off. `status` said LOST, yet `drain` of those hosts
exited 0 in 2 s, and `remove` said that their folders could be deleted. With them went the file.

**Cause.** The restored catalog listed nothing on those hosts, and only a search of a host finds what lost commands put there. A drain took a silent host to have no such pieces, so that dead hosts could leave.

**Fix.** A silent node that has not been searched since the last gap counts as holding one piece of each lost bundle, which cannot move. With nothing lost it drains as before.
The tester's suggestion stopped there. But just after a restore nothing counts as lost, since the stagers have not yet shown that their copies are gone. So the node's count is unknown until the first listings are over, which is a bounded wait.

**What failed.** At first that wait also covered silent hosts. A second tester showed that it then never ended while over two thirds of the hosts were away. It now covers only nodes that answer.
That tester's drain still waits, but [for the search for backups](a-drain-waits-after-a-restore.md), which the next fix added for stagers.

**Tests.** `TestASilentHostThatWasNeverSearchedIsNotEmptyWhileABundleIsLost` fails without either half. In the tester's script the drain now fails, and the file comes back with its hosts.

## Cost

Every election among all control nodes leaves a gap, as after a power cut. So a host that has been dead since before one takes `remove --force` while any file is lost, even if it never held a part of that file.
