# An unbuffered `HfFileSystem` reader gets a cut file

**Fixed for reads of up to 5 MiB, and open for longer ones.** The script is `test/known/clients/unbuffered_reader_gets_a_cut_file.py`.

**How it shows.** A file of 300,000 bytes is opened with `cache_type="none"`, and replaced by one of 800,000. The process empties its cache of listings, and copies the open file. It gets the first 327,680 bytes of the new version.

**Cause.** The hub knows a reader with an old size by [a block that ends there](file-cut-off-at-its-old-size.md). With no cache, the client does not trim its ranges to the size. It reads across the old end, and then stops.

**The hub must serve two readers or refuse both.** The other closes the file before the replacement, opens it again afterwards, and rightly gets all 800,000 bytes.
A proxy recorded each request's method, URL, headers and body. Apart from the repository's name, the host, the token, trace ids, the number in `seen=`, and the ids and values of cookies,
the first reader's 10 requests with 2.9 were the other's first 10. They differ only after the last answer that the first one gets.

**The attempts.** Both made `hasOldSize` refuse a block that crosses a size which the process may have listed. With each, the script passed, and so did the tests of `internal/gateway/pinning`.
They were then tried on a process that overwrites a file with a larger one, calls `invalidate_cache()`, opens it afresh and copies it.

| Refuses | Fresh, no cache | Fresh, blocks of 1 MiB | Fresh, default cache | Old file, no cache, reads of 8 MiB |
|---|---|---|---|---|
| Nothing more | Right | Right | Right | Cut |
| Any such block | 412 | 412 | 412 | 412 |
| Such a block under 5 MiB, the default cache's size | 412 | 412 | Right | Cut |

The first gave no cut file, but fails a plain program that reads back a file which has grown. The second fails fewer, and still gives cut files. Neither was kept at first.

**The second is now in,** under the rule that a refusal which a rerun clears is better than a wrong answer, unless it refuses plain use with default settings. The default cache adds 5 MiB to every read,
so a shorter block that stops before the file's end never comes from it. `TestOnlyTheDefaultCacheMayReadAcrossASizeThatItsProcessHasListed` covers it.

**Longer reads stay open,** and the script now makes those. An unbuffered read of 8 MiB is the same request as a default one of 3 MiB, so refusing it refuses plain use.
One other answer tells them apart, by the client's source: given the whole file with a 200, 2.10 compares its length with the size that it knows. But a plain reader would then hold a whole shard in memory
for one block, and 1.32 and 0.36 have no such check. It was not built.
