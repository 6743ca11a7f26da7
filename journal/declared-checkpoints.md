# Checkpoints are declared

## The problem

Retention lost checkpoints in every release that had it, each time by inferring what a checkpoint is. The [last loss](bugs/a-storm-missed-a-kept-checkpoints-file.md) needed no fault.
Releases had the same weakness: they knew old weights only within one family of names, so Qwen's longer shard names, a second set of shards and `consolidated.safetensors` got through.

The hub had the missing fact all along. It never tells the stock client what a path holds, so that client sends every file of its folder in the commit, changed or not. We recorded the unchanged ones only for `granary push`.

## What we did

From version 8 every upload's commit lists the files that it named unchanged, up to 1,024. The commits of one announced upload are joined by the catalog's own record of it.
An upload stays until N later ones name all its files. Two are equal if they have the same bytes in the large files *of the upload that is to be replaced*, so nothing that a later one has besides makes it count again.

Deleted: learning bare numbers from history, renames, telling models apart by their names, exports, Trainer's copy, the sizes and messages of batches, and gained and lost ranks.

## Options, and what each lost

We played 400 generated projects and 602 generated jobs against each.

| Option | Result |
|---|---|
| Every finished upload is a checkpoint, and nothing more | Not built. Two ranks that push apart and die in turn would lose the last whole step, which the design forbids |
| An upload counts only if it names every large file in its folders | Not built. One stray picture, or a base beside its adapter, would keep everything for ever |
| An upload also needs the large files that came into its folders since the versions that it replaced | **Chosen.** It is what is left of "pieces": one comparison of two numbers in the tree, with no names of models, and it can only keep more |
| The same, and a tag names all that lies beside its upload | 11 projects lost a state: a release of new weights beside an older optimizer counted as both. Now a tag replaces nothing after its oldest piece, and uses no piece twice |
| Joining commits by the catalog's record alone | 3 jobs lost one: a new upload that began with what a dead one lacked finished it. Now a later part must also be called one |
| A small file's commit needs its neighbours too | A score after each checkpoint kept everything. Now it only keeps its own commit |

Two more margins came from failures. An upload that stays keeps the next, if that replaced none of its files: one project sent its state to `optim/` after cut weights.
And each large file keeps its last N versions, since a folder that is pushed again with only new predictions is, by the rule, a new checkpoint.

## What a tester found

A model that wrote none of it compared the rule with the last release, and wrote most of these fixes.

- **A loss.** Three ranks pushed to folders of their own, and the first died. Keeping only the next upload is enough for two ranks. Now those that follow stay too, until a large file comes round again. The generated jobs had missed it.
- **Everything stayed** for a folder with over 1,024 unchanged files that grows, since the list is a moving window, and pictures pushed frozen weights off it. A full list now asks only for its weights, and has the largest files first.
- **Everything stayed** if a part of an upload had a frozen file and small ones that change. Once an upload has ended, its last commit now stands for its parts.

## History from before version 8

Such a commit, like a merge, does not say what it named. It counts only if it wrote or named every large file of its tree, apart from results and its own other steps. Otherwise it needs all of those from later checkpoints.
A third of the generated jobs and projects run at version 7, with the promises that the old rule made, and lose nothing.

## The price

- Bare steps keep everything, and that is Orbax's default layout. `retain` says to write `step-500/`.
- An export or an array that is sent apart into the model's folder keeps everything, until a tag.
- An upload with all the files of an earlier checkpoint replaces it, even if the job has gained a rank since and died. The generated jobs that did so now send file by file, or are promised only the checkpoints since they grew.
- Pieces in different folders are different checkpoints. An optimizer that is named unchanged counts, and so do other bytes under the same step.

## Releases

A folder's last push of a model must have named the other weights there. We did not apply that to the letter, since each of these is plain use: quantizations or an export uploaded one by one, a script that sends
the shards of one set in turn, and safetensors over a `.bin` base, which no loader then opens. The check of which file a loader prefers stays, because a push can name a leftover too.

A tester's upload of 700 files was refused: the client split it, and the part with the frozen weights changed nothing, so it left no record. An upload of several commits now may have named anything.
Recording such parts would be exact, but needs a change to the catalog that we have not made. The refusal also advised `--delete '*'`, which deletes a needed file if the model was sent file by file.

Orbax's files have no ending, and we add no names. So where no name shows weights, a release is refused if it has under a tenth of the served bytes in large files.
`checkpoint/weights.go` has the one table of endings, which patches, diffs, releases and retention share.
