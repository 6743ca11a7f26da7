# A later page of a listing said that `main` did not exist

A model found this, as an independent tester, by a commit and a squash between two pages. The link to the next page names a commit, which the squash had removed.

A later page of a tree or a history now gets a 412 that says to list again, as a read by ranges does. `TestALaterPageOfASquashedCommitAsksToStartAgain` shows it. The stock client does not start again by itself.
