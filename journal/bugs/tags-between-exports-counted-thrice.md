# `retain --last 3` still kept one checkpoint

**Found by** a tester, which is a model, as the limit of [an earlier fix](tags-of-one-checkpoint-counted-thrice.md).

**How it showed.** Six uploads of a 3 MB adapter were followed by three tags, with a picture of 400 kB added between them. The rule chose all five earlier checkpoints.

**Cause.** Any file of a tenth the size of the weights passed for a new checkpoint. So would an export in another format.

**Fix.** A further tag counts only once a large file has left the branch. A picture of that size which was replaced between the tags [still counted](a-changing-picture-counted-as-checkpoints.md).

## Cost

A job that tags its steps and no longer deletes any keeps more of the checkpoints before them.

## Tests

The case "three tags, with exports between" in `TestWhatARuleTakes`.
