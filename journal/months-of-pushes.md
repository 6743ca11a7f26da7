# Keeping the client quick over months

All times are from a machine with a load average of 50 to 130 on 32 cores, so they are no figures. Counts and bytes are exact.
`bench months` pushes a sparse checkpoint with the 2.1 million chunks of 140 GB, in 28 files whose headers all change.

## What answers cost

| A 5% push | Answers, warm client | Empty cache | Needless chunks, empty cache (110,000 changed) | The same after tensors moved between files | Hub CPU for answers, mean of those four pushes |
|---|---|---|---|---|---|
| The third release | 1,360 to 1,810 MB | 1,390 MB | 17,282 | 12,389 | 7.2 s |
| Openings in place of the head | 250 to 350 MB | 350 MB | 3 | 22,163 | 1.5 s |
| And an offer that ends ten times sooner | 110 to 140 MB | 230 MB | 3 | 22,163 | 1.0 s |

The files' waits for answers add up to 19 to 22 s before, and to 1.7 s (warm) or 3.7 s (empty) after. Eight files are read at once.

We expected one answer of 48 MiB a push. There were 27 to 36: every miss got the head until a client of 10 MB/s would have indexed it, which was 5 s.
And the head stopped at 64 GB, so each later file was sent again up to its first sampled chunk.

The hub cannot tell a warm client from a cold one, since both miss on a new header. But it can let the client tell it: list the start of each file without
its sampled chunks, and only a client that lacks the file will ask. The price is the last column but one: a file that starts in the middle of an old one loses 64 MB.
That is 1.0% of the checkpoint where it was 0.6%. Up to about 8 GB in 16 files the head is listed whole, and nothing is lost.

Considered and not built:

- **Ending each opening at its first sampled chunk,** as for forks. If that chunk has changed, the file loses 64 MB. For files of 256 MB that is a quarter of the change.
- **Holding the other seven queries until the first answer is indexed.** It needs a guess at the client's speed, and a wrong one resends data. Duplicates cost only bytes.
- **Building the eight equal answers once.** It would save about 0.4 s of the 200 s that the push's check needs.

Answers for a checkpoint grow as it fragments, since a listing has a blank for each dead chunk: twice the size after 200 pushes. A repository whose head keeps
hundreds of old checkpoint files still gets answers of up to 48 MiB.

## When answers expire

| 1 MB added to that repository, again and again | Client CPU, pushes 2 to 6 | Last five |
|---|---|---|
| Valid for 21 days, 40 pushes | 2.8 s | 7.5 s |
| Expired on arrival, 200 pushes | 2.0 s | 2.1 s |

A life of minutes would still slow quick pushes, and the client keeps each file for a week after its expiry, outside its size limit. So the date is set a week back,
less 12 hours: the process that asked ignores it, no later one loads it, and the file goes after 6 to 12 hours. A date further back would let one rank delete another's answer
in mid-upload. Xet's WebAssembly client does honour the expiry, so only `hf_xet` gets the early date.

A process that has lost an answer's file asks again, and works. It must be offered the head again for that, which happens after five minutes.

## When the casUrl changes

It changed for everybody at each pass that retired anything, even the bundles of an upload that was merely under way.

- **Who.** Only a bundle's senders have a lasting record of it, so the catalog lists them. The client copies each upload's records into the next one's, so they last for two lives.
  With a grace under 12 hours, a process that is still running may also know a deleted bundle from an answer. It is refused once.
- **When.** At the deletion would be the rarest, but an upload that began just before would fail. At retirement would be daily under a retention rule. Half-way through the grace
  gives both sides days, and a change about every four days at most.
- **Stranded folders.** A trainer under retention does remember what is deleted, so changes cannot be avoided, and 90 folders a year would stay for ever. But a folder is harmless
  once its records have expired, and the client prunes it when it is used. So a user returns to an old URL after 30 days, and has about nine.

## The client's own record

Our first guess was that it did not matter. At 4 GB it does not: client CPU did not rise over 200 pushes, where the third release's rose by 44%. But a folder made up to hold the records of 200
pushes of 5% of 140 GB took 9 s and 900 MB to index, against the push's 76 s. Beyond 64 million chunks the client also stops indexing answers.

No answer shortens those records, so only another folder helps. An epoch now ends after 512 GB, which keeps the cost near 3 s, but not within a day. Without that limit, a hundred
trainers with one account would have a new URL every quarter of an hour, and interrupted uploads would start again. So **200 such pushes within one day still miss the goal,** at about 1.1.
`HF_XET_SHARD_CACHE_SIZE_LIMIT` lets such a client drop its oldest records.
