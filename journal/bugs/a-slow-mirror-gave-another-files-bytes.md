# A download by URL from a slow mirror got another file's bytes

**Found by** a model, as an independent tester.

**How it showed.** A `requests.Session` fetched two files during a first import of over 4 s. The first arrived empty, and the second had the bytes of the first.

**Cause.** The hub kept clients waiting with the status 102, which Python's `http.client` takes for the final answer. The real one then answered the next request.

**Fix.** Everybody is sent 100, except `fetch`, which marks its requests with `Sec-Fetch-Mode` and in Node fails on an unasked 100.
The `User-Agent` no longer decides, since a script can pass the stock client's headers to `requests`.

## Cost

A client that takes an unasked 100 for an error, and lacks that header, fails during a slow first import. So does a recent `http.client` after about seven minutes.

## Tests

`TestEachClientIsSentAnInterimAnswerThatItPassesOver`. The older test beside it now counts 100s where it counted 102s.
