package pinning

// This file keeps in cookies what a process saw when it first listed or read a revision. Nothing that it knows is older.

import (
	"fmt"
	"time"

	"granary/internal/catalog/repos/freshness"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/clock"
)

const firstPrefix, maxFirst = "gr_first_", 16

// firstNote is what such a cookie says.
type firstNote struct {
	// seen is ever if the process has been to so many revisions that an earlier cookie of this one may have been deleted.
	seen  freshness.Sighting
	began int64 // the Unix time at which the process first saw any revision
}

func (p Process) firstCookie() string { return p.cookieName(firstPrefix, p.rev()) }

// firstNote returns the note of the URL's revision, which is now at the commit at.
func (p Process) firstNote(at revisions.Commit) firstNote {
	all, first := p.cookiesStarting(firstPrefix), firstNote{began: clock.Now().Unix()}
	if len(all) < maxFirst {
		first.seen = p.sighting(at)
	}
	for _, cookie := range all {
		var n firstNote
		_, _ = fmt.Sscanf(noteOf(cookie), "%d.%d.%x", &n.seen.Command, &n.seen.Seq, &n.began) // what is malformed stays zero, the oldest
		if cookie.Name == p.firstCookie() {
			return n
		}
		first.began = min(first.began, n.began)
	}
	return first
}

// noteFirst records that the process has seen the revision, unless it has before.
func (p Process) noteFirst(at revisions.Commit) {
	n := p.firstNote(at)
	p.remember(firstPrefix, maxFirst, p.firstCookie(), fmt.Sprintf("%s.%x", sightingNote(n.seen), n.began))
}

// firstSeen returns a sighting that has every change to the file from before the process saw its revision, and no later one.
func (v *version) firstSeen() freshness.Sighting {
	n := v.firstNote(v.at)
	if n.seen != ever {
		return n.seen
	}
	began := time.Unix(n.began, 0)
	if names := v.names(); names.Time.Before(began) {
		n.seen.Command = names.Command
	}
	for _, old := range v.replaced().Earlier {
		if old.Time.Before(began) {
			n.seen.Seq = max(n.seen.Seq, old.Until)
		}
	}
	return n.seen
}
