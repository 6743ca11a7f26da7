# A crowd of downloads made HAProxy refuse commits

**Found by** reading the configuration (N37).

**How it showed.** Once connections reached 40% of `MAXCONN`, everything but lookups got 503, and the stock client does not repeat every request of a push.

**Cause.** Pushes and downloads shared one limit.

**Fix.** Past the limit, a push is still let in while pushes under way are under 3% of `MAXCONN`. Its connection is closed after the answer, so idle ones cannot add up.

## Cost

In a crowd, each request of a push needs a new connection. Pushes beyond their share are refused as before.

## Tests

`TestHAProxyLetsAPushThroughACrowd` in `test/e2e`.
