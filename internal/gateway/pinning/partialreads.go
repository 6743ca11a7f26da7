package pinning

// This file keeps a caller from joining parts of two versions of a file. The rules are the same for every caller, but
// only HfFileSystem's listings are recorded, so only it can show that it has moved on to a new version.
//
// HfFileSystem lists a folder, and then sends ranged GETs to the branch, with no HEAD. The next GET of a file that is
// open looks just like the first GET of a file that was opened again, and the hub never learns that a file was closed.
// So a read is judged in one of three ways:
//
//   - A process with cookies is judged by what it has read. Once it has read a part of a file, it gets no part of
//     another version until it has been refused, and has then listed the file again. See checkReopened.
//   - A forked child starts with no cookies. So does a process whose connection has failed, and each thread of release
//     0.36. Its reads are judged by when the file was replaced, as are those of a program that keeps no cookies. See
//     checkSettled and checkResumed.
//   - If HfFileSystem's cache was emptied, an open file lists its folder again by itself, and then looks like one that was
//     just opened. Only the old size, which it still remembers, gives it away. See checkKnowsSize.

import (
	"math"
	"slices"
	"strings"
	"time"

	"granary/internal/catalog/repos/freshness"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/clock"
	"granary/internal/gateway/api"
)

const (
	// readPrefix starts the cookies of files that were read with no HEAD.
	readPrefix, maxRead = "gr_read_", 64
	// refusedPrefix starts the cookies of revisions in which a read was refused.
	refusedPrefix, maxRefused = "gr_refused_", 8

	// justReplaced is how long after a file was replaced a process must have a cookie of its own listing to read a part
	// of it. A newer listing by the same token is not enough in that time, since it may come from another process that
	// started while this one was reading.
	justReplaced = 15 * time.Minute

	// safetensorsProbe is the first request of get_safetensors_metadata, which asks for no listing
	// before it. A second request, which starts with safetensorsRest, fetches a long header.
	safetensorsProbe, safetensorsRest = "bytes=0-100000", "bytes=8-"

	readAgain = "read it again from its start"
	reopen    = "close the repository's files, call invalidate_cache() on the HfFileSystem and open it again"
)

// The notes in the cookie of a file that was read.
const (
	readWhole  = "whole"
	readHeader = "header"
	readPart   = "part" // so the file may still be open
)

// checkRead is CheckGet for any GET that is not labelled as the stock client's download. It also records the read in
// the file's cookie.
func (p Process) checkRead(at revisions.Commit, e trees.TreeEntry) error {
	this, others := p.versionCookies(readPrefix, e)
	part := p.Request.Header.Get("Range")
	// A range with no end, such as bytes=100-, is sent only to resume a read of the whole file.
	resumes := strings.HasSuffix(part, "-")
	switch {
	case part == "" || part == "bytes=0-" || p.namesVersion():
	case part == safetensorsProbe:
		p.deleteCookies(slices.DeleteFunc(others, p.mayBeOpen)...)
	case resumes && !p.hasCookie(this):
		if err := p.checkResumed(at, e, others); err != nil {
			return err
		}
	case len(others) > 0:
		if err := p.checkReopened(at, e, resumes || slices.ContainsFunc(others, p.mayBeOpen)); err != nil {
			return err
		}
		if err := p.checkKnowsSize(at, e, part); err != nil {
			return err
		}
		p.deleteCookies(others...)
	case !p.hasCookie(this):
		if err := p.checkSettled(at, e); err != nil {
			return err
		}
		if err := p.checkKnowsSize(at, e, part); err != nil {
			return err
		}
	}
	p.remember(readPrefix, maxRead, this, noteOfRead(p.noteIn(this), part, e.Size))
	return nil
}

// namesVersion reports whether the request says which version it wants, so that HTTP's own rules protect it.
func (p Process) namesVersion() bool {
	match := p.Request.Header.Get("If-Match")
	return p.Request.Header.Get("If-Range") != "" || match != "" && match != "*"
}

// noteOfRead is the note in a file's cookie after one more read.
func noteOfRead(before, part string, size int64) string {
	from, to, _ := api.ParseRange(strings.TrimPrefix(part, "bytes="), size)
	switch {
	case before == readPart:
		return readPart
	case part == "" || from == 0 && to == size:
		return readWhole
	case part == safetensorsProbe || before == readHeader && strings.HasPrefix(part, safetensorsRest):
		return readHeader
	}
	return readPart
}

