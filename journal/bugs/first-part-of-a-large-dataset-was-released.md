# The first part of a large `datasets` push was released

**Found by** an independent tester, which is a model.

**How it showed.** With 570 shards, the commit of the first 50 passed for whole.

**Cause.** The library announces each shard by itself, and the hub keeps 512 announcements. A part awaited the card only if it found one of its own.

**Fix.** It awaits the card even if it finds none. The exception is a part that changes nothing, which may have been sent again after its push had ended.

**Test.** `TestADatasetsPartAwaitsTheCardThoughItsAnnouncementsAreGone`.

**Cost.** Such a push counts as replacing files. So if it is given up, its mark does not lapse after a day: it takes a commit of the card, or `--force`.
