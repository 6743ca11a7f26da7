# `hf upload` exited 1 for an account or repository named `commit`

**Found by** a tester, which is a model.

**How it showed.** The commit landed, and then the client failed to parse the answer.

**Cause.** It takes the repository's URL to end at the first `/commit/` of the commit's URL.

**Fix.** That URL spells such a name `Commit`. The hub ignores case. Refusing the name would have done nothing for those who have it.

## Cost

`CommitInfo.repo_url` has the capital too.

## Tests

`TestTheURLOfACommitSplitsAfterARepositoryNamedCommit`.
