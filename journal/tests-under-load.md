# End-to-end tests on a loaded machine

CI runs some 370 end-to-end tests beside everything else, and one that fails by chance fails the run. Repeating a test finds little: one failed once in 72 runs.

## Finding them

Reading found most. Each test that counts bytes or requests was compared with the waits in the code that it runs. The waits of 10 to 30 s, which were
suspected first, failed no test. Those under a second did: 50 ms for an upload's index, and a read's patience with a host.

The rest came from freezing processes. Eight tests ran at once on four cores, at a load average of 200 to 380. About once a second, 15% of a test's processes were
stopped for up to 1.5 s. Of 113 tests, run once each after the first fixes, two failed. In eleven more runs all of a test's processes were also stopped for 12 s, 20 times in all, and none failed.

| Test | What it assumed | Now |
|---|---|---|
| Control disks from before a swap | A pack has exactly 30 files. Spares made it 33 | It has 30 distinct shards |
| Four purges of a base or an intermediate | A count of passes, each a grace apart, stands for 32 days. They allowed 33 to 56 | The default grace and the daily pass, with clocks that move a day at a time. The shards go after 10, 10, 16 and 23 days, at any load |
| A cold push; weights beside moments; flipped bits | A bundle is patched as it arrives. Under load it is patched later. The first failed so | A miss needs counted lateness, as below. The test of flipped bits, which claims no saving, pushes until a version is coded |
| Kept copies | A cold check reads at most 1.3 times the checkpoint. Spare reads made it 1.34 and 1.85 | The limit stays 1.3. More makes the try void if all but 1.1 is counted as spare, and else fails |
| A rank that is killed after its commit | It asks for a listing. It does not if the other rank has sent their common chunks first | It has a file of its own. A delay of 4 s fails the old test, and not the new |
| A follower's spare | Rewriting a file to flip a byte is harmless. A follower that is copying it then gives up that spare, which probably caused the one failure | The byte is written in place |
| A bucket's deleted base | Recoding ends within a grace of 1 s. Once two versions stayed plain, probably because it had not | The default grace, and a day that lasts until recoding ends. The limit is 32 days, where it was 12 graces |
| A lost base or intermediate | Nothing mends it between the loss of its shards and that of its kept copy | The kept copy goes first |

## Checking the premise

Four tests of savings assumed that no node was late, and did not check it. `granary_late_total` now counts each thing that a node stops waiting for.
A try that misses its limit fails the test at once, unless a kind of lateness that can cause that miss was counted during it. Only then is the try void, and
the test begins again on a new cluster with the same weights. Twelve void tries fail it too.

Where the cost of lateness can be counted, it must cover the miss. Six cold checks read 1.14 to 1.40 times the checkpoint, and 1.02 or 1.03 without their spare reads.
A stager that is passed over stays so for seconds, which has no such bound. So a bug that strikes only in a try with a late stager goes unseen.

A mirror's client is run again only if the hub hung up on a stalled upstream during that run. A 503 to a plain request fails the test, since the gateway waits a minute for a leader.

Each planted fault failed its test at the first try, at a load average of about 260:

| Planted | Seen |
|---|---|
| No stager takes itself for a keeper | 29 MB kept of 168 |
| Kept copies go at a restart | The hosts sent 1.05, of 0.5 allowed |
| A check fetches everything twice | 2.36, of which 0.28 were spare reads |
| A fetched base is not kept; a keeper always says "later" | No bundle was patched as it arrived |
| Rebuilt bytes are not offered to the check | None were hashed |
| A mirror's gateway answers one 503; or one 424 with no stall | The request, or the crowd, failed |

These options lost:

- **A wider limit** would pass a hub that always reads twice as much.
- **The best of twelve tries**, with any 503 asked again, was in use for a short time. It passed a hub that loses the saving eleven times in twelve. Nor were its tries
  equal: a push that missed could fetch the base for the next.

The first list of kinds was too short. With frozen processes, the test of a cold push once missed with nothing counted. The likely cause is a placement that went to another stager
than the base's keeper, which is now counted.

## In the hub

If the catalog took over 5 s to list an upload's previous version, the gateway took that for no version, and the hosts got the bundle plain. It now uses
the index that it made when the upload began, if it has one. This was found by reading, and its share of the bytes that overload costs was not measured.

## What is left

A catalog that stalls for 26 s ends an import's turn, and the test of a mirror's crowd then sees a second fetch. A stager that needs over 30 s for a patch
places the bundle plain, which fails any test of the bytes that the hosts are sent. Both are as designed.
Once in some 20 runs with frozen processes, the patch of a stager that had just been wiped was cancelled, and a cold push was placed plain. The cause was not found.
