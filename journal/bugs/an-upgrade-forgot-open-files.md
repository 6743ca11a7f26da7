# An upgraded gateway forgot which files were open

**Found by** a tester, which is a model, who paused readers across an upgrade from the fourth release.

**How it showed.** A process read a block of an `HfFileSystem` file. Its gateway was upgraded and the file was replaced. The process called `invalidate_cache()`, listed
the folder and read on, and got the new version's blocks with no error. The same happened from a new gateway to an old one. After a plain restart of either release it got its 412.

**Cause.** [Slots](read-cookies-had-no-bound.md) took the place of the cookie for each file that was read, and neither release knew the other's. So the process looked as if it had read nothing.

**Fix.** A gateway also reads the earlier cookies, and sets them until the cluster is at version 5. It deletes one once that no longer counts.

I first suspected that the client had dropped its cookies with its connection. The runs with a plain restart ruled that out.

## Cost

Until the version rises, a reader has both kinds of cookie, and hundreds of threads can make their requests too long, as they could in the fourth release.

## Tests

`oldcookies_test.go` in `internal/gateway/pinning`. Its cookie has the name that the fourth release gives it.
