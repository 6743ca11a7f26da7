# `release --wait` trusted a gateway's replacement

**Found by** a model, as an independent tester of [the gateways' doubts](gateways-misjudged-what-they-knew-of-followers.md).

**How it showed.** The only gateway went silent, and another joined at once. `release --wait` exited 0 without a frozen follower that only the first had heard.

**Cause.** A gateway took the cluster for new if none had ever restarted and all counted as up. A silent one counts as up for some seconds.

**Fix.** In a new cluster too, a gateway is sure only once every other has given it its rows, which is the rule after a restart.

**Cost.** Gateways that start together need one call to each other. They now try that every 100 ms, and not every five seconds, or an early restart could leave them all unsure for ten minutes.

**Tests.** `TestANewGatewayIsUnsureWhileAnotherThatCountsAsUpHasNotAnswered`. `TestTheGatewaysOfANewClusterHoldUpNoRelease` guards the other side.
