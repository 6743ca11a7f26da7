# The JavaScript and Rust clients stored new bytes under the old hash

Testers, which are models, replaced a file between a client's question about it and its fetch. The cache then gave the wrong bytes for the old commit's id, also to the Python client.

Both take the hash from one request, fetch by branch with another, keep no cookies and compare nothing. The catalog now ties the two together: see [the rule](parts-of-two-versions.md).
The Rust crate's GET always follows a HEAD, so it needs an opening of the present version. The JavaScript client's fetch also comes with no question before it, and must then be
served. So the catalog counts the fetches that are due, and refuses only those.

## Cost

That is on the rule's page. Also, a JavaScript program that finds a file in its cache, and within 2 minutes fetches a newer version without the cache, gets a 412.

Tests: `TestTheRustCratesGetNeedsTheVersionOfItsHead` and `TestTheJavaScriptClientFetchesTheVersionThatWasDescribedToIt` in `internal/gateway/pinning`.
