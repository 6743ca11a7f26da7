# One job's steps starved other users' uploads

**Found by** an independent tester, which is a model.

**How it showed.** With staging full and one job pushing patches as fast as the hosts took them, another user's `hf upload` of 20 MiB took 81 s or more, beside 32 to 54 steps.

**Cause.** Packs wait in no gateway's line, and may use the room that large uploads must leave free. So they took each bit of room as it came free.

**Fix.** A stager notes that a large upload is asking for room. Once as much has come free as that upload will fill, packs must leave it what it needs.
That ends when a large upload is stored, when none asks, or when no room has come free for 20 s. So no step waits for hosts that have stopped.
The upload then took 28 s, beside 7 steps.

**Test.** `TestPacksLeaveRoomForALargeUploadOnlyWhileItsTurnIsComing`. The tester's script depends on timing, and on a loaded machine it often did not fill staging at all.

**Cost.** While staging is full, a step can wait for one large bundle's room to drain. The slowest took 19 s in that run. A stager does not know users, so that holds for a user's own large bundles too.

**Considered.** Holding room from the first refusal would have made every step wait behind any upload while the hosts are down.
