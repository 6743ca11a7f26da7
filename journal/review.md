# A review for lost data and wrong answers

Once the product worked, a model that had written none of it traced each promise through the code, read
the code against the Raft library and the Xet client's source, and drove `granary up` as a script would. Each
suspicion became a test or a run with the stock client before it was fixed. The fault storms had passed some
hundreds of faults by then, and none of these had shown in them.

## Found and fixed

| Bug | How it showed | Fix | Test |
|---|---|---|---|
| The hub accepted an LZ4 block that ends in a match. The Go library decodes one; the client's does not. The first encoding of a bundle wins, so one such upload spoilt later, honest ones. | With that bundle sent first, the stock client committed a file and then failed to download it: `ExpectedAnotherByte`. | Refuse the block. | `TestLZ4BlockMustEndInLiterals` |
| After three or more control disks were old or lost, the catalog's step went back, and running gateways took their cached answers from the lost future for current. | A token that the catalog no longer had, and so could not revoke, still got 200. A ref would have hidden newer commits in the same way. | Answers carry the Raft era, and a gateway drops its cache when that changes. | `TestGatewaysForgetWhatARolledBackCatalogHasLost` |
| A signed URL sent the client for a new reconstruction even if the file had other terms by then, having been healed, or removed and pushed again. The client pairs new ranges with old ones by position. | The 403 in a test. The wrong bytes follow from the client's source and were not produced: they need ranges of equal length, or terms that overlap. | A URL carries a digest of the terms, and the answer is 403 only if they are the same. | `TestClientIsNotSentToRefreshAPlanThatHasChanged` |
| Merging a pull request dropped a large file that replaced the text of its own pointer, as both have one git id. | The merge succeeded and the branch kept the pointer. | Compare SHA-256 too. Commits had the same fault, fixed separately. | `TestMergeReplacesAPointerWithItsFile` |
| A lost text file could not be healed. Preupload said that the hub had it, so the client skipped it. | `hf upload` printed "Uploaded", and the bundle stayed lost. | No `oid` for a lost file. | `TestUploadingLostTextFilesAgainHealsEveryRepository` |
| An upload healed only its own repository, unless its bundles happened to be the same. | That test. | Offer the recipe to up to 16 other repositories. | the same |
| `status` and `inspect` called bundles whole just after their hosts were killed, so a script that waits for repair would not have waited. | `degraded: 0` with three hosts dead. | Probe a small fleet first; a refused connection means down. | `TestStatusKnowsOfAKillAtOnce` |
| One host whose error text was not UTF-8 made every `status` fail to decode. | That test. | Decode text as bytes. | `TestStatusOutlivesAHostThatAnswersWithNoise` |
| The rule that a host refills only its own slot, which is right for repair, made a restore leave out shards that had changed hosts since the backup. | That test. | Adoption first empties the host's missing slot. | `TestRestoreAdoptsShardsThatHaveChangedPlaces` |
| The terms could still change between that 403 and the reconstruction that follows it. | That reconstruction answered 200 with other terms. | A 403 first records a promise in the catalog, which bars other terms for 10 minutes. | `TestPlanDoesNotChangeUnderAClientThatWasSentToRefresh` |
| While more than two thirds of the hosts were silent, their shards counted for ever, so an upload of a lost file added nothing. | `hf upload` succeeded, and `fsck` still called the files lost. | After the usual delay the hosts are treated as restarted: their shards count again once an inventory finds them. | `TestUploadHealsWhileMostHostsAreSilent` |
| A file that was purged, then pushed by a client with another chunker, had a new Xet hash, and older revisions listed the old one. | That test. | In a repository that has purged files, listings and `resolve` look the hash up. | `TestOlderRevisionsFollowAPurgedFileToItsNewXetHash` |
| An anonymous Xet token worked for up to two hours after a gateway was restarted without `--anonymous-read`. | That test. | Check the setting at each use. | `TestAnonymousTokenEndsWithAnonymousReading` |

Repair's yielding to users, cleanup across elections, and `remove --force` while the hub takes itself to be cut off
had no tests. They now do, and needed no change.

## Choices

- **LZ4.** Walking every block's sequences is exact, but parses each twice on the upload path. Requiring the last
  five bytes to equal the output's is nearly free, but can be fooled. A block that ends in a match must show one
  of three patterns in its last bytes, so only those are walked, which is exact. None of these was timed.
- **Cache after a rollback.** Dropping it when the step falls misses a gateway that asks again only after the new
  catalog has overtaken the old. Dropping it at each election is safe but refills 128 caches for nothing.
  The state can go back only at a census, so the era is the exact signal.
- **Changed terms.** Tying terms to the Xet token fails, because a token serves many downloads and is renewed in the
  middle of one. A gateway cannot remember its 403s either, since the refresh may reach another. Holding back every
  file whose terms have just changed needs no promise, but would stall each download after a heal.
- **Silent hosts.** Declaring them lost would start a repair of everything when a mere network cut ends. Failing the
  upload is honest, but leaves no way to heal. Not counting their shards costs a push its deduplication, and only
  in a cut that outlasts `--host-lost-after`.
- **A new Xet hash.** Keeping the old hash as an alias needs a table that is copied and released with the
  history. Looking it up costs one query, and only in a repository that has purged files.

## Read and found sound

| Area | What was checked |
|---|---|
| SHA-256 shortcuts | A saved state is used only as far as chunk hashes agree. A follower's guess only grows, and its hasher has had a prefix of it even after an error. Empty terms, which would count a chunk twice, are refused. A known file needs every term's proof first. |
| Cache | Keys hold the table's digest, so a reused generation number finds nothing. Memory that a socket may still refer to is punched out, never overwritten. Disk and peer bytes are checked before any reader has them. |
| Cached queries | Each one's tables advance the version that it is cached by. A caller never joins a confirmation that is under way. |
| Raft | The library's reads count heartbeats, so an empty context is safe and no read shares an earlier round. Responses wait for the sync. Votes need no disk, because an id never restarts. |
| Catalog | A refused command restores its rows and counters. An object at zero stays whole until it is removed, and a new reference takes it off the queue. A, B, A is three commits. |
| Deletes | Every path asks `Condemned` or takes a step's result, and a yes holds for ever. |
| Access | Xet tokens and upload URLs die with their Hub token. Dedup, LFS and copies offer only readable files. Signed ranges leave out gaps. |
| Command line | Delete, `gc`, the grace, `gc` took the hosts from 451 MB to 0 with 128 MiB of staging and 64 MiB of cache. `fsck --deep` found flipped bytes on five hosts, and repair mended them. With a host paused, `fsck`, `gc` and `sim stats` take 10 s and name it. |

## Left as it is

- After `--accept-loss`, pieces that moved in the lost entries are not looked for, as a restore would.
- A client that is suspended for over 10 minutes between a 403 and its refresh outlasts the promise. The file would
  also have to be lost or removed, and pushed again, in that time.
- A client that kept an old listing of a purged file asks for the old Xet hash, and gets 404.

## Wrong guesses

- That the client checks no lengths after a refresh. It checks a range's total when it can work it out, which
  makes wrong bytes far less likely than they first looked.
- That `putShard` giving a host another index was harmless, since the count of shards did not fall. The soak
  showed otherwise minutes later: the displaced shard was a good one on an absent host.
- That the SHA-256 shortcuts and off-heap memory were the likeliest places. The bugs were where two
  implementations, or two names for one thing, had to agree.
