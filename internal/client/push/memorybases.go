package push

// This file compares a file in memory with the version before it. As with a folder, a base that is wrong only costs bytes.

import (
	"fmt"
	"io"
	"sync"

	"granary/internal/client/xetupload"
	"granary/internal/format/patch"
	"granary/internal/format/pushed"
)

// earlierVersion is some files that the hub has. Plans name them by their paths. Its methods are called concurrently.
type earlierVersion interface {
	// plans returns what is worth a sample, and can be read.
	plans(f patch.File) []patch.Plan
	// file returns bytes that are right wherever such a plan points.
	file(path string) *InMemory
	release()
}

// heldVersion is one that is still in memory.
type heldVersion struct {
	matcher *patch.Matcher
	files   map[string]*InMemory
}

func newHeldVersion(files []*InMemory) heldVersion {
	v := heldVersion{files: map[string]*InMemory{}}
	var described []patch.File
	for _, f := range files {
		if f.sha256 != "" {
			v.files[f.Path], described = f, append(described, f.description())
		}
	}
	v.matcher = patch.NewMatcher(described)
	return v
}

func (v heldVersion) plans(f patch.File) []patch.Plan { return v.matcher.Plans(f) }
func (v heldVersion) file(path string) *InMemory      { return v.files[path] }
func (heldVersion) release()                          {}

func (m *InMemory) readAt(into []byte, offset int64) error {
	if offset < 0 || offset+int64(len(into)) > int64(len(m.Bytes)) {
		return io.ErrUnexpectedEOF
	}
	copy(into, m.Bytes[offset:])
	return nil
}

// baseIn returns nil unless a sample shows that patches are worth having for the file.
func (m *InMemory) baseIn(earlier earlierVersion, refused func(why error)) *xetupload.Base {
	if !mayBePatched(m.Path, int64(len(m.Bytes))) {
		return nil
	}
	read := pushed.BaseReader(func(base string, into []byte, offset int64) error { return earlier.file(base).readAt(into, offset) })
	plan, _ := patch.Choose(earlier.plans(m.description()), func(sample patch.Request, base, data []byte) error {
		for _, s := range sample {
			data = data[copy(data[:s.Len], m.Bytes[s.Offset:]):]
		}
		return read.Fill(base, sample)
	})
	if plan == nil {
		return nil
	}
	return &xetupload.Base{Plan: plan, Read: read, ReadAgain: m.readAt, Refused: refused,
		SHA256: func(base string) (string, error) { return earlier.file(base).sha256, nil }}
}

func (p *Pusher) sayRefusedOnce() func(why error) {
	var said sync.Once
	return func(why error) {
		said.Do(func() {
			p.Say(fmt.Sprintf("Some bytes are sent in full, since the hub could not use their patches (%v).", why))
		})
	}
}
