# A pull left old weights where a loader looks

**Found by** a tester, which is a model. With `--include '*.json'` it put a new `config.json` beside old ONNX, GGUF, `.pt`, `.h5` or LoRA weights, and exited 0. Weights under an unrelated name were a known gap.

**Cause.** The folder knew only safetensors and `*model*.bin` as weights, while the cache had a longer list. And only names of the revision's own families were looked at.

**Fix.** `folder/weights.go` has the one list, which exempts a trainer's state by name. Beside a `config.json`, weights of any name stop a pull if they came from another commit and are not its to remove.
So does any other `.safetensors` file where the revision has no index, since loaders then read them all.

Refusing every unknown file of weights was rejected: users keep their own exports beside a model, and some tools keep many models in one folder. In a dataset the other formats are rows, and are not guarded.

**Cost.** Such pulls fail, and name the file to move. **Limit.** A file of unknown origin and unrelated name stays if the revision has an index, or if it has another format.

The first pattern for a trainer's state matched a word anywhere in a name. A tester showed that `sql-optimizer-7b.safetensors` was then no weights, while `opt_state.msgpack` and `optimizer/rank0.pt` were.
The whole name must match: `TestATrainersStateIsToldFromWeightsByItsWholeName`.

It also refused too much: two filters for two GGUF files blocked each other, and `--exclude` did not keep an adapter called `legal.safetensors`. Other formats count only beside settings that the pull brings,
and an unrelated name that the filter leaves out may stay beside the revision's own weights.

**Test.** The cases on ONNX, LoRA, renamed and edited weights and patterns in `TestWhatAPullMayRemoveOrReplace`.
