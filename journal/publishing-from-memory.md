# A trainer publishes from two shared memories

**Problem.** A trainer saved the whole model at each step, and `granary push` read it back. Saving stopped training for five times as long as one copy of the tensors takes,
and a sharded model first had to be gathered on one rank.

**Design.** Python copies the tensors into memory that is laid out as safetensors files. One process, which lives as long as the Publisher, maps it and pushes each file
as a patch against the other of two such memories. Python does no coding, hashing or retrying.

## Figures

`bench/memory/publishing.py`, with random bf16 weights of which 1% move in a step. The trainer had two cores, and a hub in tmpfs two others, on a machine that was busy.
They are medians of 9 to 21 steps after the first two, in one run each.

| | 10 MB | 264 MB | 957 MB |
|---|---|---|---|
| One copy, s | 0.0014 | 0.033 | 0.123 |
| The pause | 0.003 | 0.039 | 0.138 |
| The same for saving to tmpfs | 0.007 | 0.161 | |
| Until the commit | 0.095 | 0.82 | 2.31 |
| The same by files | 0.159 | 0.98 | |
| The pause of the first two steps, which fault the pages in | 0.011 | 0.17 | 0.52 |
| Until the commit after a restart; MB sent | 0.19; 0.07 | 2.9; 1.9 | 7.4; 6.8 |
| The program's own memory, beside two copies, MB | 31 | 102 | 121 |

The goal for the pause, 1.5 copies, is missed for the smallest model by about a millisecond. The goal for memory, 2.1 copies, is met from about 1.2 GB.
The time to the commit is that of any push. The client's CPU goes to SHA-256 (27%), finding chunks (20%), coding (17%) and BLAKE3 (14%).

## Choices

| Question | Tried or weighed | Chosen |
|---|---|---|
| A generator's sizes are unknown, and a header comes first | Hold a file's tensors until it is full: a further copy. Guess from the last step: a second path for a wrong guess | Leave room that takes no memory, and write the header into its end. Files are not named `-of-N`, since N is not known yet |
| Sizes of files | At 264 MB on four cores, files of at least 4, 32 and 128 MiB and one file took 0.81, 0.58, 0.57 and 0.58 s. So few cores cannot show SHA-256 binding | 32 MiB, growing with what came before up to 512 MiB, which one core hashes in about 0.4 s. By that rule 140 GB makes about 300 files |
| A memory for each file, or one | Each mapping holds a descriptor in Python, and 600 of them near the usual limit. Growing one would move pinned pages | Two sparse memories of 1 TiB, mapped once |
| Sharded tensors | `full_tensor`: with four ranks over gloo at 264 MB, a pause of 1.08 s, and 2.17 s to the commit | One all-to-all for each round of files: 0.21 and 0.72 s. Other placements still use `full_tensor` |
| A rank fails after `publish` has returned | The others would wait for the hub's timeout. A collective from another thread would need a group of its own | A key in the group's store, which waiting ranks look at twice a second |
| Ranks whose tensors differ, or whose generator raises late | With one meeting before a step's first collective, gloo aborted on unequal sizes, and a later collective waited for the rank that had left | A meeting in the store before each collective, with a digest of what it moves. A rank that fails or finishes calls off the next |
| The store's keys | A step that failed kept three for each collective, for as long as the job ran | The next commit deletes those too |
| Finding the base of a tensor | The matcher of folders compares bytes, which a restarted trainer does not have until it knows what to download | By name, with the function that the hub uses on headers |
| A restarted trainer | Sending in full moves as many bytes, and every follower then takes them too | Download the namesakes of its own tensors, by ranges. A run from scratch on an old branch wastes that once |
| Ties in a generator | A reused buffer looks the same as a tie, and dropping it would lose a tensor | Only a collection's tensors are taken to be tied |

## Wrong guesses

| Guess | What happened | Fix, and its gain alone |
|---|---|---|
| Pushing beside the copy is free | On the CPU, torch's threads meet after each tensor, and one of them had always lost its core to the push. The pause was 10 to 38 copies, and the commit came no sooner | A collection whose copy takes all cores is announced at its end: 0.37 to 0.06 s. A GPU's tensors, a generator's and those of a rank with one thread still go file by file |
| The layout costs nothing | It took 50 µs a tensor | Keep it, with its headers and views: 1.7 to 0.16 s for 30,000 small tensors, and 0.054 to 0.042 s at 264 MB. A generator still pays it |
| The program stays small | It kept the first version's buffers, and the collector counted them as room: 848 MB | Free them after a step that was sent whole: 121 MB |

**Not measured:** several GPUs, ranks on several machines, and models of over 1 GB.

## Where the loop's time goes

`bench loop --hosts 30 --stagers 3 --gateways 1 --servers 2 --steps 5` ran with 270 MB on four cores of a very busy machine: one for the trainer, one for the hub, and one for each server.
These are medians of one run each, in seconds from the call of `publish`. They say nothing of the goal, which is for 32 cores, and 2 GB was not run.

| | Read | Stored | Committed | The last model has it | The trainer's pause; a server's |
|---|---|---|---|---|---|
| Before | 0.83 | 2.41 | 2.63 | 3.47 | 0.73; 0.07 |
| With `early=True` | 0.75 | 1.66 | 1.87 | 2.59 | 0.73; 0.06 |
| A trainer with one core also announces its files at the end | 0.93 | 1.92 | 2.10 | 2.97 | **0.07**; 0.07 |

The rows differ mostly by the hub's noise. Trainer, hub and server each pass over the whole model, and a follower in memory then began only after the commit. It [now begins before](following-in-memory.md#before-the-commit).
Of a follower's CPU, a third goes to copying each block, comparing it and gathering the changes, a fifth to SHA-256, and a tenth to decoding.
It holds 1.24 copies at this size, against a goal of 1.1, and up to 2.0 in the two steps after its first pull.
