# A crowd on one cold, much fragmented file took a gateway to 3 GiB

A tester, which is a model, pushed a sparse file of 30 GiB, which has 245,000 terms. 900 readers of its first 8 bytes took a gateway of 1 GiB past 3 GiB.
An earlier reading of the code had found that the cache of such lists was bounded by count, and that a gateway could take a file which it then refused to serve.

## Cause

Each request that missed the cache read and decoded the whole list for itself, with no reservation. A download then held its list to the end.
An upload without Xet collected terms with no reservation and no limit.

## Fix

A stored list is decoded in pieces of 32 KiB. The pieces, and an outline that says where each starts, are in caches that are bounded by bytes, and requests share each load.
A request holds one piece at a time. The few that need many terms at once reserve them first.

The suggested fix was one shared load of the whole list. That cures the crowd, but slow readers of different files would each still hold a whole list after its eviction.
Charging each reader for the list would have let only 30 download that file at once.

A file is recorded only if one user's share of memory is enough to describe it, and an upload reserves its terms as they grow.

## Cost

A gateway of 1 GiB refuses a file of over about 800,000 terms with 413, and one of over about 350,000 that comes in one request without Xet. It used to take those.
A gateway with less `--memory` than the one that took a file may still refuse to describe it.

## Tests

`TestACrowdDecodesAListOfTermsOnce`, `TestSlowReadersKeepNoLongListsOfTerms` and `TestRangeIsRightAcrossThePartsOfALongListOfTerms` in `internal/gateway/fileread`.
`TestAFileThatCouldNotBeDescribedIsNotRecorded` and `TestTheTermsOfAFileThatRepeatsItselfAreReserved` in `internal/gateway/ingest`.
With the tester's script, the peak is 156 MiB and all 900 readers are answered.
