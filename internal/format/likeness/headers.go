package likeness

// This file spares the hub a walk where safetensors headers say where the tensors have gone. A walk reads about ten pages, one after
// the other, for each tensor that has moved, so it would run out of reads or time after about a hundred.

import (
	"cmp"

	"granary/internal/format/patch"
	"granary/internal/format/safetensors"
)

const (
	// mostHeaderBytes bounds the header of a new file, and those of all the bases together.
	mostHeaderBytes = 16 << 20
	// memoryPerHeaderByte is what parsing takes. The tensors that are kept take no more.
	memoryPerHeaderByte = 8
)

// byHeaders pairs each tensor with the first that has its name, dtype and shape. It returns nil unless that leaves little of the
// file without a base, and a sample bears it out.
func (w *walk) byHeaders() (plan patch.Plan) {
	room := int64(mostHeaderBytes)
	tensors, release := w.tensorsOf(&w.reader, w.file, &room)
	defer release()
	if len(tensors) == 0 || len(tensors) > mostSegments {
		return nil
	}
	w.listing.Do(w.listTensors)
	plan = PairTensors(tensors, func(t safetensors.Tensor) patch.Segment { return w.tensors[t.Identity] })
	if weights := w.file.Size - tensors[0].From; int64(patch.Request(plan).Len()) < weights-weights/64 {
		return nil
	}
	plan = w.spread(plan)
	var places []int64
	var theirs patch.Request
	for _, at := range w.places() {
		if r := plan.Within(at, at+probeLen); len(r) == 1 && r[0].Base != "" {
			places, theirs = append(places, at), append(theirs, r[0])
		}
	}
	base := make([]byte, theirs.Len())
	w.read(theirs, base)
	if _, unlike := compareProbes(places, w.probes(places, pairing{base: w.file.ID}), base); len(places)-len(unlike) < leastProbes*7/8 {
		return nil
	}
	return plan
}

// PairTensors compares each tensor with the earlier one of its name, dtype and shape. namesake gives that one's Base, BaseOffset
// and Len, or the zero segment. The plan leaves out the tensors that have none.
func PairTensors(tensors []safetensors.Tensor, namesake func(safetensors.Tensor) patch.Segment) (plan patch.Plan) {
	for _, t := range tensors {
		if old := namesake(t); old.Base != "" && int64(old.Len) == t.To-t.From {
			plan = plan.Append(pairing{old.Base, old.BaseOffset - t.From}.segment(t.From, t.To))
		}
	}
	return plan
}

// listTensors is done once, for all files. Its memory stays reserved, like that of the index.
func (w *walk) listTensors() {
	w.tensors = map[safetensors.Identity]patch.Segment{}
	r, room := &reader{Matcher: w.Matcher, ctx: w.ctx}, int64(mostHeaderBytes)
	for _, b := range w.Bases {
		tensors, _ := w.tensorsOf(r, b, &room)
		for _, t := range tensors {
			w.tensors[t.Identity] = cmp.Or(w.tensors[t.Identity], patch.Segment{Base: b.ID, BaseOffset: t.From, Len: int(t.To - t.From)})
		}
	}
}

// tensorsOf lists none unless the file is safetensors, and there is room and memory for its header.
func (w *walk) tensorsOf(r *reader, f File, room *int64) (_ []safetensors.Tensor, release func()) {
	var start [safetensors.LengthSize]byte
	r.readAt(f.ID, f.Size, start[:min(int64(len(start)), f.Size)], 0)
	if n := safetensors.HeaderLength(start[:]); n > 0 && n <= min(*room, f.Size-safetensors.LengthSize) {
		if release, err := w.Hub.Reserve(w.ctx, memoryPerHeaderByte*n); err == nil {
			*room -= n
			tensors, _ := safetensors.ReadTensors(pagedFile{r, f}, f.Size)
			return tensors, release
		}
	}
	return nil, func() {}
}

// pagedFile is an io.ReaderAt for bytes that lie within the file.
type pagedFile struct {
	*reader
	File
}

func (f pagedFile) ReadAt(into []byte, at int64) (int, error) {
	f.readAt(f.ID, f.File.Size, into, at)
	return len(into), nil
}
