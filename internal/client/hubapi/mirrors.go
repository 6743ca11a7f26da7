package hubapi

import (
	"net/http"
	"strings"
	"time"
)

const (
	// AwaitMirror is the query parameter by which a client asks to wait for a mirror's refresh, and not to be given the old commit meanwhile.
	AwaitMirror = "awaitMirror"
	// NoOwner stands in a URL for the owner of a mirrored name such as gpt2, since the routes need one. No account can have this name.
	NoOwner = "-"
	// OwnAgent is the User-Agent of Granary's own commands.
	OwnAgent = "granary-pull"
	// RefProbe is the query with which they ask about a ref that they can do without. A mirror that lacks the ref and cannot ask
	// its upstream answers 424, where it tells all others to try again.
	RefProbe = "expand=sha"
	// MirrorChecked is the header that says when a mirror's upstream last gave the commit.
	MirrorChecked = "X-Granary-Mirror-Checked"
	// MirrorWarning starts the X-Hf-Warning of an answer that may be out of date.
	MirrorWarning = "granary-mirror; "
)

// Behind describes an answer from a mirror that may be out of date. It is zero for any other answer.
type Behind struct {
	Warning string
	AsOf    time.Time
}

// BehindIn reads the header of an answer.
func BehindIn(h http.Header) (b Behind) {
	if warning, isBehind := strings.CutPrefix(h.Get("X-Hf-Warning"), MirrorWarning); isBehind {
		b.Warning = warning
		b.AsOf, _ = time.Parse(time.RFC3339, h.Get(MirrorChecked)) // a time that cannot be read is left out
	}
	return b
}
