# Retention counted a checkpoint with one shard cut short

**Found by** a tester, which is a model, trying [the fix for cut files](cut-files-counted-as-checkpoints.md).

**How it showed.** A job overwrote twelve shards in each commit, and twice the last had only 100 bytes. With `--last 2`, cleanup purged every whole checkpoint.

**Cause.** Only the sums of the sizes were compared, and one shard of twelve is within the margin.

**Fix.** The sizes are also compared one by one, in order of size. Files under a hundredth of the largest are left out, or every plot that shrank would keep a checkpoint.

**Left.** The hub does not open the files. One that lacks under a tenth passes for whole, as a compressed one must.

## Cost

A pass keeps eight bytes for each large file of each upload that it compares. A job with a large file whose size varies by over a tenth keeps more.

## Tests

"one file of many that was cut short" in `TestWhatARuleTakes`.
