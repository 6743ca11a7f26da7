package sha256lanes

import (
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
)

// sectionsOf hashes data in blocks of any length, and cuts each block into two sections.
func sectionsOf(data []byte, rng *rand.Rand) (sections []Section) {
	h := New()
	for at := int64(0); at < int64(len(data)); {
		n := min(1+rng.Int64N(1<<rng.IntN(22)), int64(len(data))-at)
		if toWaypoint := Stride - at%Stride; rng.IntN(3) == 0 && toWaypoint+2 < n { // Ends near a waypoint are the hard ones.
			n = max(toWaypoint+rng.Int64N(3)-1, 1)
		}
		w, middle := h.AddWithWaypoints(data[at:at+n]), at+rng.Int64N(n)
		for _, s := range [][2]int64{{at, middle}, {middle, at + n}} {
			sections = append(sections, Section{Offset: s[0], Len: int(s[1] - s[0]), Waypoints: w.Within(s[0], s[1])})
		}
		at += n
	}
	return sections
}

// written returns a Shortcut that has been given its sections of data side by side, in any order.
func written(data []byte, sections []Section, rng *rand.Rand) (s *Shortcut, kept int) {
	s, kept = NewShortcut(sections)
	s.Keep(make([]byte, kept))
	var writers sync.WaitGroup
	for _, i := range rng.Perm(len(sections)) {
		if section := sections[i]; section.Len > 0 {
			writers.Go(func() { s.Write(int(section.Offset-sections[0].Offset), data[section.Offset:][:section.Len]) })
		}
	}
	writers.Wait()
	return s, kept
}

func TestShortcutsGiveTheSumOfTheirBytes(t *testing.T) {
	var streams sync.WaitGroup
	for seed := range byte(24) {
		streams.Go(func() {
			rng := rand.New(rand.NewPCG(uint64(seed), 0))
			data := noise(seed, 1+rng.IntN(3<<20))
			h := New()
			for sections := range slices.Chunk(sectionsOf(data, rng), 1+rng.IntN(20)) {
				s, kept := written(data, sections, rng)
				if kept >= 2*Stride || !s.Covers(0, s.Len()) || !s.AddTo(h, 0, s.Len(), func(int) {}) {
					t.Errorf("stream %d cannot take its shortcut, or that keeps too much with %d bytes", seed, kept)
				}
			}
			if h.Sum() != sha256.Sum256(data) {
				t.Errorf("stream %d has the wrong sum", seed)
			}
		})
	}
	streams.Wait()
}

func TestWaypointsCannotGiveOtherBytesASum(t *testing.T) {
	data, rng := noise(1, 20*Stride+100), rand.New(rand.NewPCG(1, 1))
	honest := New().AddWithWaypoints(data).Within(0, int64(len(data)))
	for name, spoil := range map[string]func(data []byte, waypoints []Waypoint){
		"the first waypoint": func(_ []byte, w []Waypoint) { w[0][0]++ },
		"a later waypoint":   func(_ []byte, w []Waypoint) { w[19][31]++ },
		"the last waypoint":  func(_ []byte, w []Waypoint) { w[20][0]++ },
		"the first stride":   func(data []byte, _ []Waypoint) { data[0]++ },
		"the last stride":    func(data []byte, _ []Waypoint) { data[20*Stride-1]++ },
		"the end":            func(data []byte, _ []Waypoint) { data[20*Stride]++ },
	} {
		data, waypoints := slices.Clone(data), slices.Clone(honest)
		spoil(data, waypoints)
		s, _ := written(data, []Section{{Len: len(data), Waypoints: waypoints}}, rng)
		if h := New(); s.AddTo(h, 0, len(data), func(int) {}) && h.Sum() != sha256.Sum256(data) {
			t.Errorf("a change in %s gives a sum that the bytes do not have", name)
		}
	}
	s, _ := written(data, []Section{{Len: len(data), Waypoints: honest}}, rng)
	h := New()
	h.Add([]byte{1})
	if s.AddTo(h, 0, Stride, func(int) {}) || s.Covers(1, Stride) || s.Covers(0, Stride+1) {
		t.Error("a stride can be taken from inside a block of SHA-256, or in part")
	}
}
