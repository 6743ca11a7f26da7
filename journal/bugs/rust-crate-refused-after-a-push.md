# The Rust crate 0.5 could not download a file that had just been replaced

A tester, which is a model, found that its ranges got 412 for 15 minutes. It keeps no cookies, and does not use the URL to which its `bytes=0-0` is redirected.

That request now counts as an opening, which lets the ranges through: see [the rule](parts-of-two-versions.md), which also has the cost. With the real crate, both its blocking and its async
download work straight after a push, fail with 412 if a push comes between their requests, and work when run again.

Test: `TestAnEarlierRustCrateDownloadsAFileThatWasJustReplaced` in `internal/gateway/pinning`.
