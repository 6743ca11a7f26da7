# A cache disk that hung made downloads hang, also through other gateways

**Found by** a tester, which is a model.

**How it showed.** When reads of one gateway's cache disk hung, its downloads never ended, and those through another waited a minute for each fill (`hung_cache_disk`).

**Cause.** The reader itself read the file, and waited for its turn at the disk, with no limit.

**Fix.** A load runs on its own, with its own pin, since a read that was given up may still write to the page. After 3 s its readers look elsewhere, and the disk is passed over
for 15 s. A read that hangs keeps its turn, so at most 32 threads are ever stuck, and with all 32 the disk is left alone until one returns. The files stay.

A limit on the wait for a turn was rejected: on release day a healthy disk has a long queue, and is still faster than the hosts. So was passing the disk over while any read hangs,
since one bad sector would then cost the whole cache.

## Cost

One goroutine and one timer for each page that is read from disk. While a disk hangs, some reads wait 3 s in every 18, until 32 have hung. A disk that needs over 3 s for a page is hardly used.

## Tests

`TestHungDiskCostsOnlyHits` and `TestHungDiskIsLeftAloneForAWhile`.
