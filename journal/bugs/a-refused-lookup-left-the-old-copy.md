# `hf download` exited 0 with its old copy after a 413, or after a cut answer

A tester, which is a model, grew a dataset to 260,000 files. The lookup of the revision got a 413, and every client kept its old labels and exited 0.
With 150,000 files the answer took seconds to send, and killing the gateway meanwhile had the same result, also behind the load balancer.

## Cause

The stock client uses its old copy after any failed lookup, except a few. The hub reworded only the refusals that somebody had thought of: temporary
ones, bad tokens and lost access. And the lookup's answer listed every file, though 1.32 and 2.9 read only the commit id from it.

## Fix

- Every refusal of a download's lookup is reworded so that the client fails, unless it says what was not found.
- A lookup that is labelled as a download's gets no list of files. What is left fits in one packet or a few. The client then reads the tree by pages, and repeats a page that is cut short.

I first meant to send long answers with no length, so that a cut would look like broken JSON, which the client does not catch. Reading the client showed
that it repeats pages by itself, so that was not needed.

## Cost

0.36 does not label its downloads, so it still gets the list, and fails on a revision that is too large to describe. Its `revision_exists` answers false for such a revision.
A card with very large metadata still makes the answer long.

## Tests

`TestOnlyRefusalsThatADownloadWouldHideAreReworded` in `internal/gateway/api`, and `TestADownloadLearnsItsRevisionWithoutTheListOfFiles` in `internal/gateway/hub`.
