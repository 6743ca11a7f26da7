# Pushing an adapter made the next push of the model a full upload

Any push of weights replaced the note of the last push, and deleted the copies that `--keep-base` had made.

An earlier file now stays in the note if it is unchanged, and more than twice as large as all the new weights together. Going by names would have
kept a copy for each step of a trainer that names its files anew. This rule keeps few, but forgets an adapter when the model is pushed, and a shard
that is hardly larger than the adapter.

The test is `TestAPushOfAnAdapterLeavesTheModelsBase` in `internal/client/push`.
