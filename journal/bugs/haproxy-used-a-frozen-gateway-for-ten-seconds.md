# Without TLS, HAProxy used a frozen gateway for ten seconds

**Found by** a tester, which is a model.

**How it showed.** New requests went to a gateway for 10 s after SIGSTOP, where the manual said 2 s (`frozen_gateway_is_used_for_ten_seconds`).

**Cause.** A frozen process's kernel still accepts connections. With TLS the handshake then fails after 1 s, which is what had been measured. Without it, each of two checks waited 5 s for an answer.

**Fix.** A check waits 1.5 s. Two in a row still outlast the 3 s for which `/readyz` waits for an election. The manual gives the bounds that follow from the settings: 2 to 3 s with TLS, and about 4 s without.

## Cost

A gateway that needs over 1.5 s for `/readyz` twice in a row gets no new requests until it is quicker, unless all are that slow.

## Tests

`TestHAProxySoonStopsUsingAGatewayThatAnswersNoCheck` in `test/e2e`.
