# A gateway that reached no hosts stalled downloads through all the others

**Found by** a tester, which is a model.

**How it showed.** With one of three gateways cut from the hosts, a cold download through a healthy one waited a minute for each part that the cut one owned
(`one_gateway_without_hosts_stalls_all`). `/readyz` gave 200, and `status` had no warning.

**Cause.** An owner that waits for the origin keeps saying so, which is how a borrower tells a slow origin from a dead owner. Nothing asked whether only that owner was waiting.

**Fix.** Each gateway pings a few stagers and hosts, and reports with its heartbeats which role it lacks. The leader marks it in the roster (`Member.CutFrom`) if another gateway
is sure of more. A marked gateway ranks last for every page, fills nothing for others, fails `/readyz` and is named by `status`. Fills under way start over.

The tester suggested reading from the origin beside any owner that makes no progress. That was not built. In a stampede, a healthy owner's fills queue with no progress, and every other
gateway would then go to the hosts too. It would also have left the cut gateway ready.

**What it did not cover.** [A route that loses long packets](a-wrong-mtu-kept-a-gateway-ready.md), and [two gateways that each lack one role](two-half-gateways-both-stayed-ready.md).

## Cost

Each gateway sends six pings a second, and up to 64 in a look while some go unanswered. There is a new route, `/v1/ping`, and a new field in the roster. A node of version 4 refuses
the ping, which counts as an answer. A leader of version 4 marks nobody, and a gateway of version 4 is neither marked nor taken to be better.

## Tests

`internal/gateway/reach`, `TestAGatewayStepsAsideOnlyForABetterOne`, `TestFillsLeaveAnOwnerThatStepsAside` and, in `test/e2e`, `TestAGatewayThatIsCutOffStepsAsideUnlessAllAre`.
