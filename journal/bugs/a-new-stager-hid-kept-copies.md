# Adding or draining a stager hid kept copies

**Found by** a tester, which is a model.

**How it showed.** A fourth stager was added, and 21 hosts were lost. Six of 24 files stayed lost, although running stagers had all 24 kept copies. With stalled hosts, a push was told that the hub no longer had its chunks.

**Cause.** Reads and rescues asked only the stager that ranks first in today's roster, and a copy does not move when that changes.

**Fix.** A rescue asks every stager that is up. So does a read, once the hosts have failed or sent nothing for half a second. The refusal now says "no longer has or cannot reach":
it must stay one message, so that it does not tell who has a bundle.

**Options.** Asking all stagers at each miss would cost every cold read a call to each. Asking them only when the roster shows too few hosts would not work: while most hosts are silent, the roster shows them all as up.
Asking only after the hosts have failed would be too late, since stalled hosts take minutes and a push waits 15 s.

**Tests.** `TestAFormerKeeperGivesWhatTheHostsCannot`, `TestSlowHostsAreAskedAgainIfAFormerKeepersCopyIsCorrupt` and `TestALostBundleIsRescuedFromTheKeptCopyOfADrainingStager`.
