# The feed

## The problem

Servers had one quick path: the trainer's own blocks, which gateways kept in memory. Leaving it cost 10 to 30 times as much, because a gateway then rebuilt both
versions into its cache and coded them again. At full size a server that had missed one step took 99 s in place of 3. So did every server if a bundle's patch was over 4 MiB,
if a step outgrew the gateways' memory, or if they restarted.

## Where records lie

| Option | Verdict |
|---|---|
| On the stager that coded the bundle, and the next holder of its base | A reader would have to ask the leader for each bundle's base, and would lose the record when another holder codes it. Not built |
| **On two stagers by rendezvous on the bundle's hash** | A file's record already lists its bundles, so a gateway needs no call to find them. It costs two sends of the patch in place of one |
| In the gateways' disk cache | Their links are the narrowest: six gateways against twenty stagers at full size. Not built |

The stager that has checked the bundle sends both copies. Sending them from the gateway would have tripled what it sends during a push. It still does so for a bundle that it stages plain.

A record must be there at the commit, and must not delay the push. So it travels while the pack is being staged, and its last eight bytes are the verdict.
The stager knows from the first byte that it is coming, and makes a reader wait for it. The verdict is the number of the latest command, which later tells whether a purge came after it.
I first began the record when the bundle arrived. With a window of 256 bundles that held two connections and a copy for each bundle in the queue, so it now begins after the check.

## What a record has

The body as it came has a head of about 70 KB, nearly all chunk hashes and waypoints, and parsing it hashes a tree. A plan needs neither. So a record starts with an
outline of about 4 KB, and has the coded blocks in pages of 1 MiB with a checksum each. Pages keep a gateway's memory the same for any density: a piece of a 13 MB record reads only its own part.

A search asks the first five stagers of each bundle, with one call to each stager for the whole file. That is one round whoever is slow, and survives stagers that join.

**A wrong guess:** I asked only the stagers that the roster had as up. A test that restarts all stagers and then freezes one holder failed two runs in four. A gateway's roster
can have a stager as down for a moment after it is back. Those are now asked too, and waited for only 20 ms. It then passed six of six.

## Where the feed has nothing

The gateway turns a piece into stretches of bundles, which needs only the files' terms, and sends that to the keeper of the base. Headers and samples go the same way, since each
sample of 48 bytes used to rebuild a whole page of the cache.

`missed.py`, with 0.5 GB in 16 files and 2% changed. It ran once for each build, on four cores of a machine with a load of over 100, so the figures are high.

| Server | Before: pull | Hub's CPU | After: pull | Hub's CPU |
|---|---|---|---|---|
| Missed none | 0.46 s | 0.2 s | 0.41 s | 0.3 s |
| Missed 1 | 3.76 s | 12.3 s | 1.19 s | 3.1 s |
| Missed 3, with the new version in the old gateway's cache | 1.85 s | 5.4 s | 1.05 s | 2.8 s |

That was before servers applied several steps in turn. The next runs had 1 GB in two files, with the feed deleted and a load of about 270. A server's own work took 2.2 CPU s/GB there, against its floor of 0.6.

| Patch | Hub's CPU in two runs | Before, in one |
|---|---|---|
| Between two patched versions | 5.2 s; 4.2 s | |
| From the base to a patched version | 2.2 s; 2.6 s | 10.8 s |

So the floor of 1.2 s/GB is not shown. Scaled by the server's slowdown the first row would be 1.1 to 1.4, but that needs a quiet machine.
For the second row, stored blocks served only 60% of the bytes. The pieces' edges explain 6%, and I did not find the rest.

On 26 machines, with steps of 35 GB, gateways found all 2,230 records that they sought and coded nothing. They asked the second copy for 51 of 2,270 pages. Taking records in was 1.3% of a stager's CPU.

## Not done

- Both versions decode their common base separately. One pass would save about a fifth.
- A plan's sample rebuilds 16 blocks of each version, which is a third of the work for files of 64 MB.
- Pieces are cut without regard to stored blocks, so about one block in each piece is coded although a stored one would do.
- The storms cannot catch a bug in the feed. A server checks every file's SHA-256, so a wrong record only costs time, and they drop all caches before they look for leftovers. The tests in `test/e2e` cover those.
