# The Rust client took refusals for success

A tester, which is a model, showed three wrong results with the unchanged crate `hf-hub` 1.0. Each call succeeded.

- With 21 hosts down, a snapshot stored the hub's 503 as `vocab.txt`, under the right hash. Python's client then read it from that cache too.
- After a squash between its listing and its HEADs, a snapshot left out every file, and `refs/main` named it.
- With the gateways down, a download behind the load balancer returned the old copy.

## Cause

The crate does not look at the status of a GET that it stores in its cache. It takes any 404 in a snapshot for a file to skip, and uses its old copy after a 500, 502, 503 or 504.
The hub's guards against the last of these knew only the Python client.

## Fix

A request for a file from that crate gets no answer that it would take for success.

- A refusal keeps its status, so the crate still retries, but its body ends a byte early. The download then fails.
- By commit id, only a missing file gets a 404. A missing commit or repository gets a 410.
- A temporary failure of a HEAD is a redirect to the same URL, as for Python. The load balancer does the same for HEADs and GETs that no gateway answers.

A second tester found that I had missed the request for a Xet token, whose 503 also gave the old copy of a large file. It is redirected like a HEAD.

Closing the connection without an answer would have lost the reason, and the load balancer would have sent a page of its own.

## Cost

In an outage the crate gives up after 11 redirects, which is about 30 s. `file_exists` at a commit that is gone fails where it answered false.
A program that sets its own `User-Agent` is not recognised.

## Tests

`TestTheRustClientCannotReadARefusalOfAFileToItsEnd` and `TestTheRustClientsHeadGets404OnlyForAFileThatItMayLeaveOut` in `internal/gateway/api`,
`TestHAProxyNeverMakesAClientUseItsOldCopy` in `test/e2e`, and `TestRustClient` in `test/extra`, which runs the crate.
