package recode

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"

	"granary/internal/bundleread"
	"granary/internal/catalog/remote"
	"granary/internal/format/pack"
	"granary/internal/format/patch"
	"granary/internal/format/xet"
	"granary/internal/sha256lanes"
	"granary/internal/stager/hashrelay"
	"granary/internal/upload"
)

const poolSize = 128 << 20

func idleReceiver() *Receiver {
	return NewReceiver(&Coder{cluster: new(remote.Client)}, hashrelay.NewWorker(nil, nil, nil, 0), poolSize)
}

func (r *Receiver) taskFor(owner uint64) *task {
	return r.newTask(r.backlog.add(upload.Flow{}, xet.MaxBundleDecoded), owner)
}

// A tiny request can give a large stored patch, if the previous version is far from its base.
func TestAPatchNeverOutgrowsTheMemoryThatIsReservedForIt(t *testing.T) {
	r, reached := idleReceiver(), []int64{}
	task := r.taskFor(1)
	_, err := task.make(t.Context(), nil, making{[]sha256lanes.Section{{Len: xet.MaxBundleDecoded}}, func(m pack.Maker) (*pack.Member, error) {
		var n int64
		for ; m.Allows(n + 1<<20); n += 1 << 20 {
			if r.patches.TryAcquire(2, poolSize-3*(n+1<<20)+1) {
				t.Fatalf("three copies of a patch of %d bytes are not reserved", n)
			}
		}
		reached = append(reached, n)
		return nil, pack.ErrTooLong
	}}, 0)
	task.room.shrinkTo(0)
	if !errors.Is(err, errLittleGain) || len(reached) != 2 || reached[1] < xet.MaxBundleDecoded/2 || !r.patches.TryAcquire(2, poolSize) {
		t.Errorf("it reached %v and ended with %v, or has kept memory", reached, err)
	}
}

// The gateway's estimate comes from a few bytes of each chunk, which the sender chooses.
func TestAWholeBundleWhosePatchWasUnderestimatedStaysWithinItsMemory(t *testing.T) {
	const size = 4 << 20
	var b pack.Stored
	var tree xet.Tree
	data := make([]byte, size)
	rand.NewChaCha8([32]byte{}).Read(data[:size/2])
	for chunk := range slices.Chunk(data, 64<<10) {
		start, hash := len(b.Body), xet.ChunkHash(chunk)
		b.Body = xet.AppendUncompressed(b.Body, chunk)
		b.Table = b.Table.Append(hash, b.Body[start:], chunk)
		tree.Add(hash, len(chunk))
	}
	for taken, want := range map[int64]error{0: nil, poolSize - size: errNoRoom} {
		r, whole := WholeReceiver{Receiver: idleReceiver()}, Whole{Table: b.Table}
		whole.Hash = tree.BundleHash()
		r.patches.TryAcquire(2, taken)
		src := new(bundleread.Reader).Source(t.Context())
		src.Hold(whole.Hash, b)
		if _, err := r.taskFor(1).makeInOneTry(t.Context(), src, whole, Leaning{Plan: patch.Plan{{Len: size}}}, BeginStages()); !errors.Is(err, want) {
			t.Errorf("while others hold %d bytes, it ended with %v", taken, err)
		}
	}
}

func TestOneUsersSpansLeaveCoresForAnothers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, ctx := idleReceiver(), t.Context()
		src := new(bundleread.Reader).Source(ctx)
		go r.taskFor(1).spreader(ctx, src)(100, 10<<20, func(pack.Source, int) error {
			<-ctx.Done()
			return nil
		})
		synctest.Wait()
		if err := r.taskFor(2).spreader(ctx, src)(8, 10<<20, func(pack.Source, int) error { return nil }); err != nil {
			t.Error(err)
		}
	})
}
