package fileread_test

import (
	"bytes"
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"granary/internal/bundleread"
	"granary/internal/bundleread/patchtest"
	"granary/internal/catalog/files"
	"granary/internal/format/bundle"
	"granary/internal/gateway/fileread"
	"granary/internal/gateway/ingest/ingesttest"
	"granary/internal/must"
	"granary/internal/shardio"
	"granary/internal/stager/hashrelay"
)

// twoSteps is a hub with two versions of a file, both still plain.
type twoSteps struct {
	*ingesttest.Rig
	base, file files.Located
	data       []byte
}

func newTwoSteps(t *testing.T, size int) twoSteps {
	r, data := ingesttest.New(t), ingesttest.Trained(1, size)
	to := r.User("ann")
	return twoSteps{r, r.Push(to, ingesttest.Trained(0, size)), r.Push(to, data), data}
}

// swap stores the file as a patch, or as a new one, and leaves nothing of its earlier generation.
func (s twoSteps) swap() {
	patchtest.Swap(s.T.Context(), s.Cluster, s.now(), s.base)
	s.Reader.Drop()
}

func (s twoSteps) now() files.Located {
	return ingesttest.Get(s.Rig, files.GetFile{Repo: s.file.Repo, SHA256: s.file.SHA256})
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(p []byte) (int, error) { return f(p) }

func TestAReadGoesOnThroughSwaps(t *testing.T) {
	s := newTwoSteps(t, 6<<20)
	var got bytes.Buffer
	swaps := 0
	err := s.Reader.Read(t.Context(), writerFunc(func(p []byte) (int, error) {
		if got.Len() > (swaps+1)<<21 {
			s.swap()
			swaps++
		}
		return got.Write(p)
	}), s.file, 1001, s.file.Size-1001)
	if err != nil || swaps != 2 || !bytes.Equal(got.Bytes(), s.data[1001:]) {
		t.Errorf("after %d swaps, %d bytes came, or wrong ones (%v)", swaps, got.Len(), err)
	}
}

func TestAHashThatWasPlannedBeforeASwapIsRight(t *testing.T) {
	s := newTwoSteps(t, 3<<20)
	plan := hashrelay.NewPlan(s.file.Repo)
	must.Do(s.Reader.EachTerm(t.Context(), fileread.Layout{Refs: s.file.Refs, Terms: s.file.Terms}, func(i int, table bundle.Table) error {
		plan.Add(s.file.Refs[0], table, int(s.file.Terms[i].Start), int(s.file.Terms[i].End))
		return nil
	}))
	s.swap()
	if state, err := s.Relay.Agree(t.Context(), plan.Legs(), func(int64) {}); err != nil || state.Sum() != s.file.SHA256 {
		t.Errorf("the hash is wrong (%v)", err)
	}
}

// The reads need more memory together than the Reader has, and share blocks with reads that are then cancelled.
func TestOverlappingReadsOfAPatchedBundle(t *testing.T) {
	s := newTwoSteps(t, 14<<20)
	s.swap()
	r, ref := bundleread.New(s.Cluster, shardio.New(s.Cluster)), s.now().Refs[0]
	stored := make([]byte, ref.Len())
	must.Do(r.Stored(t.Context(), ref, stored))
	must.Do(bundle.CheckStored(ref, stored))
	var reads sync.WaitGroup
	for i := range uint64(48) {
		reads.Go(func() {
			rng, ctx := rand.New(rand.NewPCG(i, 0)), t.Context()
			if i%3 == 0 {
				var cancel func()
				ctx, cancel = context.WithTimeout(ctx, time.Duration(rng.IntN(30))*time.Millisecond)
				defer cancel()
			}
			off := rng.IntN(int(ref.BodyLen) - 2)
			got := make([]byte, 2+rng.IntN(int(ref.BodyLen)-off-1)>>(i%2*10))
			err := r.Read(ctx, ref, stored[ref.BodyLen:], off, [][]byte{got[:len(got)/2], got[len(got)/2:]}, nil)
			if err == nil && !bytes.Equal(got, stored[off:][:len(got)]) || err != nil && i%3 != 0 {
				t.Errorf("%d bytes at %d are wrong (%v)", len(got), off, err)
			}
		})
	}
	reads.Wait()
}
