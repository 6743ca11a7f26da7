# A control node without file descriptors flooded its log

**Found by** a tester, which is a model.

**How it showed.** 15 to 20 MB of log each second, once Pebble could not open a file to flush or compact.

**Cause.** Pebble tries again at once, and each failure was logged.

**Fix.** One is logged every 10 s. Each is still checked for damage. Pebble still spins until it can open a file.

**Test.** `TestFailedFlushesDoNotFloodTheLog`.

**Cost.** The log no longer has every failure.
