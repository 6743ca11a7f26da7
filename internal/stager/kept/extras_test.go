package kept

import (
	"errors"
	"testing"
	"time"

	"granary/internal/must"
	"granary/internal/piece"
)

// hold fills a copy if the shelf has room for it.
func (r *rig) hold(gen uint64) error {
	err := r.shelf.Hold(refOf(gen))
	if err == nil {
		r.fill(gen, 0, 4)
	}
	return err
}

func TestExtraCopiesGiveWayFirstAndThoseThatNoStepUsesBeforeTheOthers(t *testing.T) {
	r := newRig(t)
	r.shelf.IsHolder = func(gen uint64) bool { return gen < 200 }
	r.place(1, 200, 100, 101, 102)
	r.expect(1, 100, 101, 102)
	must.Do(r.hold(100))
	r.place(2)
	r.expect(1, 2, 100, 102)
	r.restart()
	must.Do(r.hold(100))
	r.place(3)
	r.expect(1, 2, 3, 100)
	r.place(4)
	r.expect(1, 2, 3, 4)
}

func TestExtraCopiesThatDoNotAllFitEvictNeitherEachOtherNorAFirstVersion(t *testing.T) {
	r := newRig(t)
	r.place(1)
	must.Do(r.hold(2))
	for range 3 {
		must.Do(errors.Join(r.hold(100), r.hold(101)))
		if err := r.hold(102); !errors.Is(err, piece.ErrFull) {
			t.Fatal("a fifth copy got", err)
		}
		r.expect(1, 2, 100, 101)
	}
	if claim := r.shelf.Claim(); claim > 2*uploadLen {
		t.Errorf("the shelf claims %d bytes, for one base", claim)
	}
	if !r.shelf.HasMost(100) || r.shelf.HasMost(102) {
		t.Error("the shelf is wrong about what it has")
	}
}

func TestPacksThatARunHasLeftBehindMakeRoomForItsExtraCopies(t *testing.T) {
	r := newRig(t)
	r.place(1)
	for gen := uint64(110); gen < 113; gen++ {
		r.shelf.Retain(gen)
		r.place(gen)
	}
	for _, gen := range []uint64{1, 110} {
		r.shelf.policy.copies[gen].used = time.Now().Add(-time.Hour)
	}
	must.Do(r.hold(100))
	if err := r.hold(101); !errors.Is(err, piece.ErrFull) {
		t.Error("an extra copy took the room of a pack in use, with", err)
	}
	r.expect(1, 100, 111, 112)
}

func TestANeighboursEdgeIsNotMostOfIt(t *testing.T) {
	r := newRig(t)
	r.fill(1, 0, 1)
	r.fill(2, 1, 4)
	if r.shelf.HasMost(1) || !r.shelf.HasMost(2) {
		t.Error("the shelf is wrong about what it has")
	}
}

func TestLivePacksOutlastBasesAndOldOnesGoFirst(t *testing.T) {
	const base, oldPack, livePack, state, beat = 1, 2, 3, 4, 5 * time.Minute
	p, now := newPolicy(), time.Now()
	p.want(p.add(base, now), now, true)
	p.renew(p.add(oldPack, now), now)
	p.renew(p.add(livePack, now), now.Add(beat))
	p.want(p.copies[base], now.Add(beat), true)
	now = now.Add(2 * beat)
	p.add(state, now)
	for range 50 { // Wanting a base again and again within a step does not make the packs seem older.
		p.want(p.copies[base], now, true)
		now = now.Add(2 * time.Second)
	}
	for _, want := range []uint64{oldPack, state, base, livePack} {
		if e, _ := p.victim(now, false, false); e != nil != (want == oldPack || want == state) {
			t.Errorf("with generation %d next, a fill would evict %+v", want, e)
		}
		e, _ := p.victim(now, true, false)
		if e.gen != want {
			t.Fatalf("generation %d goes before %d", e.gen, want)
		}
		p.remove(e)
	}
}
