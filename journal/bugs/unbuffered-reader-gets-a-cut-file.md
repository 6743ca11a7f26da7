# An unbuffered `HfFileSystem` reader gets a cut file

**Open: tried and not fixed.** The script is `test/known/clients/unbuffered_reader_gets_a_cut_file.py`.

**How it shows.** A file of 300,000 bytes is opened with `cache_type="none"`, and replaced by one of 800,000. The process empties its cache of listings, and copies the open file. It gets the first 327,680 bytes of the new version.

**Cause.** The hub knows a reader with an old size by [a block that ends there](file-cut-off-at-its-old-size.md). With no cache, the client does not trim its ranges to the size. It reads across the old end, and then stops.

**The hub must serve two readers or refuse both.** The other closes the file before the replacement, opens it again afterwards, and rightly gets all 800,000 bytes.
A proxy recorded each request's method, URL, headers and body. Apart from the repository's name, the host, the token, trace ids, the number in `seen=`, and the ids and values of cookies,
the first reader's 10 requests with 2.9 were the other's first 10. They differ only after the last answer that the first one gets.

**The attempts.** Both made `hasOldSize` refuse a block that crosses a size which the process may have listed. With each, the script passed, and so did the tests of `internal/gateway/pinning`.
They were then tried on a process that overwrites a file with a larger one, calls `invalidate_cache()`, opens it afresh and copies it.

| Refuses | Fresh, no cache | Fresh, blocks of 1 MiB | Fresh, default cache | Old file, no cache, reads of 8 MiB |
|---|---|---|---|---|
| Nothing more, as now | Right | Right | Right | Cut |
| Any such block | 412 | 412 | 412 | 412 |
| Such a block under 5 MiB, the default cache's size | 412 | 412 | Right | Cut |

The first gave no cut file, but fails a plain program that reads back a file which has grown. The second fails fewer, and still gives cut files. Neither was kept.
