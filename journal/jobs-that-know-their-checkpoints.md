# Jobs that know which of their checkpoints are good

A model wrote these tests from issue 66, the manual and the testers' finds. It did not write the retention rule, or read the rule's source.

A *project* of `test/trainer` has one to three models on a branch, and 14 saves. Its jobs know which checkpoints load and resume from what they did to them.
`projects_test.go` in the retention package plays each on the catalog's commands, with a cleanup pass after every one. The check asks only whether
the catalog still has a file. Files have valid headers, and the rule reads them with the product's own code. A project that fails is shrunk, and its history printed.
The 500 projects take about 10 s on four busy cores.

## Counts

A project counts for its first fault.

| | f27acecb | The new rule, as first written |
|---|---|---|
| **Of 400 mixed projects** | **164** | **21** |
| One of the last N that load is lost | 92 | 8 |
| One of the last N that resume is lost | 61 | 13 |
| A rerun commits again | 11 | 0 |
| **Of 100 with one model, pushed whole** | **19** | **5** |
| One of the last N is lost | 1 | 2 |
| More than N stay | 8 | 3 |
| A rerun commits again | 10 | 0 |

On f27acecb the test had no examiner, and set the mark of a whole push with `checkpoint.IsWhole`, as that release's gateway does.

## Finds in the new rule

They were shown on the catalog, and not with real clients. The seeds of those that are open are listed in the test, and skipped while they fail.

| Find | Projects | Of which f27acecb passes |
|---|---|---|
| A tag or release after an earlier purge takes one of the last N, also another model's. Nothing has gone wrong in the job | 8 | 5 |
| Ranks commit apart, and one dies between two releases. One of only three whole checkpoints goes under `--last 3` | 1 | 1 |
| One step's weights and another's state pass for a pair, even where their paths name different steps | 8 | 3 |
| A cut `trainer_state.json` passes for complete | 4 | 1 |
| So does a `.distcp` file that lacks 5% | 2 | 0 |
| A model in a folder such as `41/` keeps more than N | 3 | 3 |

## What the jobs leave out

- A file whose format has no length, such as `.pkl`, is cut by at least half. Nobody could see a smaller cut.
- They use one branch, and at most two ranks. The older jobs of `test/trainer` cover branches, logs, resharding and the numbered parts of `hf upload`.
- The test stands in for the clients and the gateway. So a job releases only a branch that it knows to be whole.

## The older tests that changed with the rule

These were compared by reading. Eight cases in `expiry_test.go` take a file that they kept before.

- **"the same, deleting the last" allows a loss that it forbade.** It has two uploads under `--last 2`, and the first loses `s/step_2`. That follows the rule, since three later steps of that file stay.
- **"Trainer's two commits"** loses the log in the first commit of a step that stays. The step's second commit still downloads whole.
- The other six take only checkpoints that are older than the last N whole ones.

`whole_test.go` allows no new loss. Twelve of its cases keep more than before, so it no longer demands exactly N of several models, results or renamed files.
The end-to-end test only gained a case. One planted bug of `test/faults` was rewritten for the new source, and no limit or workload changed.
