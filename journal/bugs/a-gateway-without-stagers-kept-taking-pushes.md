# A gateway that reached no stager kept taking pushes

**Found by** a tester, which is a model.

**How it showed.** HAProxy went on giving pushes to a gateway that was cut from the stagers, where they waited 20 minutes for room (`gateway_without_stagers_stays_ready`).

**Cause.** Readiness asked only the control nodes, and an upload takes a silent stager for a full one.

**Fix.** The gateway steps aside by the same rule as [one without hosts](a-gateway-without-hosts-stalled-the-others.md). The bundles that it is staging are then refused with an error
that clients retry, so they move to another gateway. If no gateway is better placed, they wait as before.

## Cost

A client that knows only the cut gateway now fails once its retries are spent, where it would have waited out a cut of up to 20 minutes. Each try is held for 5 s to soften that.
A commit that had files of its own to stage when the cut began got a 503, and [is now redirected](a-commit-failed-as-its-gateway-stepped-aside.md).

## Tests

`TestAGatewayThatStepsAsideRefusesItsWaitingUploads` and, in `test/e2e`, `TestAGatewayThatIsCutOffStepsAsideUnlessAllAre`.
