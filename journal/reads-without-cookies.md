# Ranged reads that have lost their cookies

`HfFileSystem` read 1 MiB of a file, the file was replaced, and it read the rest from the new version with no error. That happened
in a forked child and after a failed connection, and with 0.36 in another thread. Each starts with an empty cookie jar.

In the source of 2.9, 1.32 and 0.36, each block is a GET of a URL that is built anew from the repository, the revision as the user gave it,
and the path. Nothing from the listing is in the URL or the headers, no redirect is remembered, and the connection goes with the jar.
So the next read of an open file and the first read of a new one are the same request, and any rule that refuses one refuses the other.

| Option | Result |
|---|---|
| Refuse every part to a caller with no cookie | Never mixes, but no forked worker can read anything. Not built |
| Remember reads in the gateway | Lost in the restart that causes the fault, and unknown to other gateways. Not built |
| Remember reads in the catalog | Refuses less, but a dataset of 100,000 files costs as many commands, and reads come to depend on writes. Not built |
| Refuse any file that is younger than some age | Workers fail on a dataset that was just created. Not built |
| Refuse a file that has just replaced another, unless a cookie shows a listing since | Chosen. All three clients get 412 in all three cases, and still read new and unchanged files |

The age is 15 minutes, which is a judgement. A reader that is at work meets the refusal within seconds, and the client's retries last
about 23 s. A longer time would guard only files that lie open and idle, and would keep new workers from a corrected file for as long.

History shows whether a commit replaced a file. It does not show a tag that was made again or a repository in another's place, so
the catalog notes those in a table of hashed names, which needs no cleanup.

## Two holes in that rule

A check with the real clients mixed two versions in two ways. Any listing deleted the cookie of what a process had read, even that of
`list_repo_files`. And a forked worker was served again once the 15 minutes had passed. `moving.py` and `forked.py` show both with all three clients.

**A process with cookies.** An open file lists its folder again by itself whenever the cache is emptied, so no listing proves that a file was opened again.

| Option | Result |
|---|---|
| Ignore only the listing of `list_repo_files` | `list_repo_tree`, `get_paths_info` and `invalidate_cache()` still mix |
| Take a read at the old first offset for a new open | A second handle, or a seek back, still mixes. Not built |
| Never serve a process parts of two versions | Right, but a notebook could never read a corrected file. Not built |
| After a part of one version, serve another only after a refusal and then a listing | Chosen. No mix is silent |

The price is one 412 for a program that empties its cache and opens the new version before it was ever refused. A file that was read whole, in
one block, or only for its safetensors header cannot still be open in a way that matters, and costs nothing. One refusal counts for every file that had changed by
then, or a folder of 50 files would take 50 tries.

**A forked worker** has only its token.

| Option | Result |
|---|---|
| Refuse, for ever, any file that once replaced another | No state, but data loaders could never read a corrected file, nor could threads of 0.36. Not built |
| Note each token's latest listing | The parent's `list_repo_files` would erase the evidence, and a walk costs a command for each folder. Not built |
| Note when each token last began to browse | Chosen. At most one command for each token and commit, and none for downloads |

A new or emptied `HfFileSystem` asks for the repository just before its first listing, and a cookie ties the two together. The 15 minutes stay, for workers
whose token a newer process shares. After that the two cannot be told apart. If the note cannot be written, the listing is still served.

The first run on a cluster failed although every unit test passed: a gateway's key opens only listed operations, and the tests' catalog has no keys.

## A worker that lists for itself

A parent read 5,000 bytes of a file, the file was replaced, the parent called `invalidate_cache()`, and a forked worker read on in the new version.
In 2.9 and 1.32 an open file calls `isdir` before each block, which lists the folder if the cache is empty. In 2.9 writing any other file empties it too.
0.36 builds the URL without asking, so it has no listing to show and is refused.

These are all the requests of two workers with 2.9, on a file of 60,000 bytes that was replaced by another of that size. Those of 1.32 are the same.

```
Reads on in the parent's file, and mixes            Opens the file afresh, seeks to 9096, and is right
GET /api/models/R                    no cookies     GET /api/models/R                    no cookies
GET /api/models/R/tree/main/d                       GET /api/models/R/tree/main/d
GET /R/resolve/main/d/x  bytes=9096-59999           GET /R/resolve/main/d/x  bytes=9096-59999
```

`invalidate_cache()` and closing a file send nothing, so the token's past is the same too: the left is a parent that still has the file open, and the right
is a job that was run again after its data was corrected. An error in the listing does separate them, since `isdir` swallows it, but it is the right one that fails.

| Evidence | Result |
|---|---|
| The first read does not start at 0 | A new reader starts anywhere. pyarrow began at 939,149 of 1,004,685 bytes, `zipfile` at 60,078 of 60,100, and a worker with an index begins at its record. Not built |
| The token has read parts of the replaced version | So has every job that is run again. Its workers die of the first 412, and cannot retry. Not built |
| The read starts where the token's last one stopped | Costs a command for each block that is read, misses a worker that seeks, and refuses one that resumes at a saved offset. Not built |
| The first read ends exactly where the replaced version did, and the new one does not | Chosen. An open file keeps its size, and a new one has the new size. It needs one cached query and stores nothing |

That also stops a file that was opened but not yet read from being cut off at its old size. A new reader can end there by chance, as when both sizes are
multiples of its block. So the rule holds for the same 15 minutes, and a refusal followed by a listing lifts it.

**The case above still mixes** if the sizes are equal, or if the worker's first read stops short of the old end. The manual says so.

## hf_xet 1.2

It asks for reconstructions with no `/v1`. We added the route, and killed a download of 300 MB while its first request was held. The next
run of 0.36 sent one HEAD, asked for no bytes, and exited 0 with the wrong file: the later parts had been written first, so the
length was right. No answer can prevent that once the download has begun, so that release stays refused.

## Every other caller

Only the stock client was judged. With a push between two requests, `aria2c -x4`, `aria2c -c`, `curl -C -` and `wget -c` each exited 0 with a file of
neither version (aria2 1.36, curl 7.88, wget 1.21; 60 MiB on a local cluster). The JavaScript client took its size from one version and its bytes from the next.

| Option | Result |
|---|---|
| Redirect every GET to the commit's URL | On a mock, each of aria2c's four connections began at the branch again. So does each new run of any tool, and `curl` without `-L` would save the redirect. Not built |
| Answer a doubtful resume with the whole file | wget is known to skip the bytes that it has, and so would still mix. Not tried |
| Judge every caller as `HfFileSystem` is judged | Chosen. It stops `aria2c -x4`, curl and wget. A second run of `aria2c -c` still mixed, since it begins with a whole GET and so earns the new cookie |
| Send the file's SHA-256 in `Digest` | Chosen too. That second run now exits 32 |
| Redirect only `bytes=0-0` | Chosen too. The JavaScript client keeps no cookies, so it would otherwise be refused parts of a replaced file for 15 minutes |

The stock client's resume was refused whenever it had no cookie. For everyone, that would have ended `curl -C -` on branches. So a resume is now served if the URL never meant
another file. It has no limit of 15 minutes, since a half-fetched file may lie on a disk for weeks. The price is that curl and wget can resume a file that once replaced another only by commit id,
even when their start is of the present version. A closed range keeps the 15 minutes, or a reader with no cookies could never read a corrected Parquet file.

A HEAD sets no such cookie, because a tool may send one just before it resumes. A token's last listing still counts only for the stock client, since no other program can renew it.
