# The squash of a pull request hid a change that had been taken back

**Found by** a model at work on [the rule for parts](parts-of-two-versions.md). No record of how is left. A tester, also a model, wrote this entry afterwards from the code and its tests.

**How it showed.** In the test, a pull request changes a file, changes it back, and is squashed. A resumed read by `refs/pr/1` was served, although it could have begun with the version in between.
And a file that a pull request had only added could not be resumed, although it had replaced none.

**Cause.** A squashed pull request keeps its base, so its history does not show that commits are missing. [The earlier fix](squash-hid-a-replacement.md) took any pull request's first commit for a possible squash.
That refused too much, and missed a file that the squash leaves as the base has it.

**Fix.** The squash records that the pull request's ref was reassigned, as the deletion of a branch does. The guess is gone.

## Cost

After such a squash `curl -C -` can resume no file by that ref, even one that the pull request never touched. A squash from before version 5 has no record, and [needed another fix](earlier-squash-hid-a-change.md).

## Tests

`TestSquashingAPullRequestDoesNotHideAChangeThatWasTakenBack` and `TestAFileThatAPullRequestAddsHasReplacedNone` in `internal/gateway/pinning`.
