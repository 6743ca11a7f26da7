# A forked reader mixes two versions, and no answer can prevent it

This bug is open. A tester, which is a model, opened a file with `HfFileSystem`, had it replaced, emptied the cache of listings, and read on in a forked child. The child lists the folder by itself,
and gets the rest from the new version. [The trace](../reads-without-cookies.md#a-worker-that-lists-for-itself) shows the same requests from a new process that opens the file and seeks,
as every reader of Parquet does. Another model, which had not made that argument, attacked it with the source of 2.9 and 1.32.

The child differs from the new process in one thing: it has its size and its first bytes already. So the hub would need a request that depends on that, or an answer that only one of them survives.

| Attack | Why it fails |
|---|---|
| Find the parent in the child's request | The cookie jar and the connections are dropped at a fork. The token, the address and the `User-Agent` are those of a second run on that machine |
| Have the listing lead to a commit's URL | The URL is built from the path that the user gave |
| Make the listing uncacheable, so that opening asks twice and reading on asks once | Every listing that has the file is cached. One that lacks it makes the new process fail |
| Fail the first listing | Reading on swallows the error, and opening does not retry. The wrong one survives |
| Give a false size in the listing, which only the new process would use | That is a wrong answer to every `ls`, and `seek(-8, 2)` would go wrong |
| Answer the parent's first range with the whole file, so that it never asks again | It works only at offset 0, with the default cache, and for a file that fits in memory |
| Refuse once if the token has read part of the old version | Every job that is run again on corrected data would fail, and the second of two children would still mix. It would pass the script and fix nothing |

The argument stands: the hub serves both or refuses both, and refusing both ends reading by branch. It still refuses the child whose block shows the old size.
The client could fix it by sending `If-Match`, or by reading from the commit that it listed.

The script is `test/known/known/forked_reader_mixes_two_versions.py`.
