package api

import (
	"cmp"
	"errors"
	"net/http"
	"regexp"
	"strconv"
	"time"

	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/trees"
	"granary/internal/clock"
	"granary/internal/format/gitobj"
)

// stockLookup is a request in which the stock client asks what a revision holds.
//
// If one gets an error status, times out or loses its connection, the client
// returns the copy that it already has and reports success. That happens even
// for a commit id, since a --local-dir may hold any older version. Only two
// answers make it fail instead:
//
//   - More redirects than it follows. This says nothing false, and the client
//     carries on if the hub recovers meanwhile, so it is used for temporary failures,
//     with turnTime for each redirect.
//   - The error code RevisionNotFound. It makes file_exists and revision_exists
//     answer false, so it is used only for a lookup that may be a download's.
type stockLookup struct {
	StockClient
	revision string // empty if the URL names none
}

// These patterns find the stock client's lookups. deploy/haproxy.cfg has the same paths.
var (
	listingPath = regexp.MustCompile(`^/api/(?:models|datasets)/[^/]+/[^/]+(?:$|/(?:revision|tree|paths-info)/([^/]+))`)
	filePath    = regexp.MustCompile(`^(?:/datasets)?/[^/]+/[^/]+/resolve/([^/]+)/`)
)

func asLookup(r *http.Request) (stockLookup, bool) {
	if isRustLookup(r) {
		// That client uses its old copy only after a temporary failure, so it is treated like one that is not downloading.
		return stockLookup{StockClient: StockClient{major: 1, LabelsDownloads: true}}, true
	}
	client, ok := Stock(r)
	if !ok {
		return stockLookup{}, false
	}
	pattern := listingPath
	if r.Method == http.MethodHead {
		pattern = filePath
	}
	match := pattern.FindStringSubmatch(r.URL.EscapedPath())
	if match == nil {
		return stockLookup{}, false
	}
	return stockLookup{client, match[1]}, true
}

// IsLookup reports whether a client would use its old copy if this request failed in the ordinary way.
func IsLookup(r *http.Request) bool {
	_, ok := asLookup(r)
	return ok
}

// preventFallback rewords a refusal that would make the stock client use its old copy.
func preventFallback(w http.ResponseWriter, r *http.Request, e *Error) *Error {
	lookup, ok := asLookup(r)
	if !ok {
		return e
	}
	reworded := *e
	switch {
	case e.temporary(), e.Status == http.StatusFailedDependency && !lookup.Downloading && lookup.mustEndDownload(r, e):
		// That a mirror's upstream has failed does not show that a file is missing, and this lookup may be asking just that.
		if e.temporary() && e.Status != http.StatusBadGateway { // A mirror has done the waiting for its upstream already.
			_ = clock.Sleep(r.Context(), time.Until(arrival(r).Add(turnTime))) // it ends early only if the client has left
		}
		lookup.askAgain(w, r)
		reworded.Status, reworded.RetryAfter = http.StatusTemporaryRedirect, 0
	case lookup.mustEndDownload(r, e):
		reworded.Code = string(trees.RevisionNotFound)
	case e == errTokenNeeded || e == errSuspended:
		// With any other message in the header, the client would take the 401 to mean that the repository does not exist.
		reworded.Message, reworded.Fields = errBadToken.Message, map[string]any{"error": e.Message}
	default:
		return e
	}
	// The client's exception will not give the real reason, but its recent releases print this header to the user.
	w.Header().Set("X-Hf-Warning", "granary-refusal; "+HeaderText(e.Message))
	return &reworded
}

// mustEndDownload reports whether a refusal has to be reworded so that a download fails. Every refusal of a download's
// lookup must be, except those that say what was not found, since programs catch them. RepoNotFound too is reworded if the caller sent no
// token or could read the repository until lately, or if it went away in the middle of a snapshot_download, which by then asks by commit id.
func (l stockLookup) mustEndDownload(r *http.Request, e *Error) bool {
	switch {
	case e == errBadToken || e == errSuspended || e == errTokenNeeded || e == errLost || e == errHidden:
		return l.mayBeginDownload()
	case e.Code == string(repos.RepoNotFound):
		return l.MayBeDownloading() && gitobj.IsOid(l.revision)
	}
	// Where downloads are not labelled, the lookups after which one uses its old copy have no parameters and no body.
	return e.Code == "" && (l.Downloading || l.mayBeginDownload() && r.URL.RawQuery == "" && r.Method != http.MethodPost)
}

// mayBeginDownload is false for the lookups by which programs ask whether a repository exists.
func (l stockLookup) mayBeginDownload() bool {
	return l.Downloading || !l.LabelsDownloads && l.revision != ""
}

// The stock client before its release 1.0 follows a HEAD's redirects until Python's stack is full, which would take
// most of an hour. So a cookie counts its redirects, and the last one has no Location, which makes it raise an
// exception. deploy/haproxy.cfg does the same.
const (
	turnsCookie = "granary_turns"
	maxTurns    = int(controlWait / turnTime)
)

// askAgain points the client back at the same URL.
func (l stockLookup) askAgain(w http.ResponseWriter, r *http.Request) {
	if r.Method == http.MethodHead && !l.AtLeast(1, 0) {
		counter, _ := r.Cookie(turnsCookie)
		turns, _ := strconv.Atoi(cmp.Or(counter, &http.Cookie{}).Value)
		turns = (turns + 1) % maxTurns
		if m := MirroredOf(r); m != nil && errors.Is(m.Err, ErrStillMirroring) { // The hub is at work, however long that takes.
			turns = 1
		}
		http.SetCookie(w, &http.Cookie{Name: turnsCookie, Value: strconv.Itoa(turns), Path: "/", MaxAge: 15})
		if turns == 0 {
			return
		}
	}
	w.Header().Set("Location", r.URL.RequestURI())
}
