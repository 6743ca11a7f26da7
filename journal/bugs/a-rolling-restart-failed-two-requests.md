# A rolling restart failed two requests

**The cause is known, and four ways into it are closed.** A second failure had the log: just after the four stagers' restarts, one gateway said that it could not reach the stagers, and 0.3 s later the other began to stop.
So the first guess below was right. A gateway took two looks with too few stagers for a cut, even if another stager was silent in each, or one was back and still listed as down. The log does not say which it was.
It now counts both, and `TestStagersThatRestartInTurnAreNoCut` fails without that.

Two more were found by reading. If too few stagers really answered for two looks, the gateway that looked first after their return made the other step aside, and could be the next to be stopped.
The leader now remembers a gateway's doubt for 10 s, which is longer than the other needs to look again (`TestTheGatewayThatLooksLastAfterAnOutageDoesNotStepAside`). A real cut is found as soon as before, unless the better gateway has just started or doubted too.
We did not have the gateway look once more before it fails `/readyz`, since uploads and the cache go by the leader's verdict as well.
The leader also counted a stopping gateway as one that can take over. That now doubts both roles from SIGTERM on, which needs no new field (`TestNoGatewayStepsAsideForOneThatIsStopping`).
A gateway that is really cut off still takes about a second to hear of that.

**Found by** `TestRollingRestartFailsNoRequest`, once, on an overloaded machine. Two new connections were closed before their TLS handshake, probably while a gateway was stopping.
The test's load balancer does that when it finds no gateway ready. It believes one failed check, where the supplied HAProxy file waits for two.

**Tried.** Twenty more runs beside the same load passed, and in none was a gateway unready unless it was stopping.

| Guess | What we saw |
|---|---|
| The stagers' restarts made one gateway step aside for the other, which was stopping. By reading, the leader does count a stopping gateway as one that can take over | In a few runs with a log line for it, no gateway ever doubted a stager |
| The machine stalled for longer than the 3 s that `/readyz` waits | Nothing either way |
| The balancer still sent clients to the gateway that was stopping, and that closed its port | By reading, `/readyz` could say "ready" up to 3 s after SIGTERM, since it looked for the signal only before it waited for the leader. The test's notice is also 3 s. That is mended, with `TestANodeThatBeginsToStopDuringACheckIsNotReady`, but we have not seen it happen |

Six more runs before that mend, two at a time on four cores beside an upgrade under load, also passed.

**Test.** It is as strict as before, and now logs each change of a gateway's readiness with the reason.
