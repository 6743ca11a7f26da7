// Package spare lets an idle follower do the part of its next step that needs no patch.
//
// On a file system in memory, half of a step's time goes on getting pages and copying the old bytes into them. So between steps
// a follower makes a *spare* for each weight file: a copy that has no name, and is mapped into the process. The next version's
// draft is that copy, and the pull only changes the weights that have moved, and hashes the result.
//
// A spare is never a file that was published, so no loader can have it open. It goes with the process, however that ends. A disk
// gets no copies, since it would have to write each version twice. journal/a-servers-step.md has the figures.
package spare

import (
	"context"
	"os"
	"path"
	"slices"
	"time"

	"granary/internal/parallel"
)

const (
	// MinSize is the size of the smallest file that gets a spare.
	MinSize = 1 << 20
	// mostFiles bounds the descriptors that spares take.
	mostFiles = 512
	// Life is how long a file may stay unchanged before its spare is given up, as the training has probably ended.
	Life = time.Hour
	// Beside the spares, a pull needs room for its patches and small files. That is their size divided by marginShare.
	marginShare = 16
	// Between two looks at the room, sliceLen bytes are copied of each of filesAtOnce files.
	sliceLen, filesAtOnce = 32 << 20, 4
)

// Stock is a follower's spares. The zero value is empty. It is for one goroutine at a time.
type Stock struct {
	// RoomIn returns how many more bytes spares may take in a folder. Only Tend needs it.
	RoomIn func(dir string) int64
	// RoomOnDisk, if set, does the same for blanks. It is zero for a folder in memory.
	RoomOnDisk func(dir string) int64

	dir    string
	places []*place
	given  []*File
}

// place is a live file that should have a spare.
type place struct {
	Original
	until time.Time
	spare *File // nil until it is begun
}

func (p *place) drop() {
	p.spare.close()
	p.spare = nil
}

func (p *place) hasSpare() bool { return p.spare != nil && p.spare.opened() != nil }

func (p *place) isWanted() bool { return time.Now().Before(p.until) }

func (p *place) lacking() int64 {
	if p.spare == nil {
		return p.Size
	}
	if p.spare.blankIn != "" {
		return p.Size - p.spare.claimed()
	}
	return p.Size - p.spare.copied
}

// sizes returns the bytes of the live files, and how many of those their spares do not take yet.
func (s *Stock) sizes() (total, lacking int64) {
	for _, p := range s.places {
		total, lacking = total+p.Size, lacking+p.lacking()
	}
	return total, lacking
}

func (s *Stock) roomOnDisk() int64 {
	if s.RoomOnDisk == nil {
		return 0
	}
	return s.RoomOnDisk(s.dir)
}

// Follow says which weight files are live now, and in which folder drafts are made. Those that have not changed keep their spares.
func (s *Stock) Follow(dir string, live []Original) {
	before := map[Original]*place{}
	for _, p := range s.places {
		before[p.Original] = p
	}
	s.dir, s.places = dir, nil
	for _, o := range live[:min(len(live), mostFiles)] {
		p := before[o]
		if p == nil {
			p = &place{Original: o, until: time.Now().Add(Life)}
		}
		s.places = append(s.places, p)
		delete(before, o)
	}
	for _, p := range before {
		p.drop()
	}
}

// Tend makes the spares that are lacking, if the margin will still be free afterwards. The next pull would need their room anyway.
// It gives up all of them if less than half of the margin is free. It should be called every few seconds, and never during a pull.
func (s *Stock) Tend(ctx context.Context) {
	s.closeGiven()
	if room := s.roomOnDisk(); room > 0 {
		s.tendBlanks(room)
		return
	}
	for ctx.Err() == nil {
		var total, lacking int64
		var unfinished []*place
		for _, p := range s.places {
			if !p.isWanted() {
				p.drop()
				continue
			}
			total, lacking = total+p.Size, lacking+p.lacking()
			if p.lacking() > 0 && len(unfinished) < filesAtOnce {
				unfinished = append(unfinished, p)
			}
		}
		if total == 0 {
			return
		}
		if room := s.RoomIn(s.dir); room < total/marginShare/2 {
			s.GiveUp()
			return
		} else if lacking == 0 || room-lacking < total/marginShare {
			return
		}
		_ = parallel.For(ctx, len(unfinished), filesAtOnce, func(_ context.Context, i int) error {
			unfinished[i].grow(s.dir)
			return nil
		})
	}
}

// grow copies the next slice. After any failure, this version of the file does without a spare.
func (p *place) grow(dir string) {
	var err error
	if p.spare == nil {
		p.spare, err = create(dir, p.Original)
	}
	if err != nil || p.spare.copyMore(sliceLen) != nil {
		p.drop()
		p.until = time.Time{}
	}
}

// Inventory is what a Stock has at one time.
type Inventory struct {
	Live   []Original
	Spares []*File // for each of those, or nil if it has none that is whole or blank
	Dir    string
	Room   int64 // how many more bytes may be written there, beside those of the next version
}

// Inventory may be called after Tend.
func (s *Stock) Inventory() Inventory {
	total, lacking := s.sizes()
	all := Inventory{Dir: s.dir, Room: max(s.RoomIn(s.dir), s.roomOnDisk()) - lacking - total/marginShare/2}
	for _, p := range s.places {
		usable := p.spare
		if usable != nil && usable.blankIn == "" && p.lacking() > 0 {
			usable = nil
		}
		all.Live, all.Spares = append(all.Live, p.Original), append(all.Spares, usable)
	}
	return all
}

// Draft is a weight file that a pull is about to put together.
type Draft struct {
	Name string // its path in the repository
	Size int64
	Root *os.Root
	Path string // under Root
}

// Give makes spares into these drafts, and returns each draft's spare, or nil. A draft gets the spare of a file with its size and
// its name, in any folder. If one gets none, the other spares are given up, so that the pull has their room.
func (s *Stock) Give(drafts []Draft) []*File {
	s.closeGiven()
	spares := make([]*File, len(drafts))
	for _, nameOf := range []func(string) string{path.Clean, path.Base} {
		for i, d := range drafts {
			fits := func(p *place) bool { return p.hasSpare() && p.Size == d.Size && nameOf(p.Name) == nameOf(d.Name) }
			if at := slices.IndexFunc(s.places, fits); spares[i] == nil && at >= 0 && s.places[at].spare.becomeDraft(d.Root, d.Path) == nil {
				spares[i], s.places[at].spare = s.places[at].spare, nil
				s.given = append(s.given, spares[i])
			}
		}
	}
	if slices.Contains(spares, nil) {
		s.dropAll()
	}
	return spares
}

// GiveUp frees all the room that spares hold, and reports whether there were any. No pull may be using them.
func (s *Stock) GiveUp() (hadAny bool) {
	hadAny = len(s.given) > 0 || slices.ContainsFunc(s.places, (*place).hasSpare)
	s.closeGiven()
	s.dropAll()
	return hadAny
}

func (s *Stock) dropAll() {
	for _, p := range s.places {
		p.drop()
	}
}

// closeGiven lets go of the last pull's drafts. With small pages that takes a twentieth of a step's time, so the pull does not wait for it.
func (s *Stock) closeGiven() {
	for _, f := range s.given {
		f.close()
	}
	s.given = nil
}
