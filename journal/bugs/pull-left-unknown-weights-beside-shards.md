# A pull left weights of unknown origin beside shards

**Found by** a tester, which is a model, as the limit of [an earlier fix](pull-left-old-weights.md).

**How it showed.** A folder had a `consolidated.safetensors` that had been copied in. A pull of a sharded model exited 0 and left it there, with or without a filter.

**Cause.** We assumed that a loader goes by the index if there is one. Several read every `.safetensors` file all the same: see issue 40765 of vllm-project/vllm, and pull request 1464 of Blaizzy/mlx-vlm.
And whatever `--include` left out was taken for a file that the user wanted to keep.

**Fix.** Beside a `config.json` and weights in a usual format, any other `.safetensors` weights stop the pull, as do `.bin` weights beside `.bin` weights. Only `--exclude` says that such a file is meant to stay.

**Cost.** Such pulls fail, and name the file to move. Exports in formats that a loader opens only on request, such as GGUF, still stay.

**Tests.** The cases of unknown weights in `TestWhatAPullMayRemoveOrReplace`. Two older cases expected the file to stay: one now has other files, and one excludes it by name.
