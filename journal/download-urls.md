# Download URLs that are never refreshed

On a 403 the stock client asks for a file's reconstruction again, and swaps in the new list of URLs by position
(`refresh_retrieval_urls` in xet-core). It checks only the byte range covered and each range's decoded length. It renews
its token by repository name, so the second answer can come from another repository.

`TestADownloadKeepsItsTermsWhileItsRepositoryChanges` holds a client's data requests while the bundle gets a new
generation and the repository's name passes to the same file in other terms. On the first release, clients 0.36, 1.32 and
2.9 all exited 0 with a wrong file.

## Options

| Option | Why not, or cost |
|---|---|
| The first release's promise: a 403 bars other terms for 10 minutes | A timer, and it is keyed by repository |
| One list of terms for each Xet hash, in all repositories and for ever | A heal has to change terms, and one user's bundles would be named to another |
| Recognise a refresh, and refuse it if the terms differ | It looks like a first request, and may reach another gateway with a new token |
| Never 403; URLs last an hour and then fail | A slow or suspended download fails, and so does any whose bundle is compacted |
| Never 403; long URLs with no check | A revoked token would read for days |
| **Never 403; URLs last 7 days, name their holder and chunks, and are checked at each use** | Data requests need the control nodes |

The 7 days only limit a leaked URL. Nothing is wrong if they are shortened: the download fails with 410.

## Following a new generation

The client decodes whatever frames a response holds, and does not compare its length with the range that it asked for.
So when the URL's generation is gone, the gateway sends the same chunks from the file's present one. In the test above
the bundle goes from uncompressed to LZ4, and all three clients finish with the right bytes. Compaction that keeps a
bundle's hash and chunk numbers needs nothing more. Part of a range is refused if the encoding differs, since it could
be joined to old bytes.

If the file no longer used the bundle and the bundle could not be read, the download failed. We thought that it took a lost or purged file to get there,
[which was wrong](bugs/healing-ended-a-download.md).

## A token that outlives its repository

Client 2.9 keeps a read token in memory for most of its hour, by repository name and commit id. After a repository was deleted and imported again, the same process
sent the old token and got a 404.

| Option | Why not, or cost |
|---|---|
| Answer 401 | The client fails without asking for a new token |
| State an expiry within a minute, which Python does not keep | One more request for every file of every download |
| **A read token names its repository, and a reconstruction that it no longer opens is checked against what has that name now** | One lookup, only after a refusal |

That is what the client would get by renewing its token, with the same checks. Each reconstruction is whole in itself and is found by the file's hash, and URLs stay bound to
their repository and never answer 403, so no list of URLs is swapped.

## One path for every caller

A caching proxy keys on the path and the range. With the bundle's hash as the path, two encodings of one bundle shared a key, and
anyone who knew a hash could ask the proxy for its bytes. The path is now a keyed name of the hash, the chunk table's digest and the URL's chunks. Chunks from a
generation in another encoding are reached by a 307 to a path that names both encodings, since not every proxy honours `no-store`. The client
keeps its `Range` and its terms through a redirect. A pass opens only its own path, or one caller could put bytes under another's key.

## Proxies that fetch whole pieces

At first a path stood for a whole bundle, and its offsets were the bundle's. Dragonfly asks for byte 0 to learn the size, and then for aligned
pieces of 4 MiB. nginx's slices are alike. A changed file skips chunks of its old bundles, so both reached into the gaps, and the download failed with a 400.

| Option | Why not, or cost |
|---|---|
| Send the gaps | They may be another repository's, or purged |
| Send zeros for the gaps | A proxy would serve them to a file that has those chunks |
| Zeros, under a path that names the ranges | Right, but the hub sends and the proxy stores filler: up to a piece for one chunk |
| A path for each range | A signed URL beside every range, and a request cannot start loading its neighbours |
| **A URL serves its ranges end to end, and its path names them** | Two versions that use a bundle differently share none of it in a proxy |
| The same, for all that the file uses of the bundle | Clients that cut a file into other reconstructions would share more. But they would ask for different parts of one range, which a piece from another encoding would spoil |

The client takes a range's offsets from the reconstruction and only repeats them, so it makes as many requests as before, for the same bytes.
Everyone who shares a path asks for the same whole ranges. A piece from a new encoding is sent only if it is one of those, and its `Content-Range` gives its
new place, which Dragonfly refuses unless it is the old one. Any other piece gets a 410, and the next run has new paths.

With a row changed in every 4 MB, a second Dragonfly daemon still took 519 of 864 MB from the hub, under the same paths. It skips its peers for a range of up to 4 MiB.
`prefetch` left that at 513 MB, and `disableBackToSource` with a seed peer [ended it](earlier-figures.md#through-caching-proxies).

## Keeping the check cheap

A check shares its gateway's confirmation, as every lookup does. Its three answers (token, role, file) were cached until
any name changed, which every commit does: 2,500 servers with a token each and ten commits a second could have meant tens of
thousands of queries a second (arithmetic, not measured). `Versions.Withdrawn` moves only when a step changes a token, a
membership, an account or a repository's settings, or takes a file out. The catalog finds that from the rows written, so a
new command cannot forget it.

Checking only after a URL's first hour would have let downloads go on without a quorum. We chose the revocation that
holds at once. A download needs a quorum for its next reconstruction anyway.

## During an upgrade

A released gateway reads a pass from the path and ignores the query, so until the version rises a URL carries both, and keeps the bundle's own offsets. Its
digest of the terms is zero, which never matches, so a released gateway answers 503 where it would have answered 403. A released
gateway's own URLs name no user and no chunks: new gateways serve them for their hour and then answer 410. Reconstructions
still honour the promises that released gateways make.

## Two suspicions that did not show

A review feared that a suspended client pairs new ranges with old terms. Only a 403 makes a client ask for new URLs, and no path of `download.serve` gives one.

It also feared a 404 for a client with an old listing of a file that was purged and pushed again. With 2.9, `HfFileSystem.get_file` and `snapshot_download` gave the right bytes after
pushes by Xet and Xet, Xet and LFS, and LFS and Xet. An uploader that cuts the same bytes into other chunks was not tried, nor was a proxy that asks for part of a range during a compaction.
