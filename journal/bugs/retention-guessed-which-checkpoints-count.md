# Retention took checkpoints that it was asked to keep

[A second round](retention-paired-pieces-of-two-steps.md) has since changed parts of this rule.

**Found by** models, as independent testers of the sixth release (issue 66).

**How it showed.** Under `--last N`, with no fault, cleanup purged good checkpoints. Releases of one model purged another. Cut weights, one node's shards,
a step that lacked a `.distcp` file, new predictions and tags beside a video all counted as checkpoints. Two models shared one N, and a job that died between its
weights and its state was left with nothing that resumes. With 3,000 step branches, each pass exhausted the leader. A release passed a cut index, and refused torch's consolidated checkpoint.

**Cause.** There were three rules: for tags, for pushes that were marked whole by their files' names, and for other uploads. Each guessed from names and sizes that one file
takes the place of another. The walk also copied the history for each branch.

**Fix.** One rule: an upload stays until N later, complete ones have each sent all of its files again. That implies the issue's rule for single files. It needs one record for each upload, not for each version of each file.
All branches share one walk and one state, and what a side branch changes is taken back.

`checkpoint.Examine` and `Check` judge the bytes for pushes, releases, pulls and retention. The leader stores no verdict. If a plan would take anything, it has a gateway read the headers and indexes,
so files of earlier releases are judged too. A file that cannot be read makes its upload incomplete. A push records which files it sent unchanged, so that a frozen tokenizer does not hold the first checkpoint.

**Guesses that remain.** These can only keep more: a file that has shrunk by a tenth, the stock client's batches, ranks that commit apart, a shard that was gained or lost, and a state that was sent unchanged.
Four readings can also let files go, and the existing trainers' tests need each: a bare number that has always risen is a step; a hash after the step belongs to it; Trainer's two commits are one upload; logs hold no checkpoint.
A loss or accuracy after the step belongs to it too, or no job of Lightning would free anything.

**Tests.** `TestWhatARuleTakes`, `TestWhichPushesStay`, `TestOnlySavesWhoseBytesAreCompleteCount`, `TestABranchForEachStepCostsInProportionToTheSteps`, `TestAFileThatLacksAnyOfItsEndIsCut`,
`TestCheckFindsMissingAndRivalWeights` and `TestReleasesAndRetentionSeeACutFile`.

**Changed tests.** Twelve cases of `TestWhichPushesStay` expected the old guesses to take a file, and now expect it to stay. In `TestWhatARuleTakes` and `TestACheckpointThatStaysDownloadsWhole`,
three cases keep more and eight take more. Each of those eight still has its last N whole checkpoints. One end-to-end test counts 7 extra uploads, not 8, since an upload that keeps no file of its own is not counted.
The generated trainers and their limits are unchanged.

**Costs.**
- A model that is renamed or resharded keeps its last N under the old name. A file with a new name in each upload keeps everything, unless pushes send it again.
- A model, result or state that is sent apart holds one version of its neighbours on each side. A push that holds K steps keeps K + N − 1, as `hf upload` did.
- Large files of one folder and ending that are pushed apart keep everything until they are tagged, as with `hf upload`.
- A pass that purges, and each release, read the headers of the weights. A file that cannot be read now fails a release.
- A commit's row grows by up to 256 hashes of paths, from version 7. A push of over 4,096 files records none, and so keeps its first checkpoint too.

**What failed.**
- The issue's rule by itself loses the checkpoints of ranks that die in turn, which the existing trainers do. Hence the guess about ranks.
- `retention_trusts_a_first_piece` still fails. Its dying uploads have the same paths and sizes as whole ones, and no index. With an index, numbered shards or `.metadata`, they no longer count.
- My first version let a tag count a complete upload again after an incomplete or purged one, which took one of the last N. Another model's generated jobs found it (`TestATagDoesNotCountACompleteSaveAgain`).
- A cut `trainer_state.json` still counts as complete, as does a `.distcp` file that lacks less than a tenth.
- Pieces with different endings or folders that die in turn look like two healthy models, and can still lose their last common step.
- A `.safetensors` file that does not start as one is taken for another format, and counts by its size. So does a pickle.
- I took `retention_memory` for a leak of the plan. A heap profile at 250 commits of 1,000 files shows 1 MB for the plan. The rest of the growth is Pebble's block cache and the Raft log, which are both bounded.
