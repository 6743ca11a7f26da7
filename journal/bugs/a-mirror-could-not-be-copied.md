# A mirror could not be copied

**Found by** models, as independent testers.

**How it showed.** `duplicate_repo` of a mirror, and `hf cp` from one to a repository, got a 403. A copy to a bucket was told that the model does not exist.

**Cause.** Both routes are POSTs to the source, which the mirror took for changes. A bucket's batch names its source in its body, where the mirror did not look.

**Fix.** The two routes count as reads, and a duplicate fetches `main` first. A batch's source is looked up as a URL's is.

**Test.** `TestWhatIsNotMirrored` in `test/e2e`.

**Cost.** A duplicate has the mirror's own branches, such as `import-in-progress`, and only the revisions that were read.
