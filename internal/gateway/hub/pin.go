package hub

// This file keeps what the stock client reads of one file within one commit,
// when it asks by a name that can move: a branch, a tag or a pull request.
//
// A download sends HEAD, then GET, then a GET with a Range after each break. It
// files the bytes under what HEAD said, and sends no If-Range. Its GETs go to
// HEAD's Location, so a Location with the commit id pins them all. But the client
// ignores Location if HEAD had Xet headers, even when it cannot use Xet. So a
// large file's HEAD has Xet headers only if the client is certain not to GET the
// branch, or if a cookie lets that GET be refused once the file has changed.
//
// HfFileSystem sends ranged GETs with no HEAD, and has only cookies: see partialreads.go.
//
// Threads share cookies, so no cookie says which download a GET belongs to.
// Cookies therefore never choose the commit. Each version of a file has a cookie
// of its own name, which no other thread's answer can overwrite.

import (
	"net/http"
	"strings"

	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/gateway/api"
)

const (
	// offeredPrefix starts the cookies of files that a download's HEAD offered by Xet.
	offeredPrefix, maxOffered = "gr_offered_", 32
	// xetUserCookie marks a process that has asked for a Xet token.
	xetUserCookie = "gr_xet"

	// maxPlainDownload is the largest file that the client will fetch without Xet.
	maxPlainDownload = 50e9
)

// pin completes the answer to the stock client's HEAD.
func (c *call) pin(client api.StockClient, h http.Header, at revisions.Commit, e trees.TreeEntry) {
	if e.Kind != trees.Large || !c.offerXet(client, e) {
		c.pinByLocation(h, at)
	}
}

// pinByLocation makes a download fetch the file from this commit, without Xet.
func (c *call) pinByLocation(h http.Header, at revisions.Commit) {
	h.Del("X-Xet-Hash")
	h.Del("Link")
	parts, rev := c.pathParts()
	parts[rev] = at.ID.String()
	h.Set("Location", c.url(strings.Join(parts, "/")))
}

// pathParts splits the escaped path of a file's URL, and says which part is the revision.
func (c *call) pathParts() (parts []string, rev int) {
	rev = 4 // in /OWNER/NAME/resolve/REV/PATH
	if c.kind == repos.Dataset {
		rev++
	}
	return strings.Split(c.Request.URL.EscapedPath(), "/"), rev
}

// offerXet reports whether Xet headers are safe, and sets the cookie that makes them so.
func (c *call) offerXet(client api.StockClient, e trees.TreeEntry) bool {
	switch {
	case e.Size > maxPlainDownload || !client.MayBeDownloading():
		return true
	case !client.MarksDownloads:
		// A client that does not mark its downloads drops its cookies when it resumes, and its GET then
		// looks like HfFileSystem's.
		return false
	case client.AtLeast(2, 9) && !strings.Contains(c.Request.Header.Get("Accept"), "xet"):
		return false // Xet is switched off
	case c.isXetUser():
		return true
	}
	this, others := c.versionCookies(offeredPrefix, e)
	if len(others) > 0 || !c.hasCookie(this) && len(c.cookiesStarting(offeredPrefix)) >= maxOffered {
		// No cookie can be dropped, since its download may not have sent its GET yet.
		return false
	}
	parts, rev := c.pathParts()
	http.SetCookie(c.w, &http.Cookie{Name: this, Value: "1", Path: strings.Join(parts[:rev+1], "/") + "/"})
	return true
}

// checkSameVersion refuses the stock client's GET if it may have begun with another version of the file.
func (c *call) checkSameVersion(client api.StockClient, at revisions.Commit, e trees.TreeEntry) error {
	if !client.Downloading {
		return c.checkRead(at, e)
	}
	this, others := c.versionCookies(offeredPrefix, e)
	if c.isXetUser() {
		c.deleteCookies(xetUserCookie) // it has switched Xet off since, so its HEAD set no cookie
	} else if len(others) == 0 && !c.lacksCookie(this) {
		return nil
	}
	return c.changed("download it again")
}

func (c *call) changed(remedy string) error {
	return api.Errorf(http.StatusPreconditionFailed, "%.1024q may have changed since this read began: %s, or ask for a commit id",
		c.Request.PathValue("path"), remedy)
}

// noteXetUser marks a process that really downloads by Xet. It then needs no cookie for each file,
// and so cannot be denied Xet for having too many.
func (c *call) noteXetUser() {
	if client, _ := api.Stock(c.Request); client.Downloading {
		http.SetCookie(c.w, &http.Cookie{Name: xetUserCookie, Value: "1", Path: "/"})
	}
}

func (c *call) isXetUser() bool { return c.hasCookie(xetUserCookie) }
