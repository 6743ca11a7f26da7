# Retention took the last whole checkpoint

A tester, which is a model, set `retain --last 2`, let a job make whole checkpoints, and then had it die during every upload. The last whole checkpoint answered 410
in five crash loops: ranks that die in turn, shards of several steps in one folder, a new rank, a regular file that never comes, and `upload_large_folder` with two more shards.
Another tester found the reverse: a resumed Trainer kept 30 of 30 checkpoints, and step folders and Orbax nearly all.

## Cause

The rule joined commits into runs, and took a run that had replaced all of an earlier one for whole. Those five jobs leave the very commits of healthy ones.
The manual listed them as limits, and the generator left them out.

## Fix

A later checkpoint counts only if a tag holds it, or if it is one upload of exactly the files that the earlier checkpoint can have written, in however many pieces.
An upload that dies never writes all of those. A job that splits its checkpoints can still outgrow them, so after two pieces side by side only tags count, until the next tag.
Commits that the stock client cuts by number or by time never count. The runs, the singles, the owners of folders and the borrowed files are gone.

Step folders are told from rank folders by their names, since nothing else tells them apart. Trainer's second commit copies the first one's weights, which makes them one upload.
The real Trainer was run against it too.

What I tried on the way:

- Counting any upload that has at least the earlier files. An `hf upload` that grows from 200 files to 300, and dies after its first 250, would pass. So the files must be the same.
- Comparing only uploads of the same files. The generator then lost a checkpoint of a job that gained a rank once and afterwards died before it.
  Now a fuller upload cancels the lesser ones after it. If it cancelled them for a small file too, Trainer would keep two for each restart, so there it counts in their place.
- Reading the step from the largest file alone. One upload of `a` and several `step_N` files then lost one of them.
- Freeing uploads that change other shards each time once each shard has changed N times. A job with a frozen shard, whose dying uploads send any two of three others, leaves the same history.

No rule can help a job that has always sent one commit, starts to send two, and dies each time after a first commit with just the old files. That is the history of the most
ordinary healthy job, for ever. The manual says to tag before such a change. Never freeing anything without tags is the only alternative.

## Cost

Space. A job that sends a checkpoint in commits of its own, or with `upload_large_folder` or `CommitScheduler`, keeps everything until it tags. So does one that commits a result
after each checkpoint, and one whose names differ in more than numbers. Of 50 uploads that each change other shards among 16, all stay, where 5 did. `retain`, `--dry-run` and `gc` say so.
In return, `--last 2` keeps 3 of the resumed Trainer's 30, or 6 if each job has its own arguments. No format changes, and pushes and pulls are untouched.

## Tests

`TestTrainersThatLookHealthyKeepTheirLastWholeCheckpoints`, whose jobs come from `trainer.DrawUnknowable`, `TestWhatARuleTakes`, `TestARuleSaysWhereItKeepsMore` and
`TestJobsThatChangeLittleGiveTheirSpaceBack` in `internal/catalog/repos/retention`, and `TestRetentionKeepsWholeCheckpoints` in `test/e2e`.
Cases that expected the jobs above to give space back now expect them to keep it.
