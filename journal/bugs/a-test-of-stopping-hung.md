# A test of stopping with a backlog hung

**Found by** CI on an overloaded machine. `TestStoppingWithABacklogSkipsNoEntry` timed out while it set up a round, and then held its package until that was killed.

**Cause.** The test holds a follower at one entry, and waits for its queue to empty. That never happens if another entry is queued behind the first. An election or a repeated proposal does that,
though the dump does not show which it was. The failure then left the gate shut, so the node could not stop. The product was not at fault.

**Fix.** A round whose setup is disturbed is begun again, and does not count. There are still twelve, with the same check. The gate opens on every way out.

## Cost

None.

## Again

It timed out once more under load. This time the dump showed that an election had made the held follower the leader, three entries behind the others, so no command could be answered.
Such a round is now begun again too. Nobody else has checked that change.
