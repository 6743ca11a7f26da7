# `git clone` without git objects

## Problem

Commit, tree and blob ids were git's from the start, but the hub stores only its own pages of entries. A clone needs the objects.

| Option | Verdict |
|---|---|
| Keep a git repository for each, and run git's server | Not built. It is a second store to make durable, purge and back up. |
| go-git's server | Not built. It refuses shallow requests. |
| Protocol version 2 | Not built. go-git 5 has no parser for it, and every client falls back to version 0. |
| **go-git's parsers and pack encoder, over objects made from the catalog as they are sent** | Built. History is linear, so choosing commits is a walk along lines. |

Packs have no deltas, since large files are pointers and the rest is small. A folder of many files that changes at every commit is the bad case.

## What failed

The test makes each random fetch twice, from the hub and from git's own server, and compares the commits. It found two wrong guesses, both
the same one: that the client names every ref. It names only those that have moved, so `--unshallow` and `--deepen` must also
start from each commit at which the client's history ends.

A third difference lay in which tags the client followed by itself. The commits that it had received were the same, so the test now compares those.
