package hub

// This file keeps HfFileSystem from joining parts of two versions of a file.
//
// It lists a folder, and then sends ranged GETs to the branch. The next GET of an open file looks just
// like the first GET of one that was opened again, and the hub never learns that a file was closed.
//
// A process with cookies is judged by what it has read. Once it has read a part of a file, it gets no
// part of another version until it has been refused, and has then listed the file again.
//
// A forked child starts with no cookies, as does a process whose connection has failed, and each thread
// of 0.36. Its reads are judged by when the file was replaced: see checkSettled.
//
// An open file lists its folder again by itself if the cache was emptied, and then looks like one that
// was just opened. Only the size that it remembers can give it away: see checkKnowsSize.

import (
	"math"
	"slices"
	"strings"
	"time"

	"granary/internal/catalog"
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

	// justReplaced is for how long a part of a replaced file needs a cookie, whatever else its token has
	// listed. It guards workers that are reading while another process with their token starts.
	justReplaced = 15 * time.Minute

	// safetensorsProbe is the first request of get_safetensors_metadata, which asks for no listing
	// before it. A second request, which starts with safetensorsRest, fetches a long header.
	safetensorsProbe, safetensorsRest = "bytes=0-100000", "bytes=8-"

	reopen = "close the repository's files, call invalidate_cache() on the HfFileSystem and open it again"
)

// The notes in the cookie of a file that was read.
const (
	readWhole  = "whole"
	readHeader = "header"
	readPart   = "part" // so the file may still be open
)

// checkRead is checkSameVersion for a read that had no HEAD.
func (c *call) checkRead(at revisions.Commit, e trees.TreeEntry) error {
	this, others := c.versionCookies(readPrefix, e)
	part := c.Request.Header.Get("Range")
	resumes := strings.HasSuffix(part, "-") // only the resume of a whole read leaves the end open
	switch {
	case part == "":
	case part == safetensorsProbe:
		c.deleteCookies(slices.DeleteFunc(others, c.mayBeOpen)...)
	case resumes && c.lacksCookie(this):
		return c.refuseRead(at, "read it again")
	case len(others) > 0:
		if err := c.checkReopened(at, e, resumes || slices.ContainsFunc(others, c.mayBeOpen)); err != nil {
			return err
		}
		if err := c.checkKnowsSize(at, e, part); err != nil {
			return err
		}
		c.deleteCookies(others...)
	case c.lacksCookie(this):
		if err := c.checkSettled(at, e); err != nil {
			return err
		}
		if err := c.checkKnowsSize(at, e, part); err != nil {
			return err
		}
	}
	c.remember(readPrefix, maxRead, this, noteOfRead(c.noteIn(this), part, e.Size))
	return nil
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

func (c *call) mayBeOpen(cookie string) bool { return c.noteIn(cookie) == readPart }

func (c *call) refusedCookie() string { return c.cookieName(refusedPrefix, c.rev()) }

// refuseRead refuses, and notes that the process now knows of the change.
func (c *call) refuseRead(at revisions.Commit, remedy string) error {
	c.remember(refusedPrefix, maxRefused, c.refusedCookie(), sightingNote(c.sighting(at)))
	return c.changed(remedy)
}

// checkReopened judges a read by a process that has read other versions of the file. It must have listed
// this version, and if one of the others may still be open, have done so after it was refused.
func (c *call) checkReopened(at revisions.Commit, e trees.TreeEntry, mayBeOpen bool) error {
	names, err := c.lastReassigned()
	if err != nil {
		return err
	}
	listing := c.latestListingOf(e.Name)
	if !listing.seen.Includes(e.Seq, names) || mayBeOpen && !listing.refused.Includes(e.Seq, names) {
		return c.refuseRead(at, reopen)
	}
	return nil
}

// checkSettled judges the first part that a process reads of a file. Unless the process has listed the file
// since it was replaced, that must be a while ago, and no listing that it may be using must be older.
func (c *call) checkSettled(at revisions.Commit, e trees.TreeEntry) error {
	names, err := c.lastReassigned()
	listed := c.latestListingOf(e.Name).seen
	if err != nil || listed.Includes(e.Seq, names) {
		return err
	}
	var none freshness.Sighting
	if listed == none {
		if listed, err = c.tokensListing(); err != nil {
			return err
		}
	}
	outdated := listed != none && !listed.Includes(e.Seq, names)
	var replaced time.Time
	if outdated || isRecent(at.Time) {
		replaced, err = api.Forever(c.Lookup, c.replacedAt(at, e))
		if err != nil {
			return err
		}
	}
	// After a squash, nothing shows that a file did not replace another.
	knownNew := replaced.IsZero() && e.Seq >= at.FirstSeq && listed.Command >= names.Command
	switch {
	case isRecent(replaced) || isRecent(names.Time):
		return c.refuseRead(at, "in the process and thread that reads it, "+reopen)
	case outdated && !knownNew:
		return c.refuseRead(at, reopen)
	}
	return nil
}

// checkKnowsSize refuses a process's first read of a version if it ends exactly where the replaced one did,
// since the reader probably still has that one open. A new reader can end there by chance. So the refusal
// holds only while the change is recent, and until the process has been refused and has listed the file again.
func (c *call) checkKnowsSize(at revisions.Commit, e trees.TreeEntry, part string) error {
	_, end, _ := api.ParseRange(strings.TrimPrefix(part, "bytes="), math.MaxInt64)
	if end == e.Size || !isRecent(at.Time) || c.Cluster.Version() < catalog.V3 {
		return nil
	}
	old, err := api.Forever(c.Lookup, freshness.GetReplaced(c.replacedAt(at, e)))
	if err != nil || old.Size != end || !isRecent(old.Time) {
		return err
	}
	return c.checkReopened(at, e, true)
}

func (c *call) replacedAt(at revisions.Commit, e trees.TreeEntry) freshness.ReplacedAt {
	return freshness.ReplacedAt{Repo: c.repo.ID, FirstSeq: at.FirstSeq, Path: e.Name, Seq: e.Seq, SHA256: e.SHA256}
}

func isRecent(t time.Time) bool { return clock.Now().Sub(t) < justReplaced }
