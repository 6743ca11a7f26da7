# Retention counted files of 100 bytes as checkpoints

**Found by** a tester, which is a model, in a dry run.

**How it showed.** A job overwrote its weights three times with 100 bytes, as one with a full disk can. `--last 3` would have taken every whole checkpoint.

**Cause.** An upload in place was judged by its paths. Sizes were compared only after a deletion, or for files named after steps.

**Fix.** No upload replaces an earlier one unless it has nine tenths of its bytes. The margin is for files that are compressed.

## Cost

A job whose checkpoints become smaller, as by quantising, keeps the last N large ones until tags say otherwise.

## Tests

"files that were cut short" in `TestWhatARuleTakes`.
