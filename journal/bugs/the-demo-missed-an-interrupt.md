# The demo blamed the cluster for a Ctrl-C

**Found by** CI, as a rare failure of `TestTheDemo`.

**Cause.** Ctrl-C reaches the whole process group. `granary up` had only just started and died at once, and the demo saw that before its own signal. It reported "granary up ended".

**Fix.** After a failure the demo waits up to a second for an interrupt before it names the reason.

## Cost

A demo that fails says so a second later.

## Tests

`TestTheDemo`, which meets the race only by chance.
