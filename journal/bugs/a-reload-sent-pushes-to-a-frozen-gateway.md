# A reload of HAProxy lost pushes to a gateway that it had given up

**Found by** a tester, which is a model.

**How it showed.** One gateway had been frozen for 40 s, and pushes went well. HAProxy was reloaded, and two `upload_file` calls that began just then failed with a closed connection.

**Cause.** A new process counts every gateway as up until it has checked it, and then one failed check is enough. That check took 10 s, as did a push's attempt to connect. So the check closed
the push just before it would have been tried on the other gateway.

**Fix.** A push gives up connecting after 7 s.

**Still open:** without TLS to the gateways, the frozen one's kernel accepts the push, which is then lost (`reload_forgets_a_frozen_gateway`). Holding pushes for a new process's first 3 s with
`tcp-request inspect-delay` was tried, and held nothing in HAProxy 2.6, probably because the wait ends once a request is whole. A file of server states would need a step in the operator's reload.

## Cost

A push fails if four handshakes in a row take over 7 s each. It was 10 s.

## Tests

`TestANewHAProxyLosesNoPushToAFrozenGateway` in `test/e2e`.
