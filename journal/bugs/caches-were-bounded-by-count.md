# Cached heads kept an idle gateway far past its memory

A tester, which is a model, sent one preupload to each of 64 branches of a repository with 400 fragmented files. A gateway of 1 GiB stayed at 1,665 MiB.

## Cause

The dedup finder kept 64 heads, however large, and loaded them outside any request's account.

## Fix

One head has at most 16 MiB of records, the cache of heads is bounded by bytes, and only a few are loaded at once. Whoever keeps a head reserves its size.
The suggested fix had only the first two, but hundreds of background jobs and waiting queries can each hold a head that the cache has dropped.
So a request also lets go of the head while it waits for the reservation.

All other caches of a gateway were read for the same mistake:

| Cache | Found |
|---|---|
| Catalog answers | Refusals, which may quote a long name, and the entries themselves counted as nothing. Fixed |
| Records of the pages on disk | They grew with `--cache-size`, to about 5 GB for 100 GB of the smallest pages, by calculation. They now have a sixteenth of `--memory` |
| Listings, recipes, patches, model summaries | Bounded by length and not by capacity, and one answer larger than the cache emptied it. They now use the same cache as heads |
| Pages, card words | Bounded by bytes |
| Chunk tables and piece records of `bundleread`, hash states, prefixes, offers, uses, swarms, rollouts | Bounded by count, and each entry has a greatest size |

## Cost

A head with more than 16 MiB of records is cut to its newest files, and a background job that has no memory for a head is skipped. Either costs only deduplication or time.
A gateway uses at most about 120 GB of disk for each GiB of `--memory`.

The caches' limits add up to more than the smallest gateway's heap has beside its requests. No test fills them all at once.

## Tests

`TestHeadsStayWithinTheirMemory` in `internal/gateway/dedup`, `TestRefusalsCountAgainstTheCachesLimit` in `internal/catalog/remote`, and
`TestSmallPagesOnALargeDiskStayWithinTheIndexsMemory` in `internal/gateway/cache`. With the tester's script, the preuploads no longer raise the peak of 202 MiB.
