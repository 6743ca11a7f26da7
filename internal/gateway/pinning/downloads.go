package pinning

// This file keeps one download of a file on one commit.
//
// A download sends a HEAD, then a GET, and then a GET with a Range after each broken connection. It stores the bytes
// under the ETag that the HEAD gave, and sends no If-Range. Its GETs go to the HEAD's Location, so a Location with the
// commit id in it pins them all.
//
// But the client ignores Location if the HEAD had Xet headers, even when it then cannot use Xet. So the HEAD of a large
// file has Xet headers only if the client is certain not to GET the branch, or if a cookie lets that GET be refused once
// the file has changed.
//
// A process's threads share their cookies, so no cookie can say which download a GET belongs to. Each version of a file
// therefore has a cookie with a name of its own, which the answer to another thread cannot overwrite.

import (
	"net/http"
	"strings"

	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/client/hubapi"
	"granary/internal/gateway/api"
)

const (
	// offeredPrefix starts the cookies of files that a download's HEAD offered by Xet.
	offeredPrefix, maxOffered = "gr_offered_", 32
	// xetUserCookie is set for a process that has asked for a Xet token.
	xetUserCookie = "gr_xet"
)

// PinFile completes the header h of the answer to a HEAD of the file e, which was found in the commit at, so that the
// GETs that follow fetch the same version or are refused.
func (p Process) PinFile(h http.Header, at revisions.Commit, e trees.TreeEntry) error {
	if !p.revCanMove() {
		return nil
	}
	if client, stock := api.Stock(p.Request); stock && (e.Kind != trees.Large || !p.offerXet(client, e)) {
		p.PinByLocation(h, at)
	}
	if client, _ := api.Stock(p.Request); client.Downloading && isSmall(e.Kind) {
		if err := p.noteTaken(e); err != nil {
			return err
		}
	}
	return p.NoteHead(at, e)
}

// PinByLocation makes a download fetch the file from this commit, without Xet.
func (p Process) PinByLocation(h http.Header, at revisions.Commit) {
	h.Del("X-Xet-Hash")
	h.Del("Link")
	parts, rev := p.pathParts()
	parts[rev] = at.ID.String()
	h.Set("Location", api.BaseURL(p.Request)+strings.Join(parts, "/"))
}

// pathParts splits the escaped path of a file's URL, and says which part is the revision.
func (p Process) pathParts() (parts []string, rev int) {
	rev = 4 // in /OWNER/NAME/resolve/REV/PATH
	if p.Repo.Type == repos.Dataset || p.Repo.Type == repos.Bucket {
		rev++
	}
	return strings.Split(p.Request.URL.EscapedPath(), "/"), rev
}

// offerXet reports whether it is safe to give the client Xet headers. If that takes a cookie, it sets one.
func (p Process) offerXet(client api.StockClient, e trees.TreeEntry) bool {
	switch {
	case e.Size > hubapi.MaxPlainDownload || !client.MayBeDownloading():
		return true
	case !client.LabelsDownloads:
		// A client that does not label its downloads drops its cookies when it resumes, and its GET then
		// looks like HfFileSystem's.
		return false
	case client.AtLeast(2, 9) && !strings.Contains(p.Request.Header.Get("Accept"), "xet"):
		return false // Xet is switched off
	case p.isXetUser():
		return true
	}
	this, others := p.versionCookies(offeredPrefix, e)
	if len(others) > 0 || !p.hasCookie(this) && len(p.cookiesStarting(offeredPrefix)) >= maxOffered {
		// The process was offered another version of this file, or has too many of these cookies. None of them can be
		// deleted, since its download may not have sent its GET yet. So this download goes without Xet.
		return false
	}
	parts, rev := p.pathParts()
	http.SetCookie(p.W, &http.Cookie{Name: this, Value: "1", Path: strings.Join(parts[:rev+1], "/") + "/"})
	return true
}

// CheckGet refuses a GET of the file e, which was found in the commit at, if it may continue a read that began with
// another version of the file.
func (p Process) CheckGet(at revisions.Commit, e trees.TreeEntry) error {
	if !p.revCanMove() || revisions.IsShortID(p.rev(), at.ID) {
		return nil
	}
	if client, _ := api.Stock(p.Request); !client.Downloading {
		return (&version{Process: p, at: at, e: e}).checkRead()
	}
	this, others := p.versionCookies(offeredPrefix, e)
	if p.isXetUser() {
		// The process used Xet before, so its HEAD set no cookie to compare with, and this GET must be refused. It has
		// evidently switched Xet off, so its next HEAD must set one.
		p.deleteCookies(xetUserCookie)
	} else if len(others) == 0 && p.hasCookie(this) {
		return nil
	}
	return p.changed("download it again")
}

// changed is the refusal of a read that could mix two versions.
func (p Process) changed(remedy string) error {
	if p.Repo.Type != repos.Bucket {
		remedy += ", or ask for a commit id"
	}
	return api.Errorf(http.StatusPreconditionFailed, "%.1024q may have changed since this read began: %s", p.Request.PathValue("path"), remedy)
}

// NoteXetUser is for a request for a Xet token, which shows that the process really downloads by Xet. It then needs no
// cookie for each file, and so is never denied Xet for having too many.
func (p Process) NoteXetUser() {
	if client, _ := api.Stock(p.Request); client.Downloading {
		http.SetCookie(p.W, &http.Cookie{Name: xetUserCookie, Value: "1", Path: "/"})
	}
}

func (p Process) isXetUser() bool { return p.hasCookie(xetUserCookie) }
