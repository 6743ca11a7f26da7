package upload

import (
	"bytes"
	"context"
	"errors"
	"testing"
	"time"

	"granary/internal/catalog/storage"
	"granary/internal/format/bundle"
	"granary/internal/must"
)

func TestOnlyAPackMayTakeTheRoomOfSmallBundles(t *testing.T) {
	body, hash := randomBundle(1, 400)
	in := newIncoming(make([]byte, len(body)))
	must.Do(in.receive(bytes.NewReader(body), hash))
	r := newRig(t, int64(len(body))+headroom)
	stage := func(limit time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), limit)
		defer cancel()
		return r.StageOwn(ctx, Flow{}, must.Get(r.OpenOwn(ctx)), hash, body, in.table, func(bundle.Ref, []storage.Receipt) ([]storage.Location, error) { return nil, nil })
	}
	if err := stage(time.Second); len(body) <= small || !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("a base of %d bytes gets %v", len(body), err)
	}
	r.ForPacks = true
	must.Do(stage(time.Minute))
}
