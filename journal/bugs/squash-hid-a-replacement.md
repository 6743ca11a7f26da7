# A squash hid that a file had been replaced

Testers, which are models, joined two versions in two ways: `curl -C -` and `wget -c` after a deletion, a squash and a push, and closed ranges of a regular file after a push and a squash.

The search for an earlier file took the end of the history for proof that there was none. Only a repository's first commit proves that now. A squash, the first commit of a pull
request, which may be a squash too, and the search's own limit each count as an unknown earlier file. See [the rule](parts-of-two-versions.md).

## Cost

`curl -C -` cannot resume any file of a squashed branch or any that a pull request changes, nor one that was added after 1,000 commits. It can by commit id. The rule for pull requests was [replaced later](squashed-pull-request-hid-a-change.md).

Tests: `TestAPartIsRefusedWhereTheHistoryCannotShowThatTheFileReplacedNone` and `TestSquashingAPullRequestDoesNotHideAReplacement` in `internal/gateway/pinning`.
