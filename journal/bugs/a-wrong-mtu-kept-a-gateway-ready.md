# A gateway whose route lost long packets stayed ready

**Found by** reading, as a limit of [the rule for stepping aside](a-gateway-without-hosts-stalled-the-others.md). The reader is a model.

**How it showed.** A firewall dropped one gateway's packets of over 1,500 bytes to the stagers. It stayed ready, and pushes through HAProxy hung.

**Cause.** Its pings fitted one short packet.

**Fix.** A ping and its reply each carry 4 KiB. A little over 1,500 bytes would not do: Go keeps the first TLS record of a connection short, so every new connection would pass one ping.
The padding is a header, which a node of version 4 ignores. Simulated bandwidth caps do not count it.

**What it does not cover.** A proxy that passes 4 KiB and loses longer requests, and a route that passes packets of about 4 KiB but not full jumbo frames.

## Cost

About 25 kB/s each way for each gateway, half of it with the hosts.

**Test.** `TestAPingFailsOnARouteThatLosesLongPackets`.
