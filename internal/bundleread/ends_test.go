package bundleread

import (
	"bytes"
	"context"
	"errors"
	"testing"
)

func TestReadsThatOverlapFetchTheirEndsOnceUnlessThoseAreSpoilt(t *testing.T) {
	all := randomRun(100, 64<<10)
	for name, want := range map[string]int{"sound": 20, "failed": 50, "flipped": 50} {
		r := new(Reader)
		r.LimitMemory(0)
		read := func(from, to int, failure error) (fetched int) {
			wanted := run{all.chosen, from, to, make([]byte, all.part(from, to).len())}
			err := r.readSharingEnds(t.Context(), wanted, 1, func(_ context.Context, part run) error {
				fetched += part.to - part.from
				copy(part.frames, all.part(part.from, part.to).frames)
				return failure
			})
			if !errors.Is(err, failure) || err == nil && !bytes.Equal(wanted.frames, all.part(from, to).frames) {
				t.Errorf("%s: chunks %d to %d are wrong (%v)", name, from, to, err)
			}
			return fetched
		}
		failure := map[string]error{"failed": ErrUnreadable}[name]
		read(0, 40, failure)
		read(60, 100, failure)
		for _, e := range r.ends.Keys() {
			if name == "flipped" {
				e.frames[len(e.frames)/2] ^= 1
			}
		}
		if got := read(25, 75, nil); got != want {
			t.Errorf("between two %s reads, %d chunks were fetched", name, got)
		}
	}
}

func TestReadsOfAChainShareAnEndForEachLevel(t *testing.T) {
	all, r, fetched := randomRun(300, 64<<10), new(Reader), 0
	r.LimitMemory(64 << 20)
	for _, chunks := range [][2]int{{0, 100}, {200, 300}, {50, 250}} {
		wanted := run{chosen: all.chosen, from: chunks[0], to: chunks[1]}
		wanted.frames = make([]byte, wanted.len())
		err := r.readSharingEnds(t.Context(), wanted, 3, func(_ context.Context, part run) error {
			fetched += part.to - part.from
			copy(part.frames, all.part(part.from, part.to).frames)
			return nil
		})
		if err != nil || !bytes.Equal(wanted.frames, all.part(wanted.from, wanted.to).frames) {
			t.Errorf("chunks %d are wrong (%v)", chunks, err)
		}
	}
	if fetched != 300 {
		t.Errorf("%d chunks were fetched", fetched)
	}
}
