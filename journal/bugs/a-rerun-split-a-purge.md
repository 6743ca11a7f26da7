# The rerun of an interrupted purge made it two changes

**Found by** a tester, which is a model, who killed gateways and leaders during purges of 1,000 files, ran each again, and undid it.

**How it showed.** In 5 of about 25 runs `undo list` had two entries, such as for 256 and 744 files. Undoing the newer left the branch without its files.

**Cause.** The leader finishes a dead gateway's purge only after 10 s. A rerun within that time doomed the remaining files again, under its own request, while the deleted paths stayed with the first.

**Fix.** A file that is doomed already stays with its purge. The rerun still takes the remaining steps.

## Cost

The rerun reports no freed files, as it does once the leader has finished the purge.

## Test

`TestAPurgeThatHasBegunTakesEffectAsAWhole` in `internal/catalog/repos/purging`, in its case that runs the purge again.
