# HAProxy never closed a push that began while its checks disagreed, or after a reload

**Found by** reading the configuration (N37), and the reload by a tester, which is a model.

**How it showed.** For up to 30 s after one gateway froze, new pushes went through the backend that closes nothing. If their gateway froze too, they hung.
After a reload, the old process closed no push at all (`reload_keeps_frozen_pushes_open`).

**Cause.** A server in HAProxy has one check, so one backend could either drop a gateway quickly or close its pushes slowly. A process that is stopping runs no checks.

**Fix.** Every push ends in the backend that closes, which now checks only that a gateway is alive. While some live gateways are not ready, a backend that tracks the quick check picks the gateway, and
passes the push through HAProxy again with that name in a header. An old process passes the pushes that still come to it on to the new one.

**Still open:** a request that is under way at the reload. Four ways were considered, and none was built:

| Way | Why not |
|---|---|
| `grace`, during which checks go on | HAProxy's manual forbids it with reloads. It would also only move the window |
| `hard-stop-after` | It cuts healthy downloads and pushes too |
| A short timeout, with interim answers from the gateway | HAProxy passes those on, and 0.36 takes any but 100 for the final answer. A commit can be rightly silent for 20 minutes |
| A Lua task that checks in the old process | It might work, but needs a second file and a build with Lua |

The rig of the `history` scripts rewrites every server line with a gateway's address, which turns the new backend into one with no check. A push then went to a gateway that had stepped aside,
and this looked like a bug for a while. The scripts were run again with a rig that changes only the name and the address in each line, and passed.

## Cost

Gateways are listed in four backends, not three. While a gateway is alive but not ready, the bytes of pushes pass through HAProxy twice.

## Tests

`TestHAProxyEndsAnUploadThatBeganWhileItsChecksDisagreed` and `TestHAProxyPassesPushesOnToItsSuccessor` in `test/e2e`.
