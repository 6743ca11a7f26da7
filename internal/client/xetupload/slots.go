package xetupload

// This file makes each bundle of a pushed file lean on one bundle of the previous version, and on no neighbour. The stager that
// keeps that one's base then needs nothing from any other.
//
// A file is divided into slots of a fixed length, and a bundle ends with the chunk that reaches the end of a slot. Training moves
// half of the chunks' boundaries in each step, so a bundle may still stick out of its predecessor by a part of a chunk. Those
// bytes are coded against nothing. journal/self-contained-bundles.md has what that costs.

import (
	"granary/internal/format/patch"
	"granary/internal/format/xet"
)

const (
	// slotLen leaves room in a bundle for the chunk that sticks out of its slot.
	slotLen = xet.MaxBundleDecoded - xet.MaxChunkLen
	// leastInSlot is how many new bytes a slot must have to end a bundle. Slots with fewer share theirs.
	leastInSlot = slotLen / 4
	// cutLead is how far ahead of a slot's end the base is cut. Cuts that start anywhere soon fall on the file's own.
	cutLead = 6 * xet.MaxChunkLen
)

// stretch is the bytes [from, to) of a file.
type stretch struct{ from, to int64 }

// endsBundle is called after each chunk, which began at the offset, and reports whether the open bundle is to end with it.
func (f *file) endsBundle(from int64) bool {
	if from/slotLen == f.offset/slotLen {
		return false
	}
	inSlot := f.newInSlot
	f.newInSlot = 0
	return inSlot >= leastInSlot && int64(f.open.decoded)+f.size-f.offset > xet.MaxBundleDecoded
}

// overhang returns the bytes between the end of a bundle and the end of its predecessor, as offsets in the new file. It is
// empty unless the base ends a slot nearby.
func (b *Base) overhang(end int64) (none stretch) {
	last := b.Plan.Within(end-1, end)[0]
	inBase := last.BaseOffset + 1
	slotEnd := (inBase + slotLen/2) / slotLen * slotLen
	if last.Base == "" || slotEnd == 0 || max(inBase-slotEnd, slotEnd-inBase) > xet.MaxChunkLen {
		return none
	}
	w := workspaces.Get()
	defer workspaces.Put(w)
	data, cut := w.base[:cutLead+xet.MaxChunkLen], 0
	if b.Read(last.Base, data, slotEnd-cutLead) != nil {
		return none
	}
	for cut < cutLead {
		cut += xet.Cut(data[cut:])
	}
	baseEnd := slotEnd - cutLead + int64(cut) + end - inBase
	return stretch{min(end, baseEnd), max(end, baseEnd)}
}

// leaveBare returns the request with no base for the bytes of the stretch.
func (s stretch) leaveBare(r patch.Request) patch.Request {
	before, rest := r.Split(int(max(s.from-r[0].Offset, 0)))
	bare, after := rest.Split(int(max(s.to-max(s.from, r[0].Offset), 0)))
	if len(bare) == 0 {
		return r
	}
	plan := patch.Plan(before)
	for _, segment := range bare {
		segment.Base, segment.BaseOffset = "", 0
		plan = plan.Append(segment)
	}
	return append(patch.Request(plan), after...)
}
