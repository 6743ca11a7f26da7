package upload

import (
	"bytes"
	"context"
	"errors"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"granary/internal/must"
)

// gap is a pause in a body.
type gap func()

func (g gap) Read([]byte) (int, error) { g(); return 0, io.EOF }

func TestASlowBodyDoesNotUseUpTheWait(t *testing.T) {
	r := newRig(t, 0)
	r.maxWait = time.Second
	body, hash := randomBundle(1, 100)
	slow := io.MultiReader(bytes.NewReader(body[:100]), gap(func() { time.Sleep(2 * r.maxWait) }), bytes.NewReader(body[100:]))
	var checked atomic.Bool
	_, err := r.Put(t.Context(), Upload{Hash: hash, Len: int64(len(body)), Body: slow, Checked: func(context.Context, Verified) { checked.Store(true) }})
	// On a busy machine the stagers may need more than maxWait after the last byte.
	if err != nil && !checked.Load() {
		t.Errorf("the upload was given up while its body was arriving: %v", err)
	}
}

func TestTheWaitsBeforeAndAfterABodyAddUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, began := &Writer{memory: newMemory(1 << 20), maxWait: MaxWait}, time.Now()
		must.Get(w.memory.acquire(t.Context(), Flow{User: 2}, 1<<20))
		slow := io.MultiReader(gap(func() { time.Sleep(time.Hour) }), bytes.NewReader(make([]byte, 1<<20)))
		_, err := w.Put(t.Context(), Upload{Len: 1 << 20, Body: slow})
		if took := time.Since(began); !errors.Is(err, ErrFull) || took != time.Hour+MaxWait {
			t.Errorf("got %v after %v", err, took)
		}
	})
}
