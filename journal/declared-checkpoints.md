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
- Pieces in different folders are different checkpoints, [unless one misses its turn](#pieces-in-different-folders). An optimizer that is named unchanged counts, and so do other bytes under the same step.

## Releases

A folder's last push of a model must have named the other weights there. We did not apply that to the letter, since each of these is plain use: quantizations or an export uploaded one by one, a script that sends
the shards of one set in turn, and safetensors over a `.bin` base, which no loader then opens. The check of which file a loader prefers stays, because a push can name a leftover too.

A tester's upload of 700 files was refused: the client split it, and the part with the frozen weights changed nothing, so it left no record. At first we let any upload of several commits pass, which released leftovers.
Now a request that changes nothing notes its 256 largest files on the head, with its upload's number. That makes a split upload exact, and lets a second push of the folder lift a refusal.
We first skipped requests that the head had applied already, and so refused a part that equalled the last commit. Only a repeat, which has no announcement, is skipped now. The refusal also advised `--delete '*'`, which deletes a needed file if the model was sent file by file.

### Adapters and ranks

A name with `lora` made a file an adapter, so `lora-merged.safetensors` hid the model that it replaced.

| Option | Why not |
|---|---|
| Size alone | An adapter that also saves its embeddings in fp32 is 84% of SmolLM2-135M in bf16 (by count), and a merged model in 4 bits an eighth of its fp32 base |
| It has the older model's tensors | Two adapters of one base have each other's |
| Most tensors are named like an adapter, or the file is and has under a tenth of the largest one's size | **Chosen.** It adds no name, and also lets pass an adapter whose file is called `style.safetensors` |

Files that differ only in numbers passed as those of ranks that push apart. But such a rank writes between two versions of its neighbour's file. So a file is left over if it is no newer than the version which the neighbour
replaced, or if the two had one size and only the neighbour's has changed, as when two ranks become one.

These pairs cannot be told apart, so the first of each is judged like the second:

| Wrong | Plain |
|---|---|
| Ranks 0 and 1 have pushed step 1 apart, and rank 0 pushes step 2 at the same size | Rank 0 pushed step 1, and ranks 1 and 0 step 2, as when a rank joins. The next push shows it |
| A merged model under a tenth of its base's size, called `lora-merged` | An IP-Adapter or IA3 file, whose tensors are not named so |
| **Refused:** `upload_large_folder` runs again, and skips frozen weights that it remembers | The same run after those weights were deleted from the folder. `hf upload` of the folder lifts the refusal |

### Orbax

Orbax's files have no ending, and we add no names. So where no name shows weights, a release is refused if it has under a tenth of the served bytes in large files.
`checkpoint/weights.go` has the one table of endings, which patches, diffs, releases and retention share.

## Pieces in different folders

A job sent `a/model.pt` and `b/moments.pt` apart, and then had steps that each lacked one. Two later pieces passed for a step, and the last whole one went.

| History | Two models | One job |
|---|---|---|
| a b a b a b **a b a b** | Five versions each, of which the last N are to stay | Three whole steps, and four that lost b, a, b and a |
| a b a b a b **b a b a** | One model was pushed once more | Three whole steps, and four that lost a, b, a and b |

The first row is one history, byte for byte, and an earlier tester had rightly reported that two models kept everything. So that loss stays on the list of known issues. In the second row a turn was missed, which is a reason for doubt.

| Option | Result |
|---|---|
| Keep everything, as for turns in one folder | Not built. It fails the first row's two models |
| Take an upload with a `config.json` for a model | Not built. It is a guess from a name, and an actor and its critic each have one |
| Keep the last N rounds before every missed turn | Not built. Two jobs that drift against each other would keep a fixed share of their history |
| The same, until two later runs of turns have each been as long | **Chosen.** Of n runs about 2 ln(n) stay, and a long healthy run outlasts the short ones that failures make by chance |

It needs two whole rounds in one order first. Ranks that finish in any order show no turns, and need `--part`.

### Ranks that finish in any order

Such ranks showed no turns, so they had no margin. They do show rounds: cut the history before each upload that comes for a second time, and a healthy job's cuts all have the same uploads.
Those runs are now kept like the ones in a fixed order. It reads no name, and can only keep more. It needs three rounds, since two kept an upload too many after a resharding and back.

We played 30 jobs for each cell: five whole steps, and then twelve with a random part of the ranks. The table counts the jobs that lost their last whole step, before and after, under `--last` 1, 2 and 3. It was measured when two rounds were enough.

| Ranks | 1 | 2 | 3 |
|---|---|---|---|
| 2 | 16, 11 | 10, 5 | 7, 3 |
| 3 | 27, 9 | 18, 2 | 16, 2 |
| 4 | 30, 7 | 29, 2 | 27, 0 |
| 8 | 30, 0 | 29, 0 | 23, 0 |

What is left is broken steps that add up to whole rounds. That history is a healthy job's, byte for byte, and each of its uploads is a declared checkpoint. Only `--part` or a tag says more.

## Two exceptions that released old weights

| Passed | Because | Now | Price |
|---|---|---|---|
| `model_100.pt` beside a later `model_200.pt` | Names that differ only in digits were taken for the ranks' first step. That was a guess from names | Refused, unless the newer file's earlier version shows that the two take turns | Ranks that push apart need one push of both, or `--force`, to release their first step |
| Safetensors beside a later `.pt` | Any archive of torch might be an export | Refused, unless its bytes show an adapter, the same model or TorchScript, or it has under a tenth of the size | A conversion that renames and permutes tensors must be pushed with its original |

Comparing tensors would not have told ranks from steps: the files of tensor-parallel ranks have the same names and shapes too.
