# A control node panicked when its disk failed a write

The new storm of failing disks found this. It broke no promise, but the node ended with "panic: pebble: fatal commit error" and a stack, as if by a bug,
and the tests fail on any panic.

Pebble reports a failed write through its logger's `Fatalf`, which must not return, and ours always panicked. If the report carries an error of the operating system,
the node logs that reason and exits with 1. Anything else still panics. An exception in the tests' check for panics would have hidden real ones.

It costs nothing. Test: `TestSoakOfFailingDisks` in `test/faults`, which `make soak` runs. That storm has not yet run to its end since this fix.
