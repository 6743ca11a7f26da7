# A resumed download from `/raw/` joined two versions

**Found by** a tester, which is a model, by reading the code of [the rule for parts](parts-of-two-versions.md).

**How it showed.** `wget -c` or `curl -L -C -` fetched `/raw/main/FILE`, a commit made the file longer, and the same command ran again. It exited 0 with the old version followed by the end of the new one.

**Cause.** A GET of that URL is redirected to the commit's with its range, and a range by commit id is not judged. Only the probe `bytes=0-0` was looked at before the redirect.

**Fix.** Every GET is judged before it is redirected. A HEAD of `/raw/` opens the file, as one of `/resolve/` does.

## Cost

Ranges at `/raw/` get the same 412s as those at `/resolve/`.

## Tests

`TestAPartOfARawFileIsJudgedAsAnyOther` in `internal/gateway/pinning`.
