package pullapi

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"granary/internal/format/bundle"
	"granary/internal/format/recipe"
	"granary/internal/format/xet"
	"granary/internal/gateway/bulksend"
	"granary/internal/gateway/ingest/ingesttest"
)

// The turns are shared by the whole process, so they must not be made within one test's bubble.
func init() { bulksend.InTurn(func() {}) }

const testSpanLen = 1 << 20

// coderRig has a coder with room for two spans, and counts the bytes that it reads. Every generation has the same bytes.
type coderRig struct {
	*spanCoder
	table bundle.Table
	bytes int
	fail  error
}

func newCoderRig(data []byte) *coderRig {
	r, body := &coderRig{}, []byte{}
	for chunk := range slices.Chunk(data, 64<<10) {
		frame := xet.AppendUncompressed(nil, chunk)
		r.table, body = r.table.Append(xet.Hash{}, frame, chunk), append(body, frame...)
	}
	r.spanCoder = newSpanCoder(func(_ context.Context, _ bundle.Ref, from, to int, fn func([]byte) error) error {
		time.Sleep(time.Second)
		err := r.fail
		for i := from; i < to && err == nil; i++ {
			r.bytes += r.table.Entry(i).Len
			err = fn(body[r.table.Offset(i):r.table.Offset(i+1)])
		}
		return err
	}, 2*testSpanLen)
	return r
}

func (r *coderRig) ask(gen uint64) ([]byte, func(), error) {
	return r.frames(context.Background(), span{bundle.Ref{Gen: gen}, r.table, recipe.Runs{{To: r.table.Chunks()}}})
}

func (r *coderRig) isCoded(gen uint64) bool {
	frames, done, _ := r.ask(gen)
	done()
	return frames != nil
}

func TestACrowdHasASpanCodedOnceWithinTheCodersMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newCoderRig(ingesttest.Trained(0, testSpanLen))
		var crowd sync.WaitGroup
		for range 20 {
			crowd.Go(func() {
				if !r.isCoded(1) {
					t.Error("one of the crowd got the stored frames")
				}
			})
		}
		crowd.Wait()
		if r.bytes != testSpanLen {
			t.Errorf("the crowd had %d bytes coded", r.bytes)
		}
		_, firstSent, _ := r.ask(1)
		_, secondSent, _ := r.ask(2)
		if r.isCoded(3) {
			t.Error("a span was coded while slow clients held all the room")
		}
		firstSent()
		if !r.isCoded(3) || !r.isCoded(2) || r.isCoded(1) || r.bytes != 3*testSpanLen {
			t.Errorf("the third span did not replace the first, or that was coded again: %d bytes were", r.bytes)
		}
		secondSent()
		time.Sleep(triedAgainAfter)
		if !r.isCoded(1) {
			t.Error("a much later server got the stored frames")
		}
	})
}

func TestNoiseAndFailuresCostTheCoderLittle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newCoderRig(ingesttest.Noise(1, testSpanLen))
		r.fail = errors.New("the hosts are down")
		if _, _, err := r.ask(1); !errors.Is(err, r.fail) {
			t.Errorf("a failed read gave %v", err)
		}
		r.fail = nil
		for range 2 {
			if r.isCoded(1) || r.bytes != trialLen || r.free != 2*testSpanLen {
				t.Errorf("%d bytes of noise were tried, and %d bytes of room are free", r.bytes, r.free)
			}
		}
	})
}
