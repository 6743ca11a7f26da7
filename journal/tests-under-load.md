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
| A cold push; weights beside moments; flipped bits | A bundle is patched as it arrives. Under load it is patched later. The first failed so | Another version is pushed until one is |
| Kept copies | A cold check reads at most 1.3 times the checkpoint. Spare reads made it 1.34 and 1.85 | The same limits, and each stage is set up and tried again |
| A rank that is killed after its commit | It asks for a listing. It does not if the other rank has sent their common chunks first | It has a file of its own. A delay of 4 s fails the old test, and not the new |
| A follower's spare | Rewriting a file to flip a byte is harmless. A follower that is copying it then gives up that spare, which probably caused the one failure | The byte is written in place |
| A lost base or intermediate | Nothing mends it between the loss of its shards and that of its kept copy | The kept copy goes first |

## Trying again, not allowing more

A wider limit would pass a hub that always reads twice as much. Load only ever takes a saving away, so `whenPrompt` keeps the limit and takes the best of
up to twelve tries from the same state. That misses a bug that loses the saving only now and then, which the benchmarks must show. Wrong bytes never get a second try.

## In the hub

If the catalog took over 5 s to list an upload's previous version, the gateway took that for no version, and the hosts got the bundle plain. It now uses
the index that it made when the upload began, if it has one. This was found by reading, and its share of the bytes that overload costs was not measured.

## What is left

A catalog that stalls for 26 s ends an import's turn, and the test of a mirror's crowd then sees a second fetch. A stager that needs over 30 s for a patch
places the bundle plain, which fails any test of the bytes that the hosts are sent. Both are as designed.
