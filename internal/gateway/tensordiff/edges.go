package tensordiff

// Hashes leave a tensor undecided if only the chunks at its ends differ. For a large tensor those are a small part, so they are read.

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"granary/internal/gateway/memory"
	"granary/internal/gateway/reporead"
	"granary/internal/parallel"
)

const (
	// smallTensor is the size below which a tensor stays undecided. Models have hundreds of those.
	smallTensor = 100_000
	// One comparison reads at most maxEdgeBytes of each version, for at most edgesWithin.
	maxEdgeBytes = 32 << 20
	edgesWithin  = 3 * time.Second
	edgesAtOnce  = 8
)

// span is the bytes [from, to) of a tensor.
type span struct{ from, to int64 }

// readEdges decides the undecided tensors by their bytes, the largest first. Those that it cannot read in time stay undecided.
func readEdges(repo reporead.Reader, tensors []Tensor) {
	var open []*Tensor
	for i := range tensors {
		if t := &tensors[i]; t.Verdict == Undecided && t.New.Size() >= smallTensor {
			open = append(open, t)
		}
	}
	slices.SortStableFunc(open, func(a, b *Tensor) int { return cmp.Compare(b.New.Size(), a.New.Size()) })
	room := int64(maxEdgeBytes)
	open = slices.DeleteFunc(open, func(t *Tensor) bool {
		if t.Unmatched > room {
			return true
		}
		room -= t.Unmatched
		return false
	})
	ctx, cancel := context.WithTimeout(repo.Request.Context(), edgesWithin)
	defer cancel()
	repo.Request = repo.Request.WithContext(ctx)
	_ = parallel.For(ctx, len(open), edgesAtOnce, func(_ context.Context, i int) error {
		switch same, err := open[i].hasSameBytes(repo); {
		case err != nil:
		case same:
			open[i].Verdict, open[i].Unmatched = Unchanged, 0
		default:
			open[i].Verdict = Changed
		}
		return nil
	})
}

// hasSameBytes compares the two versions where their chunks differ.
func (t *Tensor) hasSameBytes(repo reporead.Reader) (bool, error) {
	ctx := repo.Request.Context()
	if err := memory.Use(ctx, 2*t.Unmatched); err != nil {
		return false, err
	}
	defer memory.Done(ctx, 2*t.Unmatched)
	var parts [2]bytes.Buffer
	for side, v := range []Version{t.Old, t.New} {
		parts[side].Grow(int(t.Unmatched))
		read, err := repo.Open(*v.file)
		for _, s := range t.unmatched {
			if err == nil {
				err = read(&parts[side], v.From+s.from, s.to-s.from)
			}
		}
		if err != nil {
			return false, err
		}
	}
	return bytes.Equal(parts[0].Bytes(), parts[1].Bytes()), nil
}
