# Parts of two versions: one rule for seven bugs

Testers, which are models, found each of these with real clients. All ended with exit 0. This page has what they share, and each has a short page of its own:
[cut off at the old size](file-cut-off-at-its-old-size.md), [a stream](stream-resumed-in-a-new-version.md), [ranges with no cookies](ranges-without-cookies-mixed-versions.md),
[a squash](squash-hid-a-replacement.md), [two caches](js-and-rust-caches-held-other-bytes.md). The earlier rules also [refused the Rust crate](rust-crate-refused-after-a-push.md)
and [set too many cookies](read-cookies-had-no-bound.md). One bug [has no fix](forked-reader-mixes-two-versions.md).

The rules of [reads-without-cookies.md](../reads-without-cookies.md) served a part unless one of several signs of a change was there, and each sign could fade:
a cookie was deleted, 15 minutes passed, a squash removed the history. The rule is now the other way round. A part is served only if the URL has meant no other
file since the reader may have begun, and what is not known counts as a change. `version.changedSince` answers that for every caller.

Programs with no cookies had no way to show when they began, which is why the old rule had to lapse. The catalog now records an *opening* for them.

## What was tried

| Idea | Result |
|---|---|
| Refuse all ranges of a replaced file to a caller with no cookies | Sound, but no Rust crate could download such a file, and no plain HTTP reader could read its header. Not built |
| Go by the process's first listing alone, with no cookie for each file | A script that overwrites a file and reads it back would get a 412. Not built |
| Count the downloads that are under way, for every client | Exact for the JavaScript client, and used there. The Rust crate 0.5 goes on asking after a refusal, so its count would be wrong |
| Know a reader always by its address | One behind a pool of addresses would be refused for good. The address counts for 15 minutes, in which such a reader was refused before too |
| Serve a cookieless worker at once if its token's first listing had the new version | Built and taken out: not every listing is recorded, and `TestAPartOfAJustReplacedFileNeedsAListingOfIt` showed a stale reader being served |

## What is left

Two processes with one token and one program look alike. If one opens the new version, the other's next range is served. So an opening waits until the replacement is
2 s old, in which a reader that is at work is refused. One that pauses for longer is not, and nothing in its requests could tell it from the newcomer.

## Cost

- Format: version 5 has a table of openings with at most a million rows, two commands and a query. Until the cluster has that version, the old limit of 15 minutes holds.
- Downloads by the Python client, by commit id or by `granary pull` are unchanged.
- For a file that has replaced another, an opening costs one command for each token and program, and in the first 15 minutes one more for each machine. Ranges use a cached query.
  The JavaScript client's download into its cache costs two commands, and its other downloads by branch one query.
- Such an opening within 2 s of the replacement waits. A file that is replaced more often than that cannot be fetched by branch with the Rust crates.
- A bare range in the middle of a file that ever replaced another, or on a squashed branch, needs a HEAD first.
- The search for earlier files reads up to 1,000 commits, where it read 100.
