# A follower switched to prepared weights that had rotted

A model showed this, as an independent tester. A bit of a prepared file flipped, and its size and time stayed. The follower announced the release, and `--wait` exited 0.

A switch to a prepared or earlier release trusted sizes and times. It now reads every file and compares the CRC-32 that it noted when it hashed the file. If one differs, it pulls as usual, which mends the file.
`TestAFollowerMendsAPreparedFileThatHasRottedBeforeItSwitches` fails without the fix.

**The switch now takes as long as reading the model once,** with one file on each core. The server's reload reads the same bytes next, and finds them in memory if they fit.
Checking after the switch would be quicker, but a server would first load the wrong weights, and `--wait` would count it.
