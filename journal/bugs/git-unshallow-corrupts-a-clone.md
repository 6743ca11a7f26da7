# `git fetch --unshallow` left a corrupt clone

**Found by** a tester, which is a model.

**How it showed.** A shallow clone had two branches. One was squashed between the two requests of a fetch of the other. Git exited 0, and `git fsck` found a missing parent.

**Cause.** Git believes the first answer about where its history will end, and checks the pack only for the refs that it named. The hub deepens every end, as git's own server does,
but the second request no longer found the squashed one, and left it out.

**Fix.** A request to deepen every end is refused if one of them is a commit that the repository had and no longer has.

| Other option | Why not |
|---|---|
| Deepen only the named refs | Git names only those that have moved, so `--unshallow` would exit 0 with a shallow clone |
| Tell whether the commit was there at the first request | The later requests are the same either way, and git keeps no cookies |
| Send the squashed commits from the trash | Anybody who knew an id could read what a squash was meant to remove |
| Refuse only for a while after the squash | Commits are released later than the change that dropped them, and a client can be suspended |

**Cost.** Such a clone is refused `--unshallow` and `--deepen` even long after the squash. The refusal names `--depth`, which works.

**Test.** `TestNoPackDeepensAHistoryThatEndsAtASquashedCommit`.
