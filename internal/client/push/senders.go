package push

// This file lets a rank that was killed be run again alone, although its step may have been committed meanwhile. The hub
// tells a commit only to the pushes that were in it, so a push notes its senders' ids until it has told its user, and is about to exit.

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"

	"granary/internal/client/hubapi"
)

// noteSender adds an id to those of this push, and returns the earlier ones. A push is the same only if its files have not been
// written since. Errors are ignored: without the note, a rank that is run again waits for the others to be run again too.
func (p *Pusher) noteSender(files []*file, id []byte) (earlier [][]byte) {
	identity := []any{p.Hub.PagePath(), p.Branch, p.Part.Step, p.Part.Number, p.Part.Of, p.Delete}
	for _, f := range files {
		identity = append(identity, f.path, f.stamp(), f.sha256)
	}
	p.senders = filepath.Join(p.journalDir(), nameFor(identity...))
	ids, _ := os.ReadFile(p.senders)
	earlier = slices.Collect(slices.Chunk(ids, len(id)))
	earlier = earlier[max(len(earlier)-hubapi.MaxEarlier, 0):]
	if os.WriteFile(p.senders+".new", append(bytes.Join(earlier, nil), id...), 0o600) == nil {
		_ = os.Rename(p.senders+".new", p.senders)
	}
	return earlier
}

func (p *Pusher) forgetSenders() {
	if p.senders != "" {
		os.Remove(p.senders)
	}
}
