# Switching a local folder

## Problem

`granary pull --local-dir` renamed its files one by one. A kill among the renames left two revisions mixed, and a server
that restarted would load them without an error.

## Options

| Option | Verdict |
|---|---|
| Build a twin beside the folder, and swap with `RENAME_EXCHANGE` | Not built. It fails on a mount point, on NFS and under a parent that is not writable. A working directory or a container's bind mount would stay with the old folder, which is then emptied, and nothing shows such a mount. A file that the user adds meanwhile is lost. |
| Keep every path a link through one `current` link | Not built. The stock client, `tar` and `docker build` expect real files. |
| Remove all old files, then add the new | Not built. It never mixes, but a crash leaves no revision. |
| **Pass the changing paths through one link, only during the switch** | Built. One rename switches them all, and no byte is copied. |

The costs are a few more calls and four more rounds of syncs, and links that lead nowhere while it lasts. A program that lists
the folder then fails to open them, which is better than loading a wrong file.

After a crash the next pull settles on whichever revision shows. Always going forward would overwrite what the user had put there since.

## Test

`TestAKilledPullLeavesOneWholeRevision` kills a process that switches a folder back and forth, at least 100 times, and at least 10
times on each side of the rename. It failed on the old code. A kill loses no unsynced write, so the order of syncs is not tested.
