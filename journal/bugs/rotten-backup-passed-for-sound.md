# `fsck --deep` once said nothing of a backup with 21 rotten shards

`TestABackupBeyondRepairShowsAsSuchToEveryLeaderUntilItReadsWell` failed once under load. The test and the check each had a race, and both were reproduced by widening them.

- **The test** rewrote each shard, which empties the file for a moment. The leader lists a new backup just then. It saw a shard of the wrong size, and rightly mended the backup while enough was left.
  With a pause of 2 s in the first write, `fsck --deep` says nothing, as it did. The test now changes the byte in place.
- **The check** counted the shard of a host that was slow to list its pieces, even if that shard was known to be rotten. With 1.5 s of latency on one host, `fsck` said that the backup
  could "lose 0 more hosts". The background mending could replace the report of `fsck --deep` in the same way. Known damage now counts whether or not its host answers, and the test has that step.

`fsck --deep` also kept quiet about a listed shard that it could not read. It now says how many there were.
