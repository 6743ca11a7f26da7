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

## When the name passes to a duplicate

Cookies and receipts both went by the repository's id, but the client sends its repeat to a name. In a duplicate that had taken the name, the repeat looked new and undid the colleague's commit.

| Option | Why not, or why |
|---|---|
| Refuse a commit whose cookies come from another repository | One more recogniser, and blind once the cookies are dropped |
| Copy the receipts into the duplicate | A user's receipts can take megabytes, and the name may pass to a copy that was made earlier |
| Key the receipts by name | Nothing would erase them |
| **Key the cookies by name, and also search the receipts of the name's earlier holders** | Built. The catalog already lists those holders, for short commit ids |

An earlier holder's receipt is trusted only if this repository has its commit. Otherwise a script that deletes a repository and pushes the same files again, with its preuploads in other
processes as `datasets` does, would get a 412 for a day. The two searches by digest, at the head and behind a named parent, are now one function, which leaves two recognisers.

## What is left

Version 5 has [another rule](bugs/repeat-undoes-a-colleagues-commit.md). Up to version 4, a repeat is still made again in these cases:

- Another thread of the same process and user has asked about the same path on that branch, and has not committed it.
- The name has passed on, and either the earlier repository has been erased, which takes a whole `--gc-grace`, or the cookies were dropped and the new one lacks the commit.
- The cookies were dropped, and the commit only deletes. Or they were dropped before its first try as well, and it has no large file.
- The cookies were dropped, and the commit is over a day old, or the client has since asked about more batches than the four long lists hold.
