# `fsck` called files lost whose hosts had only not answered

**Found by** a model, which listed it among the known issues.

**How it showed.** While 25 of 30 hosts failed most requests, `fsck --deep` printed LOST for a sound file. Ten seconds after they recovered it found nothing wrong.

**Cause.** It had one count of pieces, of those that it had reached, and one word for too few.

**Fix.** A file is lost only if it would still lack pieces were all the unanswered ones good, apart from those on nodes that have been away long enough to be lost. Otherwise it is listed as
NO ANSWER, and `fsck` still fails. A shard that is marked because its host refuses it is unanswered too. Why a deep check could take hours is in [hosts that stall](hosts-that-stall-part-way-stayed-trusted.md).

Between nodes such files still count as lost, and the command takes them out. With a count of their own, an older gateway or command would have dropped it and exited 0.

**Left.** The catalog does not record why a shard is marked. So once 21 hosts are marked for refusing, `status` and `fsck` without `--deep` say lost until a recheck reads them.
A deep check waits for stalled hosts anew for each bundle.

## Cost

`fsck --json` has a new count, `unanswered`, and can fail with `lost` at 0.

## Tests

`TestNoAnswerIsNotALoss`.
