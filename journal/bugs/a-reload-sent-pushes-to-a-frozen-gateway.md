# A reload of HAProxy lost pushes to a gateway that it had given up

**Found by** a tester, which is a model.

**How it showed.** One gateway had been frozen for 40 s, and pushes went well. HAProxy was reloaded, and two `upload_file` calls that began just then failed with a closed connection.

**Cause.** A new process counts every gateway as up until it has checked it, and then one failed check is enough. That check took 10 s, as did a push's attempt to connect. So the check closed
the push just before it would have been tried on the other gateway.

**Fix.** A push gives up connecting after 7 s.

That left two cases: with two frozen gateways the second try was closed too, and without TLS the frozen one's kernel accepts the push. Both lost 2 or 3 of 50 commits.

**Second fix.** A push that arrives in a process's first 4 s is held until the quick check has ended. It is sent to a socket of HAProxy's own that never finishes a TLS handshake, and after the
connect timeout to the second pass. With one frozen gateway of two, and two of three, no commit of 50 then failed without TLS.

| What failed | Why |
|---|---|
| `tcp-request inspect-delay` | It held nothing in HAProxy 2.6, probably because the wait ends once a request is whole |
| A first server whose socket does not exist | HAProxy does not pause after an error that comes at once, so the push went round until `maxconn` was used up |
| A file of server states (not built) | It needs a step in the operator's reload |

## Cost

A push fails if four handshakes in a row take over 7 s each. It was 10 s. Each start or reload delays the pushes of its first 4 s by 4 s. HAProxy has a second socket.

## Tests

`TestANewHAProxyLosesNoPushToAFrozenGateway` and `TestANewHAProxyGivesNoPushToAGatewayThatAnswersNoCheck` in `test/e2e`.
