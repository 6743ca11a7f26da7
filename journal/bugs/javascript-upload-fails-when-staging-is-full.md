# The JavaScript client failed, with a false reason, when staging was full

**Found by** a tester, which is a model. With the hosts stalled for 60 s, the client's upload ended with "the client's cache names chunks that the hub no longer has".

**Cause.** A bundle that waits for 10 s gets a 200, to keep `hf_xet` from timing out, and its result comes later in the body. The JavaScript client looks only at the status.
So it sent its manifest before the bundle was stored.

**Fix.** A request from `fetch`, which always has `Sec-Fetch-Mode`, gets `102 Processing` while it waits, and then a true status. `hf_xet` ignores a 102, so it keeps the early 200.

**Cost.** None found. Waits of over 300 s were not tried with this client.

**Test.** `TestAJavaScriptClientGetsNo200BeforeItsBundleIsStored` in `gateway/xetapi`.
