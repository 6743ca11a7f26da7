# A release left servers with old weights, or with none

**Found by** an independent tester, which is a model.

**How it showed.** Shards were pushed over a `model.safetensors` and released. `--wait` exited 0, and transformers on the servers opened the old file.
An earlier run's adapter was likewise applied to new weights. A release of `main`, while the run pushed to a branch, made the servers delete their model.

**Cause.** A release looked only for missing and cut files.

**Fix.** It also compares the revision with the tag's commit, and each set of weights with those beside it, by the commit that last changed them (`checkpoint.Outdated`).
Two sets that came in one commit pass, since their author sent both. `--force` is for those who mean the rest.

**Tests.** `TestAReleaseThatWouldLeaveServersWithoutTheModelNeedsForce`, `TestOutdatedNamesOnlyOldWeightsThatALoaderWouldUse`.

**Cost.** A release lists the tag's commit too. A move to a format that the hub does not know as weights needs `--force` once.
A follower of a branch still takes such commits, and only warns of rival weights.

**Wrong guess.** Refusing every rival that `checkpoint.Check` reports would have refused leftover shards that no index names, and uploads of both formats file by file.

**After a tester's check.** Keeping all of the tag's paths halved the files that a release could have, so only its weights are kept.
`TestAReleaseNeedsNoMoreMemoryThanOneListOfItsFiles` now shows that. Names and ages also misjudged a `.bin` beside older safetensors: see [that bug](a-bin-was-judged-by-its-age.md).

**Also checked.** `release_holds_every_index` no longer shows: the gateway peaked at 172 MiB. An earlier change had bounded a shard's name, and charged each finding to the request's memory.
