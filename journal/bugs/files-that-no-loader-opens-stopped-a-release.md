# Files that no loader opens stopped a release

**Found by** an independent tester, which is a model. Our own fixes had caused the first two.

| How it showed, even with `--force` | Cause | Fix |
|---|---|---|
| macOS's `._model.safetensors.index.json` was "cut short" | Any index that is no JSON counted as cut. Sidecars of only some shards also made a set with a gap | `._` files are passed over, and a sidecar's first bytes are no cut index |
| A shard of `torch.distributed` was "cut short" beside an earlier save's `__0.metadata` | Every metadata file was compared with the shards | torch reads a rank's only if it cannot read `.metadata`, and so do we |
| A whole model was refused beside the index of shards that had been deleted | Every index had to have its shards | An index with none of its shards is passed over if a loader finds other weights first |

Releases and pulls now ask `checkpoint.CheckLoaded`. Retention still asks `Check`, since a wrong "whole" there loses data. It has changed only in that a sidecar is no cut index.

**A wrong guess.** We first meant to release `model.safetensors` beside a stale `model.safetensors.index.json` without a word, since `transformers` loads it. But vLLM's loader keeps only the files that the index names.
It is also how a checkpoint looks whose new index has arrived before its shards. So that takes `--force`, and a follower warns.

**Tests.** `TestOnlyWhatALoaderOpensCanLeaveAGap` and `TestASidecarIsNoCutIndex` in `format/checkpoint`, `TestAnIndexOfDeletedShardsNeedsOnlyForce` in `gateway/pullapi`,
and `TestAFollowerTakesACheckpointBesideFilesThatNoLoaderOpens` in `test/e2e`.
