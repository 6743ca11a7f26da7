# Two squashes at once reported each other's figures

**Found by** reading the code, and then shown on a cluster by a model.

**How it showed.** If two branches of one repository were squashed at once, each answer could count the other's files, or miss its own. A squash also counted the files of a branch that was deleted at about that time.
What was freed was right.

**Cause.** A repository had one queue of objects to release, and one row that added up what they freed. Nothing said which squash an object was queued for.

**Fix.** Each squash has a random request number. It goes into the queue's rows for the commits that the squash releases, and passes to whatever they release in turn.
Each step adds to the report of that request. A later squash drops any report that nobody has asked for in an hour, as after a gateway's death.

The number alone is not enough. A branch that was just deleted may be the last to let go of history that it shared with the squashed one, and then nobody reports those files. So the gateway first helps to empty the queue.

**Wrong guess.** A fix seemed to need a new command, and to make a squash wait for other people's deletions. It needs none, and the answer had always waited for the whole queue.

## Cost

Version 5: a table, and a field in `Squash`, `Reclaim` and the queue's rows. A squash takes one more command, and the branch moves only after earlier deletions in its repository are finished.
A file that two overlapping changes let go of counts for the one that removes it last.

## Tests

`TestEachSquashReportsOnlyWhatItFrees`, `TestALaterSquashDropsAnAbandonedReport`, `TestASquashCountsHistoryThatADeletedBranchShared`, and on a cluster `TestSquashesAtOnceReportTheirOwnFiles`.
