package pullapi

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"granary/internal/catalog/repos/trees"
	"granary/internal/format/pullpatch"
	"granary/internal/gateway/ingest/ingesttest"
	"granary/internal/gateway/memory"
	"granary/internal/stager/catchup"
)

func TestARequestForPlansWithALongPathIsRefused(t *testing.T) {
	longest := []pullpatch.File{{Path: strings.Repeat("/", trees.MaxPath)}}
	longer := []pullpatch.File{{Path: longest[0].Path + "/"}}
	if err := checkLimits(pullpatch.Ask{Wanted: longest, Held: longest}); err != nil {
		t.Error(err)
	}
	if checkLimits(pullpatch.Ask{Wanted: longer}) == nil || checkLimits(pullpatch.Ask{Held: longer}) == nil {
		t.Error("the path is accepted")
	}
}

func TestTheMemoryOfASearchIsReserved(t *testing.T) {
	r := ingesttest.New(t)
	user, p := r.User("alice"), newPatcher(r.Reader, 1<<20)
	p.stagers = catchup.NewClient(r.Cluster)
	held := []namedFile{{Located: r.Push(user, bytes.Repeat([]byte("old weights"), 1<<16))}}
	wanted := []namedFile{{Located: r.Push(user, bytes.Repeat([]byte("new ones"), 1<<16))}}
	for budget, fits := range map[int64]bool{4 << 20: false, 64 << 20: true} {
		ctx, account := memory.Open(t.Context(), memory.NewBudget(budget), time.Second)
		memory.Identify(ctx, uint64(1))
		if _, err := p.matcherOf(1, wanted, held, false).Plan(ctx, wanted[0].described()); (err == nil) != fits {
			t.Errorf("a search in %d bytes of memory: %v", budget, err)
		}
		account.Close()
	}
}
