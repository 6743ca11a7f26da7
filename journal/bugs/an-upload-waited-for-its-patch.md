# An upload waited for a patch that was late

**Found by** independent testers, which are models.

**How it showed.** `hf upload` took 31 s beside a base's stager with a link of 300 kB/s. `granary push` took 30 to 60 s if that stager was cut off from the
others, 11 s beside one slow host, and 45 s with its base only on stalled hosts.

**Cause.** The gateway waited 30 s for any stager that answered probes, and only then began the plain path. That path could ask the same stager again.

**Fix.** Both clients' patches run as an `upload.Attempt`. Once one is late, the bundle is staged plain beside it. A patch is late after 0.7 s and 16 rounds of a pause and an answer
from the leader, and after twice the time of the slowest recent patch. So a busy hub waits longer than a calm one. When the plain copies are ready, the patch still has twice their time.
A stager that loses is passed over for that repository, for 5 s at first and up to a minute. That replaces the rest of two minutes which stock uploads had.

**Tests.** `TestAPatchThatNeverEndsIsOvertaken`, `TestALatePatchStillWinsIfStagingHasNoRoom` and `TestAPatchIsLateOnlyIfTheRestOfTheHubIsQuicker`.
The testers' scripts, on a loaded machine, then gave 3.4 s for the cut, 4.5 s for the slow host and 17 s for the stalled hosts.

A step of 24 MiB by `hf upload`, with each of five stagers slow in turn, took 1.4 to 4.9 s, and 1.1 to 1.6 s with none slow. At d8ac3a65 it took 1.6 to 2.0 s, and 1.1 to 1.9 s.
The machine's load was 400 to 800 and changed between the runs, so this is no benchmark. Another run gave 10 s beside 3 s, which misses the aim of 5 s more. In another, d8ac3a65 itself stalled for 40 s.

**Cost.** A patch that is late and still wins has cost three plain copies in vain. For `granary push` the gateway has then also read the base, perhaps from the hosts.
A bundle whose patch loses is patched before it is placed, or in the background.

**Not done.** The stager reports no progress of its own, so one that is slow but steady raises the time that all patches get.
