# The Rust client's repeat undid a colleague's commit

**Found by** a tester, which is a model, with the crate `hf-hub` 1.0.

**How it showed.** A commit's answer was lost, a colleague committed on top of it, and the crate's own retry made the commit again.

**Cause.** Only the Python client's commits got receipts. The crate repeats every commit, and keeps no cookies.

**Fix.** It asks about exactly a commit's files in one preupload. The catalog notes when the token last asked about that set of paths, in the rows that it has for listings, and that note
stands for the cookie in [the rule for repeats](repeat-undoes-a-colleagues-commit.md). Doubting every equal commit would have refused each rollback, since the crate's default message never varies.

**Cost.** A command for each of its preuploads. A commit over a path that its user wrote in the last day is [sent twice](abandoned-commit-lands-over-a-newer-one.md).
Its resend behind a stale parent gets a 412, and so may a rollback that overlaps another upload of the same paths with the same token.

**Left.** A commit that only deletes has no preupload, and another process's preupload of the same paths looks like the sender's own. In both cases the repeat is the very request of a new call.

**Test.** `TestARepeatOfTheRustClientUndoesNothing`.
