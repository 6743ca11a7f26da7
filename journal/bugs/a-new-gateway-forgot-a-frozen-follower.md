# A new gateway forgot a frozen follower

**Found by** a model, as an independent tester of [the gateways' doubts](gateways-misjudged-what-they-knew-of-followers.md).

**How it showed.** A gateway joined while the other was down, heard a follower that then froze, and was restarted. Once the other was back, `release --wait` exited 0 without that follower.

**Cause.** A gateway that was unsure and had no earlier file saved nothing, so that its gaps could not pass for the whole. That threw away what it did know.

**Fix.** It saves its rows under a header with no time. A restart restores them, and stays as unsure as with no file.

**Test.** `TestAGatewayThatIsUnsureKeepsItsFollowersAndItsDoubtThroughARestart`.
