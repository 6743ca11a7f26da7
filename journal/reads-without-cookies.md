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

## hf_xet 1.2

It asks for reconstructions with no `/v1`. We added the route, and killed a download of 300 MB while its first request was held. The next
run of 0.36 sent one HEAD, asked for no bytes, and exited 0 with the wrong file: the later parts had been written first, so the
length was right. No answer can prevent that once the download has begun, so that release stays refused.
