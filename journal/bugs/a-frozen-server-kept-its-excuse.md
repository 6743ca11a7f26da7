# A frozen server kept its excuse

**Seen.** When a few followers froze during a step, the others' slowest steps took 6 s in place of 1.

**Cause,** from the code. A follower's first announce says that it is waiting for the hub, which keeps starved servers from taking its stripes for 30 s. If it froze just then, the tracker believed that until it forgot the server, 5 s after its next announce was due.

**Fix.** The excuse ends 1 s after an announce is due, and [a deputy](../silent-peers.md) does not wait for the tracker at all. `TestAServerThatFreezesWhileItWaitsForTheHubLosesItsStripes` covers it.
