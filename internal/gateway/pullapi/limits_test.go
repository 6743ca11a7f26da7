package pullapi

import (
	"encoding/binary"
	"fmt"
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

func TestTheNamesOfHeldTensorsAreReserved(t *testing.T) {
	r := ingesttest.New(t)
	header := fmt.Sprintf(`{%q: {"dtype": "U8", "shape": [8], "data_offsets": [0, 8]}}`, strings.Repeat("n", 500_000))
	file := append(binary.LittleEndian.AppendUint64(nil, uint64(len(header))), header+"12345678"...)
	held, p := r.Push(r.User("alice"), file), newPatcher(r.Reader, 1<<20)
	p.stagers = catchup.NewClient(r.Cluster)
	const budget = 32 << 20
	ctx, account := memory.Open(t.Context(), memory.NewBudget(budget), time.Second)
	defer account.Close()
	memory.Identify(ctx, uint64(1))
	for kept := 0; kept <= budget; kept += len(header) {
		if _, err := p.tensors(ctx, 1, held); err != nil && kept == 0 {
			t.Fatal(err)
		} else if err != nil {
			return
		}
	}
	t.Error("one request keeps more names than the gateway has memory for")
}
