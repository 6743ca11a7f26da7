package piece

import (
	"bytes"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"granary/internal/must"
)

func TestPacksLeaveRoomForALargeUploadOnlyWhileItsTurnIsComing(t *testing.T) {
	const unit = 64 << 10
	for name, ending := range map[string]struct {
		asks, drains bool
	}{"it gets its room": {true, true}, "it gives up": {false, false}, "the hosts stop": {true, false}} {
		synctest.Test(t, func(t *testing.T) {
			s := must.Get(Open(t.TempDir(), 20*unit))
			var oldest, next uint64 = 1, 1
			store := func(p Put) bool {
				p.Name, p.AtMost = Name{Gen: next}, true
				_, err := s.Put(p, bytes.NewReader(make([]byte, p.Len-p.Headroom)))
				if errors.Is(err, ErrFull) {
					return false
				}
				must.Do(err)
				next++
				return true
			}
			drain := func() {
				must.Do(s.Delete(Name{Gen: oldest}))
				oldest++
			}
			pack, large, small := Put{Len: unit, IsPack: true}, Put{Len: 6 * unit, Headroom: 2 * unit}, Put{Len: unit}
			for store(pack) {
			}
			for freed := 1; freed <= 4; freed++ {
				store(large)
				drain()
				if store(pack) != (freed < 4) {
					t.Fatalf("%s: a pack got the wrong answer after %d units came free", name, freed)
				}
			}
			if !store(small) {
				t.Fatalf("%s: a small commit was refused", name)
			}
			drain()
			for range 2 * drainingWithin / time.Second {
				time.Sleep(time.Second)
				if ending.drains {
					drain()
				}
				if ending.asks && store(large) {
					break
				} else if ending.drains && store(pack) {
					t.Fatalf("%s: a pack took the upload's room", name)
				}
			}
			if !store(pack) {
				t.Errorf("%s: packs are still refused", name)
			}
		})
	}
}

func TestSmallBundlesPassALargeUploadButDoNotStarveIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const unit = 64 << 10
		s := must.Get(Open(t.TempDir(), 20*unit))
		var oldest, next uint64 = 1, 1
		store := func(p Put) bool {
			p.Name, p.AtMost = Name{Gen: next}, true
			_, err := s.Put(p, bytes.NewReader(make([]byte, p.Len-p.Headroom)))
			if err == nil {
				next++
			}
			return err == nil
		}
		large, small := Put{Len: 6 * unit, Headroom: 2 * unit}, Put{Len: unit}
		for store(small) {
		}
		passed := 0
		for !store(large) {
			must.Do(s.Delete(Name{Gen: oldest}))
			oldest++
			if store(small) {
				passed++
			}
			if passed > 5 {
				t.Fatal("the small bundles take all room that comes free")
			}
		}
		// Three pass before the upload's turn has come, and two more take its headroom.
		if passed != 5 {
			t.Errorf("only %d small bundles passed", passed)
		}
	})
}

func TestLongAndShortUploadsDoNotStarveEachOther(t *testing.T) {
	const unit = 64 << 10
	long := Put{Len: 10 * unit, Headroom: 2 * unit}
	for name, c := range map[string]struct{ stream, waiting Put }{
		"a long one behind short ones":          {Put{Len: 3 * unit, Headroom: 2 * unit}, long},
		"a long one behind nearly as long ones": {Put{Len: 9 * unit, Headroom: 2 * unit}, long},
		"a short one behind long ones":          {long, Put{Len: 6 * unit, Headroom: 2 * unit}},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := must.Get(Open(t.TempDir(), 32*unit))
			var oldest, next uint64 = 1, 1
			store := func(p Put) bool {
				p.Name, p.AtMost = Name{Gen: next}, true
				_, err := s.Put(p, bytes.NewReader(make([]byte, p.Len-p.Headroom)))
				if err == nil {
					next++
				}
				return err == nil
			}
			for store(c.stream) {
			}
			for freed := 0; !store(c.waiting); freed++ {
				if freed > 20 {
					t.Fatalf("%s never gets in", name)
				}
				store(c.stream) // refused, so it waits too
				must.Do(s.Delete(Name{Gen: oldest}))
				oldest++
				if c.waiting == long {
					store(c.stream) // it is quicker to ask
				}
				if store(c.waiting) {
					return
				}
				store(c.stream)
			}
		})
	}
}
