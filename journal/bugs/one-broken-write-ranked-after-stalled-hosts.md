# A host that broke off one write came after all those that stalled

**Found by** a tester, which is a model, in [an earlier fix](an-overtaken-host-was-given-up.md).

**How it showed.** With just 30 sound hosts beside eight that stalled, one broken write delayed a placement by 14 to 25 s.

**Cause.** Hosts that had never failed came first. One that stalls is overtaken before it can fail, so each got its four tries before the sound host got a second.

**Fix.** A host's first failure in a placement is forgiven, unless it was a stall. The host then competes by its score, in which the failure costs a second. In 20 such pushes the longest placement took 1.3 s.

**A first try** only kept the host among those that had not failed. It still came after each stalled host that had not been tried yet, and placements took up to 9.5 s.

## Cost

A placement with no host to spare asks a dead one once more before it returns to one that was overtaken.

## Tests

`TestAHostThatBrokeOneWriteComesBeforeOneThatIsKnownToBeSlow`.
