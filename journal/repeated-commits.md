# Commits that the client sends twice

With Xet, `upload_folder` in 1.32 and 2.9 sends a commit up to six times if it gets no answer, and after that in pieces. Behind a proxy that lost
the first answer, the repeat undid a colleague's commit in all seven cases of `test/e2e/repeats_test.go`, and the client exited 0.

The repeat and a deliberate "A, B, A" are the same bytes. Only a new upload has a preupload before it.

| Option | Why not, or why |
|---|---|
| The fence | It orders a request whose client has gone. A repeat comes from a live client, and is the newer request. |
| Derive the log entry's id from a cookie and the body | A piece has another body, and from the second on another summary. A refusal would be remembered too. |
| One cookie that each preupload replaces | The client asks about its next batch while it repeats a commit, and threads share the cookies. Either makes a repeat look new. |
| Write each preupload to the catalog | A command for each 256 files, and a user's processes still cannot be told apart. |
| Look for the earlier commit in the history | A squash removes it. |
| **A cookie for each preupload and each answer, and a receipt for each commit** | Built. Gateways keep nothing. A receipt takes about 20 bytes for each path, and a user has at most 1,000 in a repository. |

## What we had wrong at first

- **That the cookie always comes back.** The client closes its session when a connection is refused, which is what a restarting gateway does. Such a repeat cannot be told
  from a new upload that lost its cookies. Answering with success could swallow an upload, so it gets a 412 if its files have changed since, and the first answer otherwise.
- **That a preupload after the commit is the only sign of a new one.** `preupload_lfs_files` lets a program ask about A, B and A before it commits any. So answers set cookies too.
- **That every file has a preupload.** The copy of a small file is sent like an upload, with none. A rule that doubted every commit without a cookie would have refused `hf cp` of A, B, A.
- **That each cookie could list its paths.** At 1 kB for 256 paths, 64 threads at once would pass a proxy's limit on headers, and then no answer could delete a cookie.
  Long lists share four cookies. In a test of 64 such threads all the cookies stay under 8 KiB.

## What is left

A repeat is still made again in these cases:

- Another thread of the same process and user has asked about the same path on that branch, and has not committed it.
- The cookies were dropped, and the commit only deletes. Or they were dropped before its first try as well, and it has no large file.
- The cookies were dropped, and the commit is over a day old, or the client has since asked about more batches than the four long lists hold.
