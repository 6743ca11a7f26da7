package push

// This file compares a file in memory with the version before it. As with a folder, a base that is wrong only costs bytes.

import (
	"cmp"
	"fmt"
	"io"
	"sync"

	"granary/internal/client/xetupload"
	"granary/internal/format/likeness"
	"granary/internal/format/patch"
	"granary/internal/format/pushed"
	"granary/internal/format/safetensors"
)

// earlierVersion is some files that the hub has. Its methods are called concurrently.
type earlierVersion interface {
	// holder returns the file that should have a tensor, or nil. Only its header need be there.
	holder(tensor string) *InMemory
	// fetch reports whether the bytes to which a plan points are now there too. The plan names files by their paths.
	fetch(patch.Plan) bool
	release()
}

// heldVersion is one that is still in memory. It has each tensor's file.
type heldVersion map[string]*InMemory

func newHeldVersion(files []*InMemory) heldVersion {
	v := heldVersion{}
	for _, f := range files {
		tensors, _ := f.tensors()
		for _, t := range tensors {
			v[t.Name] = cmp.Or(v[t.Name], f)
		}
	}
	return v
}

func (v heldVersion) holder(tensor string) *InMemory { return v[tensor] }
func (heldVersion) fetch(patch.Plan) bool            { return true }
func (heldVersion) release()                         {}

// planAgainst compares each tensor with the earlier one of the same name, dtype and shape. It also returns the files that those are in.
func (m *InMemory) planAgainst(earlier earlierVersion) (plan patch.Plan, bases map[string]*InMemory) {
	tensors, _ := m.tensors()
	bases = map[string]*InMemory{}
	plan = likeness.PairTensors(tensors, func(t safetensors.Tensor) (none patch.Segment) {
		holder := earlier.holder(t.Name)
		if holder == nil {
			return none
		}
		_, held := holder.tensors()
		old := held[t.Name]
		if old.Identity != t.Identity {
			return none
		}
		bases[holder.Path] = holder
		return patch.Segment{Base: holder.Path, BaseOffset: old.From, Len: int(old.To - old.From)}
	})
	if len(plan) == 0 {
		return nil, nil
	} else if first := &plan[0]; first.Offset == tensors[0].From && first.BaseOffset == first.Offset {
		*first = patch.Segment{Len: int(first.End()), Base: first.Base} // The headers are equally long, and probably the same.
	}
	return withKinds(patch.Plan(plan.Within(0, int64(len(m.Bytes)))), tensors), bases
}

func (m *InMemory) view(from, to int64) ([]byte, error) {
	if from < 0 || to > int64(len(m.Bytes)) {
		return nil, io.ErrUnexpectedEOF
	}
	return m.Bytes[from:to], nil
}

func (m *InMemory) readAt(into []byte, offset int64) error {
	view, err := m.view(offset, offset+int64(len(into)))
	copy(into, view)
	return err
}

// heldInPlace is an xetupload.InPlace.
type heldInPlace struct {
	file  *InMemory
	bases map[string]*InMemory
}

func (h heldInPlace) View(from, to int64) ([]byte, error) { return h.file.view(from, to) }
func (heldInPlace) Close() error                          { return nil }

func (h heldInPlace) ViewBase(base string, from, to int64) ([]byte, error) {
	return h.bases[base].view(from, to)
}

// baseIn returns nil unless a sample shows that patches are worth having for the file.
func (m *InMemory) baseIn(earlier earlierVersion, refused func(why error)) *xetupload.Base {
	if len(m.Bytes) < leastPatched {
		return nil
	}
	plan, bases := m.planAgainst(earlier)
	if len(bases) == 0 || !earlier.fetch(plan) {
		return nil
	}
	read := pushed.BaseReader(func(base string, into []byte, offset int64) error { return bases[base].readAt(into, offset) })
	isWorth, _ := plan.PartlyWorth(func(sample patch.Request, base, data []byte) error {
		for _, s := range sample {
			data = data[copy(data[:s.Len], m.Bytes[s.Offset:]):]
		}
		return read.Fill(base, sample)
	})
	if !isWorth {
		return nil
	}
	return &xetupload.Base{Plan: plan, Read: read, InPlace: heldInPlace{m, bases}, ReadAgain: m.readAt, Refused: refused,
		SHA256: func(base string) (string, error) { return bases[base].sha256, nil }}
}

func (p *Pusher) sayRefusedOnce() func(why error) {
	var said sync.Once
	return func(why error) {
		said.Do(func() {
			p.Say(fmt.Sprintf("Some bytes are sent in full, since the hub could not use their patches (%v).", why))
		})
	}
}
