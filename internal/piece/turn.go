package piece

// This file keeps a stream of packs or shorter bundles from starving large uploads. A gateway's line orders only its own bundles, and
// these fit into room that a large upload must leave free. So they could take each bit of room as it comes free, and the upload
// would never find enough.

import "time"

const (
	// askingWithin is how lately a large upload must have asked for room to count as waiting. Gateways ask many times a second.
	askingWithin = 2 * time.Second
	// drainingWithin is how lately room must have come free for more to be expected.
	drainingWithin = 20 * time.Second
)

// turn decides when the others must leave room for a large upload. That is once as much room has come free during its wait as it will
// fill, and only while more is coming. So nothing waits for an upload that would not have got in anyway.
type turn struct {
	length, need int64 // of the last one refused: what it will write, and the room that must be free for it
	asked        time.Time
	freed        int64 // since a large upload was last stored, or began to wait
	lastFreed    time.Time
	passed       int64 // the bytes of the small bundles that were let in during the turn
}

func (t *turn) isAwaited() bool { return time.Since(t.asked) < askingWithin }

// isRival reports whether a piece is a large upload that need not give way, since no longer one is waiting.
func (t *turn) isRival(p Put) bool {
	return p.Headroom > 0 && (p.Len-p.Headroom >= t.length || !t.isAwaited())
}

// ask notes that a large upload wants room. One that gets it here goes on waiting if other stagers refuse it.
func (t *turn) ask(p Put, need int64, isRefused bool) {
	if !t.isAwaited() {
		*t = turn{}
	}
	if isRefused {
		t.length, t.need = p.Len-p.Headroom, need
	}
	if t.need > 0 {
		t.asked = time.Now()
	}
}

func (t *turn) noteFreed(n int64) {
	if n == 0 {
		return
	} else if time.Since(t.lastFreed) > drainingWithin {
		t.freed = 0
	}
	t.freed, t.lastFreed = t.freed+n, time.Now()
}

// fits reports whether a piece that needs so much of the free room leaves enough for the upload whose turn it is. Small bundles
// may take that upload's headroom in each turn, so that a small commit waits only behind a stream of them. The first passes
// whatever its length, or a stream of long uploads would starve it.
func (t *turn) fits(p Put, need, free int64) bool {
	switch {
	case need > free:
		return false
	case t.isRival(p) || p.Repair || need <= free-t.need:
		return true
	case !t.isAwaited() || t.freed < t.length || time.Since(t.lastFreed) >= drainingWithin:
		return true
	case p.IsPack || t.passed > 0 && t.passed+p.Len-p.Headroom > t.need-t.length:
		return false
	}
	t.passed += p.Len - p.Headroom
	return true
}
