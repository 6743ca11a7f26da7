# Squashes let a merge through

**Found by** independent testers, which are models.

| How it showed | Cause | Fix |
|---|---|---|
| A branch deleted an adapter and was squashed. A pull request from there gave `main` merged weights beside the adapter | A squash has no parent, so it was compared with no files, which shows no deletion | It is compared with the newest commit of the target that it has replaced. If that is gone too, every difference from the target counts |
| `main` was rolled back past a tokenizer, and squashed after 300 turns with another branch. The merge left the tokenizer out | Where the lineage is unknown, a file that the target lacked was taken for deleted. Only one commit's files were looked at | Such a file stops the merge, and whole trees are compared |

Jobs delete old checkpoints and squash, so the second rule alone would refuse plain use. A pull request therefore records whether it was opened at its target's head.
If so, and the target has not been moved since, its base has arrived whatever the files say.

**Tests.** In `catalog/repos/discussions`, `TestASquashOfAnotherBranchHidesNoDeletion`, `TestAFileThatNeverArrivedStopsAMergeBehindALongSquash` and
`TestARollbackStopsAMergeBehindASquashOfAnEarlierVersion` failed before. `TestAPullRequestFromTheHeadOutlastsDeletionsAndAnySquash` guards plain use.

**Cost.** Two more fields in a pull request's row, from version 7. A sound merge is refused if the lineage is unknown, the target has deleted a file of the base,
and it was moved or the pull request did not start at its head. So is one from a squash of before version 7 that the target does not have, if the target has added files.

**What is left.** A pull request from before version 7 has no such record. If its target was never moved, it is taken to have started there, since anything else would refuse plain use.
That is wrong for one that named another branch's commit (`earlier_pull_request_is_trusted`).
