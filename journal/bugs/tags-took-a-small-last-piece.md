# Tags on a changing picture took a checkpoint's small last piece

**Found by** a tester, which is a model, as the limit of [an earlier fix](a-changing-picture-counted-as-checkpoints.md).

**How it showed.** A job committed 1.5 MB of weights and then a head of 200 kB. With `retain --last 3`, tags on a changing picture of 200 kB took the head of the last checkpoint but one. Its weights stayed.

**Cause.** What changed between tags was compared with each upload by itself, and only the last piece's commit has the whole checkpoint.

**Fix.** It is compared with the largest of the upload's pieces. Their sum would keep everything of a job that holds several steps at a time, if the steps have no numbers.

## Cost

A small upload stays for as long as a large one just before it does.

## Tests

The case "the same after a small last piece" in `TestWhatARuleTakes`.
