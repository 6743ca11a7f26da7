# A `.bin` beside older safetensors was judged by its age

**Found by** an independent tester, which is a model.

**How it showed.** A `.bin` that was converted from the released safetensors was refused. A tuned `.bin` that was pushed over its base passed as a tag's first release, and servers loaded the base.
A first release could also be a revision with no files.

**Cause.** A conversion and a new model leave the same names and ages, so the hub guessed by whether the tag had those safetensors. The check for missing weights only compared with the tag.

**Fix.** A loader opens the safetensors, so the release passes if the `.bin` has the same tensors (`examine.SameModel`). They are compared by size and by 4 KiB from the middle of each, and no pickle is read.
A revision with no file but `.gitattributes` needs `--force`, in a dataset too.

**Tests.** `TestTwoFormatsAreOneModelIfTheirTensorsAreTheSame`, `TestAFailedReadSaysNothingOfAModel`, `TestATagsFirstReleaseIsExaminedToo`, and three new cases of `TestOutdatedNamesOnlyOldWeightsThatALoaderWouldUse`.

**Cost.** Such a release makes three small reads for each tensor, once, since a `.bin` that the tag has is not compared again. Both formats, sent in separate commits with the `.bin` last, now need `--force`
if they differ in type, if the `.bin` is in torch's format from before 1.6, or if there are over 4,096 tensors.

**What is left.** A `.bin` that differs only outside the samples, as after a change to a few rows of an embedding, passes for a conversion. [A later fix](other-weights-passed-for-a-conversion.md) reads the whole model.
