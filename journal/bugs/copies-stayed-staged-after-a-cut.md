# A bundle that was placed during a cut stayed in staging while one of its hosts was down

**Found by** a model, from the code, and shown on a cluster by another, as an independent tester.

**How it showed.** A file was pushed while the leader was cut off from the hosts, and one of its hosts died. 75 s after the cut, with 35 hosts up, it was still staged.

**Cause.** Only a job's report [gives up the shards of hosts that are down](copies-wait-for-a-dead-host.md), and none does so during a cut. Afterwards no job was planned, since every shard counted.

**Fix.** A placement that writes nothing is planned for such a bundle, if other hosts can take those shards. It waits until 20 s after the cut, since hosts do not all answer at once, and their shards would be written again for nothing.

**Cost.** The shard of a host that returns later has been written twice.

**Test.** `TestPlacementGoesOnAfterACutWithoutAHostThatStaysDown`.
