package progress

// This file has what the hub tells a follower, and what `granary release` asks of it.

import (
	"crypto/sha256"
	"fmt"
	"time"
)

// Hold is the longest that the hub holds a follower's request while its Head stays the same.
const Hold = 10 * time.Second

// PulseEvery is how often the hub shows that it still holds a request, if that has the PulseParameter. Before a Head a pulse is an
// empty line. So the follower soon notices a gateway that has frozen.
const PulseEvery, PulseParameter = 400 * time.Millisecond, "pulse"

// Head is what a revision names.
type Head struct {
	Commit string `json:"commit"`
	// Unfinished is set if the commit has only part of an upload. It is the path of a file that this upload wrote.
	Unfinished string `json:"unfinished,omitempty"`
	// Course changes whenever the commits that the revision named before are withdrawn. A branch keeps its course through
	// commits and squashes, and a tag through releases of newer commits.
	Course   string `json:"course"`
	Tag      bool   `json:"tag,omitempty"`      // the revision is a tag
	Prepared string `json:"prepared,omitempty"` // the commit that its followers are to hold ready
	Serial   uint64 `json:"serial,omitempty"`   // identifies its last release or preparation
	Step     string `json:"step,omitempty"`     // the number of Commit's training step, if its title gives one
}

// Withdraws reports whether a server must no longer switch to the commit of an earlier head.
func (h Head) Withdraws(earlier Head) bool {
	return h.Commit != earlier.Commit && h.Course != earlier.Course
}

// Digest is a short name for the whole head, by which a follower says what it knows already.
func (h Head) Digest() string {
	sum := sha256.Sum256(fmt.Appendln(nil, h.Commit, h.Course, h.Tag, h.Prepared, h.Serial, h.Unfinished))
	return fmt.Sprintf("%x", sum[:12])
}

// Release asks the hub to move a tag to Revision, or with Back to its release before, or with Prepare to leave it and have its
// followers fetch Revision.
type Release struct {
	Tag      string `json:"tag"`
	Revision string `json:"revision,omitempty"`
	Back     bool   `json:"back,omitempty"`
	Prepare  bool   `json:"prepare,omitempty"`
	Force    bool   `json:"force,omitempty"` // release it although servers would be left with old weights or with none, or although its upload has not ended
	// These must still be the tag's. SeenCommit is empty if it is not to exist yet.
	SeenCommit string `json:"seen_commit"`
	SeenSerial uint64 `json:"seen_serial"`
	Request    uint64 `json:"request"` // a random number, which is the same when the request is sent again
}

// Released answers a Release. Was is the commit that the tag named before, if it existed.
type Released struct {
	Commit string `json:"commit"`
	Was    string `json:"was,omitempty"`
}
