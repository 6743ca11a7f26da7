package pool

import (
	"runtime"
	"runtime/debug"
	"sync"
	"testing"
	"weak"
)

func TestBuffersAreReusedOnAnyProcessor(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	var mu sync.Mutex
	var users sync.WaitGroup
	seen := map[*byte]bool{}
	for range 16 {
		users.Go(func() {
			for range 100 {
				mu.Lock()
				buf, release := Bytes(1 << 20)
				seen[&buf[0]] = true
				release()
				mu.Unlock()
				runtime.Gosched()
			}
		})
	}
	users.Wait()
	if len(seen) != 1 {
		t.Errorf("one user at a time took %d buffers", len(seen))
	}
}

func TestIdleBuffersAreCollected(t *testing.T) {
	buf, release := Bytes(3 << 20)
	first := weak.Make(&buf[0])
	release()
	runtime.GC()
	if first.Value() != nil {
		t.Error("an idle buffer outlived a collection")
	}
	if again, _ := Bytes(3 << 20); len(again) != 3<<20 {
		t.Errorf("got %d bytes", len(again))
	}
}
