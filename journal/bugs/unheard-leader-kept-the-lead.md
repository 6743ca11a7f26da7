# A leader whose answers reached no gateway kept the lead

**Found by** a tester, which is a model, as the limit of [an earlier fix](leader-cut-from-one-role.md).

**How it showed.** After `granary sim partition LEADER --from gateway-0,gateway-1 --one-way`, every gateway failed `/readyz` until the cut was healed. The other four control nodes were well.

**Cause.** A gateway counted as reached if its calls arrived, whether or not the answers got back.

**Fix.** Gateways and stagers ask each control node every 2 s whether it leads. That call now says how long their calls to that node have been failing. The leader stops counting
such a node after 3 s, and any other control node at once. The comparison is unchanged, so the lead stays if every control node has the trouble. There was no wrong guess.

Probing the gateways was rejected: a probe's answer says little about the connections that a gateway has opened. Judging by heartbeats was rejected too. Only the leader gets those, so
a gateway that lost them all would send the lead round the control nodes.

## Cost

One optional field in a call, which the fourth release ignores. A gateway of that release does not send it, and counts as reached if its calls arrive.
A path that loses only large answers still moves no lead.

## Tests

`TestALeaderWhoseAnswersReachNoGatewayHandsOver` in `test/e2e`, and `TestAGatewayThatGetsNoAnswersIsNotReached` in `internal/control`. On a real cluster the lead moved after 7 s.
It stayed when every control node was cut from one gateway, or from both.
