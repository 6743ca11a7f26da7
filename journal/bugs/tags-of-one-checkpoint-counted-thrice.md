# `retain --last 3` kept one checkpoint

**Found by** a tester, which is a model, in [this round's rule](retention-took-the-last-whole-checkpoint.md).

**How it showed.** Six uploads of a model were followed by three tags, with a picture of 2 kB added between them. All five earlier checkpoints were purged.

**Cause.** A tag counted for the last upload of any large file, and every binary file is one.

**Fix.** It counts for the last upload that is at least a tenth the size of the files which the job replaces.
Comparing with the tree's largest file, as the tester suggested, would never count the tags of an adapter beside frozen weights.

## Cost

A branch that once had far larger files replaced, and still has one, keeps more.

## Tests

Three cases in `TestWhatARuleTakes`.
