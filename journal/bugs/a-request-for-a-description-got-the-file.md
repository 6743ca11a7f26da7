# A request for a file's description got the file

A tester, which is a model, sent OpenDAL's request for a large file, with `Accept: application/vnd.xet-fileinfo+json`. It got the file's bytes with a 200 and
`X-Xet-Hash`, which that library takes for the description in JSON.

The hub ignored `Accept`. A GET of a large file that accepts only that type gets a 406. I first excepted the range `bytes=0-0`, thinking that the JavaScript client sends the same header.
It adds `*/*`, so no exception is needed. The Python client sends it only with a HEAD.

It costs nothing, and OpenDAL still cannot read by Xet.

Test: `TestARequestForALargeFilesDescriptionDoesNotGetTheFile` in `internal/gateway/hub`.
