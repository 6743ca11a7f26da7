# An opening that had waited described a version that was gone

**Found by** a model at work on [the rule for parts](parts-of-two-versions.md). No record of how is left. A tester, also a model, wrote this entry afterwards from the code and its tests.

**How it showed.** In the test, a HEAD arrives just after a replacement, and the file is replaced again while it waits. Its answer had the size and ETag of the version in between.

**Cause.** An opening waits until the last replacement is 2 s old, and it slept after it had looked the file up. Its caller's next request reached the newer version, and was served if another
process with the same token and program had opened that. The Rust crate would then store those bytes under the older ETag.

**Fix.** A request that has to wait ends its first try, sleeps, and is served again from its start, authentication included. It waits only once. If it then finds a version that has not settled, it describes that one and does not open it.

## Cost

Such a request is looked up twice. While a file is replaced more often than every 2 s, a reader that needs an opening gets 412s, and must read by commit id.

## Tests

`TestAnOpeningThatWaitedIsOfTheVersionAtTheEndOfItsWait` in `internal/gateway/pinning`. The tester also ran the Rust crate beside a writer that replaced a file every 0.1 to 5 s. Of 488 downloads 36 were refused, and none had other bytes than its hash.
