# Old safetensors returned beside a released `.bin`

**Found by** an independent tester, which is a model.

**How it showed.** The tag had only a tuned `.bin`. A commit with that file and the base's older safetensors was released, and servers went back to the base.

**Cause.** The tensors were not compared if servers had the `.bin` already, whether or not they had the safetensors.

**Fix.** The comparison is skipped only if they have both. That costs one comparison for such a release.

**Test.** The case "servers have only the newer" of `TestOutdatedNamesOnlyOldWeightsThatALoaderWouldUse`.
