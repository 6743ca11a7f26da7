# A stager's backlog

## Problem

On 101 machines, each stager got about 105 bundles of a step within 2 s. A bundle with 0.2 s of work took 2.2 s, and the stagers were 58% idle.
By the sixth step they needed twice the CPU of the first, and by the twelfth they sent 21 times the patch. A model that read the code found why they waited:

- Fetching a bundle's packs asked for memory that the waiting bundles held, and gave up silently. Each block then read another stager while it held a core.
- A pack went to the keeper of its own number, so the stager that made it, and needed it next, seldom had it.
- Each bundle asked the leader three times, and a pack closed after 200 ms, with three members.

## What changed

| Change | Its own gain |
|---|---|
| A bundle waits with only its request. It takes one of as many places as there are cores, looks up, waits for the memory of its fetches, fetches, and only then takes turns | No read inside a span, with 120 bundles waiting |
| A pack's maker holds one of its three copies, and keeps that and all that it fetches | Reads of other stagers in steps 2 to 4 of 1 GB fell from 10-22 MB to none. Two copies cross a link, in place of nearly three |
| The first bundle that needs its lookup asks for up to 32 that wait. Intermediates are judged from the same answer. `RecordPack` alone judges the bases, unless one looked weak | 8 lookups for 120 waiting bundles, where each bundle took two and each pack one |
| A pack takes 24 members in a backlog, and 12 near its end. It goes at once when its run has nothing being coded. Its number is opened meanwhile | 6 packs for those 120 |
| Spans are a third of a bundle in a backlog, and an eighth at its end | The base is decoded 1.07 times, against 1.19. The spans took 3.06 CPU s/GB against 3.20, and 2.88 with one span: medians of 15, on a loaded machine |
| Among a user's runs, the least work left goes first | On a simulated clock, one bundle behind 100 ends within 10 spans' time, and would take 200 in order of arrival |
| Packs are placed, and new bases made, between steps | Not timed. Shards are three of a pack's five transfers |
| A step asks every stager for a missing base before any host | See the row for added stagers below |

These runs have all of it, and also the same round's changes to the trainer and the gateway. Each is one run of
`bench scale --servers 0 --stagers 3 --seed 1 --steps 12 --rough --spare 2 --faults 10:added,12:dead`: 1.3 GB, on four cores of a heavily loaded machine.
A stager there gets only eight bundles, so the counts for each GB are far from those of a backlog.

| | `2b018913` | After |
|---|---|---|
| Stagers' CPU over the floor, in steps 1, 2, 5 and 9, which are stored as they came | 1.5 to 2.4 | 1.2 to 1.6 |
| The same in steps 3, 4, 6 and 7, which are coded again | 2.5 to 2.8 | 1.7 to 1.9 |
| The same in step 8, which begins a group | 5.6 | 2.0 |
| Seconds to the commit, in steps 1 to 9 | 4.1 to 11.4 | 3.4 to 4.7 |
| With two stagers added; with one dead | 23.8; 16.3 | 4.2; 3.8 |
| Bundles in a pack, in steps 1 to 9 | 1.0 to 1.6 | 3.4 to 4.8 |
| Stagers' bytes over the patch, in steps 1 to 9 | 7 to 90 | 8 to 20 |

`hf upload` of a step of 0.4 GB took a median of 4.1 s before and 3.9 s after, in eight turns on two clusters.

On separate machines, with 106 bundles for each stager and the first six changes, a pack still held only 4 to 10, and 530 bundles took 326 lookups.
The ranks took 4 to 8 s to read, so bundles came one by one, and a stager often had none left to wait for. It cannot tell such a gap from a step's end.
Full packs then need the trainer to say that more is coming.

## Why stagers send more in later steps

We suspected top-ups, since a host restarts every 1.5 s. But the ten calm steps above had two repairs. On separate machines, seven steps of 35 GB had 79, which by arithmetic is under a tenth of what stagers sent.
The stored patch is what grows. In twelve steps of 1 GB, the trainer always sent 9.6 MB, and the packs took 9, 9, 15, 21, 10, 17, 18, 33, 11, 18, 18 and 22 MB.
Each pack crosses links five times, and the feed's copy once. So the goal of ten times the patch is met only while a pack is under 1.8 times the patch.
Reads of other stagers' packs added up to 45 MB a step, and are gone.

## What is left of the CPU

A step that is coded again decodes four patches (the intermediate, the previous version, the sent one, and the check) and encodes one. The floor counts three, all sparse.
In a profile of such a step, decoding took 35%, encoding 10%, reading and decompressing the base 15%, hashes and checksums 20%, and all outside the spans 20%.
Allocations and copies were about 5% together. So 1.5 times the floor in every step needs fewer passes, as by coding against the intermediate only after the commit.

## Weighed and left

| Option | Verdict |
|---|---|
| Keeping parsed tables and indexes in memory | They come from the stager's own disk now, and parsing them did not show in a profile |
| Looking up a run's whole previous step at its first bundle | Fewer calls when the stager keeps up, but answers would be older than the request, and new bases would have to invalidate them |
| Opening many packs' numbers with one command | It leaves attempts open between steps. Opening one while its bundles are coded hides the wait as well |
| Leaving top-ups for later | A swap must find every carrier durable within reach. They now begin at the lookup, beside the coding |

A kept copy that has been filled in parts can have a gap that the file system does not report as a hole. A span met one in about one run of the backlog's test in 15.
So runs of up to 4 MiB are read and checked before the spans.
