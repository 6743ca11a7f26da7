# Reading a pointer let `wget -c` join two versions

**Found by** a tester, which is a model, by reading [the fix for `/raw/`](raw-urls-joined-two-versions.md), which caused it.

**How it showed.** Half of a large file lay on disk, and the file was replaced. One `wget -c` then fetched its pointer at `/raw/` and the file at `/resolve/`. It exited 0 with half of each version.

**Cause.** A GET of `/raw/` had come to be judged, and so to be recorded in cookies, under the same name as one of `/resolve/`. The pointer counted as the start of a read of the new version.

**Fix.** Reads at `/raw/` have cookies of their own. The first Go test passed without the fix, since its client lost the cookies that came with the redirect.

## Cost

None.

## Tests

`TestAPointerSaysNothingAboutAReadOfItsFile` in `internal/gateway/pinning`.
