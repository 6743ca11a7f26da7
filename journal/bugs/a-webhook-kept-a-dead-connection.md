# A webhook kept using a dead connection

**Found by** a model, as an independent tester. One HTTP/2 connection went silent at a middlebox, and no event arrived in 150 s.

**Cause.** Over HTTP/2 a timeout ends only its stream.

**Fix.** The sender pings a connection that has been silent for 5 s. Events then arrived after 15 s. The client for sign-in providers had the same mistake, and pings too. A later tester's script showed that the default wait for a ping outlasted both of a gateway's tries, so it is 5 s. That has no Go test.
Our other clients speak only HTTP/1.1. `TestAConnectionThatHasGoneSilentIsGivenUp` shows it.
