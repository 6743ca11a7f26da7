# The Rust client's `upload_folder` deleted the files that it uploaded

**Found by** a tester, which is a model, with the crate `hf-hub` 1.0 and no fault.

**How it showed.** Replacing a checkpoint with `delete_patterns` succeeded, and left main with no weights. The new ones were in no commit.

**Cause.** The crate sends its additions, and then a deletion for every old path that matches, also those that it has just written. The hub applies the lines in order.

**Fix.** For the crate the write wins. A program may replace the crate's `User-Agent`, so an unknown client is refused, with the path. Letting the write win for all would commit a file
that somebody meant to take out. The Python client warns of such a commit by itself, and keeps the order.

**Cost.** An unknown client's commit that writes and then deletes a path gets a 400.

**Test.** `TestAFileThatIsWrittenAndThenDeletedIsNotLostUnseen`.
