# Retention took pieces of two steps for a checkpoint

**Found by** a model that wrote the generated projects of `test/trainer`, and by others as independent testers of [the first new rule](retention-guessed-which-checkpoints-count.md) (issue 66).

**How it showed.** A job sent weights and states apart, and a step lacked one of them. Retention kept the last of each, and purged the last pair that resumes.
A cut `trainer_state.json` counted as complete, as did a `.distcp` file that lacked under a tenth. Meanwhile plain jobs kept everything: after one upload apart, after resharding and going back,
after two pictures had changed in turn, after the weights had become smaller, and where the step was in the middle of a name or below a folder such as `41/`.

**Cause.** Only files of one folder and ending were taken for pieces. That guess kept less for all others. Where it did apply, it was a mark that stayed until the next tag, and so did the largest size that a file had had.

**Fix.** An upload needs its other pieces as it does its own files. Those are the large files that other uploads have sent since its own were last written. So only N uploads that have them all can replace it,
and no mark remains afterwards. The turns and sides of peers, the full size, and the list of uncounted files are deleted. A tag counts only the pieces just before it, and so no longer those of another model.
A number anywhere in a file's name, or in any folder of digits, is a step once the history shows it rising. A trainer's JSON must close its brackets, and a `.distcp` file must end an archive and have the length that `.metadata` gives.
The pickle's instructions are stepped over, never run. The lengths matched a real checkpoint of torch's to the byte.

**Guesses that remain.** Three things are taken for no piece: the weights of another folder, an adapter or an export beside a model, and pictures, sound, video, tables and text. Without them, two healthy models would keep everything.
Each is narrower than the guess that it replaces. A job that has sent files of one kind apart stays in doubt if the stock client then sends them together, since it may have gained a rank. A push ends that doubt.
Composer's `ep1-ba500` is read as a step. A number in a file's own name must rise twice, so that `int8` does not replace `int4`.

**Tests.** No seed of `projects_test.go` is skipped any more. `TestWhatARuleTakes` and `TestWhichPushesStay` have the testers' jobs, whose scripts pass.
`TestAShardThatIsShorterThanItsMetadataSaysIsCut` and `TestAFileThatLacksAnyOfItsEndIsCut` cover the bytes.

**Changed tests.** "The same, deleting the last" again allows no loss. "A state that comes apart, and then not" now keeps its first pair too.
In `TestARuleSaysWhereItKeepsMore`, one reason names the other piece, and the files of the renamed model have the ending of weights, since files of no known kind now pass for pieces.

**Costs.**
- A job that always sends its state, or large arrays of results, apart from its weights keeps everything until it tags. Sending the whole folder in the second push is enough.
- A file that is uploaded apart once holds one more checkpoint. So do N checkpoints whose frozen file or index is deleted later.
- A plan reads the history's trees twice, the first time to learn which numbers are steps. That is about a third more time.

**What failed.**
- `retention_trusts_a_first_piece` still fails. Its history is exactly that of a healthy job.
- I also played 4,000 projects, of which three lost a checkpoint. In two, an upload deleted a frozen file or an index, which is fixed. In seed 740 a tag follows one step's state and the next step's weights. A healthy job leaves that history too, so it is a known issue.
- I first let an upload that stays hold all later commits until one takes a large file away. A first upload with a tokenizer then held every step that was deleted much later. That now needs a file that the job overwrites.
- `retention_memory` still fails, at 1.6 against 1.5. With ten times the history, profiles show the catalog's two caches filling, from 128 to 187 MB before and after any plan. The plan holds about 7 MB. The rest of the peak is garbage that is made during a collection.
- A later tester, also a model, found that an empty state counted if it had had under a hundredth of the model's size, and that scores such as `val_iou` kept everything. Both are fixed, for files that are named as states and for scores that start with `val_` or `test_`.
- That tester's job that resumes from an earlier bare step still keeps everything. Forgiving one fall would take seeds or ranks for steps, and lose their checkpoints.
- My first version counted each file's rises by itself. A new rank's first file in `800/` then had no step, and a dying upload counted. `TestDeceptiveTrainersKeepTheirLastWholeCheckpoints` found it.
