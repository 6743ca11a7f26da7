# Purging many files of a large tree is slow (open)

A tester, which is a model, found that purging a tenth of 100,000 files takes 50 to 64 times the processor time of a tenth of 10,000. The script demands under 15 times.

## Cause

The stock client sends 1,000 files in a request, and each request makes one commit. Files listed by SHA-256 lie all over the tree, so each commit touches nearly every folder.
It must hash each of those whole, for git's id, and it rewrites a page for nearly every file. Ten times the files thus means ten times the commits, each to ten times the folders.

With `rewrite_history=False`, which makes no commit, a request took a fifth of the leader's time. Beside a purge, another user's commits waited about as long as beside
an ordinary commit of 10,000 files, which is within what the manual allows. Both were measured on a busy machine.

## Why it stays

| Way | Problem |
|---|---|
| One commit for all the requests | Nothing says that another request follows, and the branch would list purged files meanwhile |
| Several small commits for each request | Others wait less, but the work grows, and a gateway that dies leaves part of the paths on the branch |
| An index from files to paths | It saves only the gateway's walk, which is a seventh of the time |

A second attempt looked for work that the budget does not count, and found none. In a profile of the tester's case, which still gave 50 times, a third of the leader's time goes to the
reference counts of the entries in rewritten pages, which are charged as rows. The queries and the gateway's walks of the tree, which every request repeats, alone take ten times as much as the whole small purge.
So listing files in order of path, which would keep each commit to a few folders, would not be enough. The check would also need an index from files to the refs that use them, which is a new format.

## The third attempt

It measured what others feel. Two thirds of the command's time went to reading the counts of the entries in rewritten pages, one by one and in no order.
We had a commit collect them, sort them and prefetch them (`2d4423fb`).

| Purging 10,000 of 100,000 files | Before | After |
|---|---|---|
| Longest wait of another user's commit | 1.2 s | 0.8 s |
| The whole purge | 21 s | 14 s |
| An ordinary commit of 10,000 files, for comparison | 2.2 s | 2.2 s |

These are from one run of two clusters side by side, each with one control node, on a busy machine. No test shows the gain, since only time does.
The processor time fell by a fifth, so the script still fails. So the change was undone: it touched the reference counts of every commit, and did not end the bug.
Another user's wait is bounded by the pages of 1,000 files and the hashing of their folders, but the whole still grows with both the files and the tree.

No result is wrong. To avoid the cost, delete the files in one commit first, and then purge them.
