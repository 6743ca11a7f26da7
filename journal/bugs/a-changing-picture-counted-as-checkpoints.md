# A picture that changed between tags counted as checkpoints

**Found by** a tester, which is a model, as the limit of [an earlier fix](tags-between-exports-counted-thrice.md).

**How it showed.** With `retain --last 3`, three tags on one 3 MB adapter took all the earlier ones, if a picture of 400 kB was replaced between the tags.
A second tester got the same with a tiny plot that was replaced beside each export.

**Cause.** Whether a tag was a new checkpoint was decided once for the whole branch, by a tenth of the size of its weights.

**Fix.** It is decided against each earlier upload. Two tags count as two only if nine tenths of what that upload has lost was replaced between them, which is the share that untagged uploads must have too.
Raising the tenth was the first idea. But a job that goes from full weights to a small adapter would then never have its tags counted again.

**Left.** A picture as large as the weights leaves the same history as a job that trains a second file, and counts.

## Cost

A job that moves to smaller files, and only tags, keeps its larger checkpoints. `retain` and `gc` name such a branch.

## Tests

The cases "the same with a larger picture", "tags on exports beside a new plot" and "tags once only an adapter changes" in `TestWhatARuleTakes`.
