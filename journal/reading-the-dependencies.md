# Reading the new code against what it depends on

A model read the code that is new since `7bc04b9` where it leans on a library, the kernel or another program. It looked for
assumptions that would lose data, give a wrong answer, leak access or hang. Each fix has a test that failed before it.

## Fixed

| We assumed | In fact | Now |
|---|---|---|
| An answer may delete any number of cookies | HAProxy refuses more than 101 headers | At most 72, chosen by chance |
| A sync that succeeds has written the file | Linux reports a failed write once. The next pull would read the bytes from memory, sync and publish them | The file is written again. The test injects the error |
| Go keeps a token from other servers | It compares only host names, so a redirect takes the token to any port or subdomain, and from HTTPS to HTTP | The operator's commands and a pull's announcements follow the pull's own rule |
| go-git's `Muxer` cuts writes to fit a packet | Its cuts are four bytes too long, and fail | We cut them. Go 1.26's compressor writes less at a time, so no clone has met this |

**The cookies.** Each thread of `HfFileSystem` adds one, and the next answer deleted the whole surplus. With 1.32 and 128 threads behind
`deploy/haproxy.cfg`, 256 of 384 reads failed, and so did a later read on its own, since the deletions never arrived. Deleting only the oldest
would not do: all threads would delete the same ones, and the jar would grow. After the fix no read failed at 128 or 200 threads.

A request carries about 63 cookies plus one for each thread, at 48 bytes each. With HAProxy's default buffer of 16 KiB, 1.32 got 400 for good
at 256 threads. With `tune.bufsize 32768`, 1.32 and 2.9 read everything at 256 and 500. Each figure is from one run.

## Read, with no fault found

| Code | Against |
|---|---|
| `pull/folder` | huggingface_hub 2.9: listings of trees, shared blobs, the notes of a local folder |
| `gateway/gitfetch` | go-git's request decoder, ref encoder and packet scanner |
| `gateway/signin` | go-oidc's checks, key set and UserInfo; oauth2's two ways of sending a secret |
| `catalog`, `control/consensus` | Pebble's batch iterators and syncing files; Raft's scan of unapplied entries |
| `gateway/api`, `kept`, `piece` | When net/http's server clears its deadlines |
| `format/patch`, `format/peering` | 400,000 random round trips through FSE and huff0, each with reused scratch memory |

The rest was read against known behaviour, without the source at hand: `rpc` and `pull/swarm` (TLS), `format/erasure`, the LFS batch, the importer,
every use of a semaphore or of CBOR's limits, and the calls for holes, locks and copies. Nothing was run on NFS, XFS or overlayfs.

## Seen and left

- `%q` follows Go's Unicode tables, and refusals that use it are stored. Replicas built with different tables could store different words
  for a newly assigned character. The comparison of replicas would then have one of them start again empty. The one key that was made with it no longer is.
- An order to skip drops the log before Raft hears that it is applied. A voter that campaigns in that instant panics, and restarts unharmed.
- On NFS, a program that opens a file during a local folder's switch may leave a `.nfs` file in the work folder. Pulls would fail until it closes that.
