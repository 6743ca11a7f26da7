package upload

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"granary/internal/format/bundle"
	"granary/internal/must"
)

// tardy is a Patcher that is late at once, and then does what finish does.
type tardy struct {
	scripted
	finish func(context.Context) bundle.Ref
}

func (p tardy) Store(ctx context.Context, _ bundle.Table, _ []byte, late func()) bundle.Ref {
	late()
	return p.finish(ctx)
}

func putTardily(r *rig, body []byte, u Upload, finish func(context.Context) bundle.Ref) bundle.Ref {
	ctx, cancel := context.WithTimeout(r.Context(), 2*time.Minute)
	defer cancel()
	u.Len, u.Body, u.Patched = int64(len(body)), bytes.NewReader(body), func(bundle.Ref, []uint64) {}
	u.Patcher = tardy{scripted{promising: true, planned: true}, finish}
	return must.Get(r.Put(ctx, u))
}

func TestAPatchThatNeverEndsIsOvertaken(t *testing.T) {
	r := newRig(t, 0)
	body, hash := randomBundle(1, 3)
	r.copies(putTardily(r, body, Upload{Hash: hash}, func(ctx context.Context) bundle.Ref {
		<-ctx.Done()
		if cause := context.Cause(ctx); !errors.Is(cause, ErrOvertaken) {
			t.Error("the patch was ended by", cause)
		}
		return bundle.Ref{}
	}), body)
}

func TestALatePatchStillWinsIfStagingHasNoRoom(t *testing.T) {
	r := newRig(t, 1000)
	body, hash := randomBundle(1, 3)
	ref := putTardily(r, body, Upload{Hash: hash}, func(ctx context.Context) bundle.Ref {
		for r.line.empty() && ctx.Err() == nil {
			time.Sleep(time.Millisecond)
		}
		return bundle.Ref{Gen: patchedGen}
	})
	if ref.Gen != patchedGen {
		t.Error("the bundle has generation", ref.Gen)
	}
}

func TestUnstagedBytesStayUntilTheirMemoryIsNeeded(t *testing.T) {
	r := newRig(t, 0)
	body, hash := randomBundle(1, 3)
	var held [][]byte
	u := Upload{Hash: hash, Unstaged: func(b Verified) func() {
		held = append(held, b.Body)
		return func() { held = held[1:] }
	}}
	for _, gen := range []uint64{patchedGen, 0, 0} { // It is patched, staged, and sent again.
		putTardily(r, body, u, func(context.Context) bundle.Ref { return bundle.Ref{Gen: gen} })
		r.until("the buffer is free", func() bool { return r.memory.inUse() == 0 })
	}
	other, otherHash := randomBundle(2, 3)
	must.Get(r.put(Flow{}, other, otherHash))
	if !slices.EqualFunc(held, [][]byte{body, body}, bytes.Equal) {
		t.Fatalf("%d bodies are held, or one has changed", len(held))
	}
	r.memory.mu.Lock()
	defer r.memory.mu.Unlock()
	must.Get(r.memory.take(DefaultMemory / 2))
	if len(held) > 0 {
		t.Error("the bodies keep memory that an upload needs")
	}
}
