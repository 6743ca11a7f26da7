# How a pull names, reuses and checks bytes

A server that holds the last version should fetch only what changed. 2,500 servers with different old versions must still agree
on the units that they fetch and check. And the hub can afford neither a hash for each chunk (175 GB a release) nor work for each server.

## What a part is

| Option | Why not, or cost |
|---|---|
| 4 MiB of a file, by offset | The hub must read the data to hash it. With a row edited in every 4 MB, nearly every part changes |
| The chunks that the *revision* uses of a bundle | Needs every table of the revision even for `--include`, cannot be reused by the next revision, and a part spans files |
| **The chunks that one *file* uses of a bundle, cut at 4 MiB** | A small file is a part of its own, and chunks that two different new files share are fetched twice |

New chunks lie in new bundles, so the next version's parts are either all held or all missing. With scattered rows a server received
19.9 MB for 23.1 MB of new chunks. The rows themselves were 1.95 MB: nothing that moves whole chunks gets nearer.

Going back a version is different, because each old part then lacks one chunk. So a request names runs and not a part, and a server asks the
hub for only the runs that it lacks. That also keeps the route stateless: it needs no recipe in the gateway's cache.

A part's hash is a SHA-256 over its chunks' hashes. The chunks' own hashes, or Xet's verification hash, would have let anyone who saw a
recipe claim the chunks in a manifest.

## Who plans the copies

| Option | Why not, or cost |
|---|---|
| The hub, from the list of what a server holds | Work for each distinct list, a cache to purge, and nothing for a base that the hub has lost |
| The server, by cutting its files into chunks, as desync does | Reads and hashes every base, and needs 12 bytes for each chunk. Kept only for files with no recipe |
| **The server, from two recipes** | Misses a chunk that was uploaded twice |

A server knows a local file's chunks from the recipe that it kept, or else asks the hub by SHA-256. It cuts a file that the hub does not know only if that is in
the same repository's cache or the local folder, and then at most four times the bytes that it lacks.

A recipe depends on one file, so read access to that file is the whole access rule. Recipes for 140 GB with scattered edits are 2.4 MB.

## Checking and resuming

Copied bytes are not checked one by one, because the file's SHA-256 is computed anyway, from the file as written. Only a wrong file
is checked part by part. A chunk's end depends only on the bytes since its start, so a server can find a part's chunks again without being told.

Resuming uses the same check, and there is no journal. A journal would need a sync for each batch of parts to be right after a power cut.
The price is reading the staged files once. A file whose uploader cut chunks in another way fails the check, and is fetched again.

## CPU

Seconds for each GB, all new and 5% changed, on a shared machine. SHA-256 is about 0.5 of each, and writing is the largest share on tmpfs.

| Variant | ext4 (3 runs) | tmpfs (5 runs) |
|---|---|---|
| Writers to one file wait in the kernel | 1.76, 1.28 | 2.44, 1.58 |
| **They wait on a mutex** | 1.73, 1.18 | 2.23, 1.55 |
| Also hashing through `mmap`, to spare a copy | 1.80, 1.30 | 2.28, 1.54 |

Reflinks were not measured: neither file system has them.

## Beside the stock client

A pull takes one lock for its folder, and none of the stock client's. Those are one open file for each blob, and a blob arrives by rename either way.
