# A mirror was charged for files that it had

**Found by** a model, as an independent tester.

**How it showed.** A mirror with two branches refused a new README for its quota, at every refresh.

**Cause.** The check before a fetch counted all that differed from the last import, which had been of the other branch.

**Fix.** It leaves out large files that the repository has, regular files of the revision's present copy, and repeats of one file.

**Test.** `TestAMirrorIsChargedOnlyForTheFilesThatItLacks` in `test/e2e`.

**Cost.** One more listing for each refresh that brings a commit. A regular file that only some other revision has is still counted beforehand.
