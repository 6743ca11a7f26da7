# An S3 outage of 20 s made sound hosts sick

**Found by** a model, as an independent tester. After 20 s of 503s beside one download, up to 14 of 30 hosts were sick.

**Cause.** A host in S3 answers probes from memory, and a failed GET did not make it look at the service. The leader blames a host that passes its probes and refuses a shard.

**Fix.** After a failed GET, no probe passes until the service has answered. That costs one HEAD. `TestAHostWhoseServiceHasFailedAGETPassesNoProbe` shows it.
Asking only the background check to look, as a disk does, would leave a second in which the leader's last probe passes. A GET that its caller gave up does only that, since hedged reads give up many.

## Two more in the same code

- **Chunked answers counted as damage,** since the library gives their size as -1. The length now comes from `Content-Range`. See `TestAnAnswerInChunksHasTheLengthOfItsRange`.
- **A PUT whose answer was lost was never counted,** so `--capacity` did not bound the bill. Such names are remembered, and counted at the next look or check. A PUT that lands after that is still missed until the host restarts.
  Counting everything again was no fix, since that count is dropped if the host takes a write meanwhile. See `TestAShardWhoseAnswerWasLostIsCounted`.
