package patching

import (
	"context"
	"fmt"
	"path"
	"sync/atomic"
	"testing"

	"granary/internal/client/pull/assemble"
	"granary/internal/client/pull/folder"
	"granary/internal/format/pullpatch"
)

// byName is a hub that plans a patch for each wanted file whose name a held file has.
type byName struct {
	Hub
	planned atomic.Int64
}

func (h *byName) Plans(_ context.Context, ask pullpatch.Ask, _ []int64, _ int) (answer pullpatch.Answer, _ error) {
	held := map[string]bool{}
	for _, f := range ask.Held {
		held[path.Base(f.Path)] = true
	}
	for _, f := range ask.Wanted {
		if max(len(ask.Wanted), len(ask.Held)) > pullpatch.MaxFiles || !held[path.Base(f.Path)] {
			return pullpatch.Answer{}, fmt.Errorf("too many files, or no base for %s", f.Path)
		}
		h.planned.Add(1)
		answer.Plans = append(answer.Plans, pullpatch.Plan{Ends: []int64{1}})
	}
	return answer, nil
}

func TestEachOfManyFilesIsAskedForBesideItsBase(t *testing.T) {
	const ranks = 2*pullpatch.MaxFiles + 1
	var files []*assemble.File
	var local []folder.Base
	dir, hub := t.TempDir(), &byName{}
	for i := range ranks {
		files = append(files, &assemble.File{Name: fmt.Sprintf("step-2/%d.distcp", i), Size: folder.MinBaseSize})
		local = append(local, folder.Base{Path: fmt.Sprintf("%s/step-1/%d.distcp", dir, ranks-1-i), ETag: fmt.Sprintf("%064x", i), Size: folder.MinBaseSize})
	}
	if !Ask(t.Context(), hub, pullpatch.Unasked{}, 1, files, func() []folder.Base { return local }, dir).CoverAll() || hub.planned.Load() != ranks {
		t.Errorf("%d of %d files have a plan", hub.planned.Load(), ranks)
	}
}