// mayBeOpen reports whether the version of a file that a cookie stands for may still be open in the process.
func (p Process) mayBeOpen(cookie string) bool { return p.noteIn(cookie) == readPart }

func (p Process) refusedCookie() string { return p.cookieName(refusedPrefix, p.rev()) }

// refuseRead refuses a read, and records in a cookie that the process has now been told of the change.
func (p Process) refuseRead(at revisions.Commit, remedy string) error {
	if !p.mayBeBrowsing() {
		remedy = readAgain
	}
	p.remember(refusedPrefix, maxRefused, p.refusedCookie(), sightingNote(p.sighting(at)))
	return p.changed(remedy)
}

// checkResumed judges a request for the rest of a file from a caller with no cookie of this version. The start that it
// has may be of any age, so the URL must never have meant another file.
func (p Process) checkResumed(at revisions.Commit, e trees.TreeEntry, others []string) error {
	names, err := p.lastReassigned()
	if err != nil {
		return err
	}
	old, err := p.replaced(at, e)
	if err == nil && (len(others) > 0 || !isFirstVersion(at, e, old) || names.Command > 0) {
		return p.refuseRead(at, readAgain)
	}
	return err
}

// isFirstVersion reports whether the catalog has found no file that e replaced, in a history that no squash has erased.
func isFirstVersion(at revisions.Commit, e trees.TreeEntry, old freshness.Replaced) bool {
	return old.Time.IsZero() && e.Seq >= at.FirstSeq
}

// checkReopened judges a read by a process that has read other versions of the file. The process must have listed this
// version. If one of the others may still be open, that listing must also have come after a refusal.
func (p Process) checkReopened(at revisions.Commit, e trees.TreeEntry, mayBeOpen bool) error {
	names, err := p.lastReassigned()
	if err != nil {
		return err
	}
	listing := p.latestListingOf(e.Name)
	if !listing.seen.Includes(e.Seq, names) || mayBeOpen && !listing.refused.Includes(e.Seq, names) {
		return p.refuseRead(at, reopen)
	}
	return nil
}

// checkSettled judges the first part that a process reads of a file. The read is allowed if the process has listed this
// version. Otherwise the file must not have been replaced recently, and the listing that the process may be using,
// which is its own or else its token's last, must not be from before the replacement.
func (p Process) checkSettled(at revisions.Commit, e trees.TreeEntry) error {
	names, err := p.lastReassigned()
	listed := p.latestListingOf(e.Name).seen
	if err != nil || listed.Includes(e.Seq, names) {
		return err
	}
	var none freshness.Sighting
	if listed == none && p.mayBeBrowsing() {
		if listed, err = p.tokensListing(); err != nil {
			return err
		}
	}
	outdated := listed != none && !listed.Includes(e.Seq, names)
	var old freshness.Replaced
	if outdated || isRecent(at.Time) {
		if old, err = p.replaced(at, e); err != nil {
			return err
		}
	}
	// A first version is new only if the repository's and the revision's names have not been reassigned since the listing.
	knownNew := isFirstVersion(at, e, old) && listed.Command >= names.Command
	switch {
	case isRecent(old.Time) || isRecent(names.Time):
		return p.refuseRead(at, "in the process and thread that reads it, "+reopen)
	case outdated && !knownNew:
		return p.refuseRead(at, reopen)
	}
	return nil
}

// checkKnowsSize refuses a process's first read of a version if its range ends exactly at the size of the replaced
// version, since the reader then probably still has that one open. A new reader can end there by chance. So the refusal
// applies only while the change is recent, and only until the process has been refused and has listed the file again.
func (p Process) checkKnowsSize(at revisions.Commit, e trees.TreeEntry, part string) error {
	_, end, _ := api.ParseRange(strings.TrimPrefix(part, "bytes="), math.MaxInt64)
	if end == e.Size || !isRecent(at.Time) {
		return nil
	}
	old, err := p.replaced(at, e)
	if err != nil || old.Size != end || !isRecent(old.Time) {
		return err
	}
	return p.checkReopened(at, e, true)
}

// replaced describes the file whose place e took. Its time is zero if there was none.
func (p Process) replaced(at revisions.Commit, e trees.TreeEntry) (freshness.Replaced, error) {
	return api.Forever(p.Lookup, freshness.GetReplaced{Repo: p.Repo.ID, FirstSeq: at.FirstSeq, Path: e.Name, Seq: e.Seq, SHA256: e.SHA256})
}

func isRecent(t time.Time) bool { return clock.Now().Sub(t) < justReplaced }
