# `upload_file` and `push_to_hub` were refused as repeats

**Found by** a tester, which is a model, in [the rule for repeats](repeat-undoes-a-colleagues-commit.md).

**How it showed.** With no fault, threads that wrote recurring values to one path got a 412, and so did a dataset of over 50 shards that went back to an earlier version.

**Cause.** An equal commit whose answer another thread has yet to get looks like one that was missed. The dataset's first parts name no parent, and workers make their preuploads.

**Fix.** Neither call ever repeats a commit, and the hub knows both by the summaries that they give.

**Cost.** An `upload_folder` that borrows such a summary is not recognised when it repeats. Threads that give `upload_file` one message of their own can still get the 412.

**Test.** `TestCallsThatNeverRepeatAreNotTakenForRepeats`.
