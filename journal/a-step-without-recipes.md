# A step without recipes, and chains of steps

## The problem

On 101 machines a follower took 2.6 to 4.2 s for 63 MB of patches, where its link and two round trips need 0.6 s. Its cores were idle
77% of the time. One that had missed a step took 99 s. The code showed why:

| Cause | Change |
|---|---|
| No preview above 32 GiB, nor for a follower of less than half of the files | The follower sends its patterns, and the preview has plans for those files only |
| Patches were applied to parts, so recipes came first, and gateways read every chunk table for them | Patches are applied to files. Recipes are fetched after a failure, or by an idle follower for its peers |
| 16 pieces of 150 kB were under way, which is 30 MB/s at 80 ms | A piece is a bundle's blocks, and 32 MiB are under way in up to 64 requests |
| Each small file cost a request | Up to 32 pieces travel as a list |
| A plan and each piece's URL had a segment for each change of dtype | Plans of pushed blocks leave out the kinds, which only a coder needs |
| Idle connections closed after 30 s, and steps are minutes apart | A follower uses as many as its last step did, every 20 s |
| One goroutine applied and hashed each file | Each piece is hashed from its first waypoint on any core. The file's digest takes that result only if it has reached the same state itself |
| A spare needed room for four versions | It needs two, and a sixteenth |
| Frozen tensors between pushed blocks were rebuilt and coded | The terms show that they are unchanged, and they go as empty blocks |
| A missed step had the gateways rebuild both versions | The hub walks back by the records' bases, and the server applies up to 16 steps in turn |

## Options

- **A chain block by block, or step by step.** Blocks of successive steps do not line up, so a window that passes through all the steps
  must decode about one more block at each edge for each step. Instead each piece waits for those of the step before that overlap it, and
  patches the draft. That needs versions of one size and layout. Only this was built.
- **One swarm for a chain, or one for each step.** With one for each, the last step's is the one that the rest of the fleet is in.
- **No recipes at all.** They stay for plans that the hub codes, for resumed pulls and when room is short, since only they show what
  can be copied or shared. Such a pull now asks for them after its plans, which costs it one more round trip.
- **The last look at the hub** begins when the last piece has come, on a branch. It counts if the files are checked within 200 ms.
  A follower whose watch is cut off can therefore miss a reset for that much longer. Tags keep the look that comes last of all.

## Measured

One follower on tmpfs, behind a proxy with a round trip of 80 ms and 14 MB/s, took two files of 350 MB as 6.3 MB of patches. That is a tenth
of the full size on a tenth of its link, so the limit is again 0.6 s. The hub and the follower shared four cores of a busy machine.

| Seconds from the push's end, or from waking | Total | Planned | Fetched | Checked | CPU |
|---|---|---|---|---|---|
| A calm step, twice | 0.81, 0.80 | 0.01, 0.02 | 0.59, 0.56 | 0.66, 0.64 | 0.50, 0.49 |
| Paused through one step | 3.05 | 0.42 | 1.43 | 2.96 | 3.1 |
| Paused through five | 6.01 | 0.61 | 3.41 | 5.90 | 4.7 |

The hub coded nothing for the chains. These runs came before the early look and the first fix below. After those, 300 MB went over a proxy
of 80 ms and 140 MB/s, once with each release's hub and follower. The machine's load was high and uneven.

| Seconds | `2b018913`: two calm steps; one missed | Now | Gateways' and stagers' CPU for the missed one |
|---|---|---|---|
| One file | 0.60, 0.45; 2.85 | 0.27, 0.26; 0.67 | 6.6 s, now 0.2 |
| 1,000 files | 6.75, 7.70; 10.68 | 1.34, 1.55; 2.22 | 18.2 s, now 1.4 |
| One file of 60,000 tensors | | 0.51, 0.51; 1.39 | now 0.3 |

Of a step of 1,000 files, 0.6 s is now the switch of the local folder. A follower that wakes to old news spends about 0.2 s, and one step's
bytes, on its wrong guess. No change was timed by itself, and TCP's slow start was not timed at all.

Tests guard the counts: a step costs a follower
one request for each record and none for listings, plans or recipes, and a pull through six steps adds one listing and one request for plans.

Where the link binds, a chain cannot meet 1.5 times a usual pull for one missed step and 3 times for five. It moves two and six times the
bytes, so its own limits here are 1.1 and 2.9 s, or 1.8 and 4.9 times 0.6 s.

## What went wrong

- A paused follower wakes to old news. It gave its spares to that commit's drafts, found the guess wrong, and caught up with none, at six
  times the CPU. It now fetches at once but touches no file until the guess is confirmed. A later run took 0.36 CPU s after a missed step,
  and 0.29 to 0.35 for a calm one, on 300 MB.
- A cached chain still named a version after its purge, although its pieces were refused. A test of purges found it. Chains are now cached
  only until any file is removed.
