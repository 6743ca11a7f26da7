# Mirrors forgot revisions that they had

**Found by** models, as independent testers.

**How it showed.** With the upstream down, `main` was not served although all its files were here: after 256 other revisions had been read, and after an expired mirror was undeleted.

**Cause.** Only the mirror's row says which commit of the upstream a branch has. It held 256 revisions, and expiry deleted it with the repository.

**Fix.** From version 7, a revision that leaves the row moves to a table of its own. The row stays until the repository is erased, and an undelete counts as a use.

**Tests.** `TestAMirrorRemembersEveryRevisionThatWasRead` and `TestAnExpiredMirrorComesBackWithItsRevisions` in `internal/catalog/repos/mirrors`.

**Cost.** While an expired mirror can be undeleted, each gateway sends a command for it every hour, which does nothing. What version 6 has forgotten needs the upstream once more.
