package patching

import (
	"cmp"
	"context"
	"os"
	"path"
	"slices"
	"sync"

	"granary/internal/client/hubapi"
	"granary/internal/client/pull/assemble"
	"granary/internal/client/pull/folder"
	"granary/internal/format/patch"
	"granary/internal/format/pullpatch"
	"granary/internal/format/safetensors"
)

const (
	// minSize is the size of the smallest file that is worth asking for a plan.
	minSize = 1 << 20
	// versionsNamed is how many versions of one path the hub is told of. The newest is not enough, since it may be purged.
	versionsNamed = 3
)

// Plans is the hub's plans for patching some files, which may not have arrived yet.
type Plans struct {
	hub    Hub
	files  []*assemble.File
	bases  bases // filled once answer has returned
	answer func() (pullpatch.Answer, error)
}

// Ask begins to ask the hub how to patch the weight files among these. local lists this machine's files, the likeliest
// bases first, and localDir is the folder that the pull fills, if it is not the cache. The hub is asked nothing unless
// this machine has a weight file.
func Ask(ctx context.Context, hub Hub, files []*assemble.File, local func() []folder.Base, localDir string) *Plans {
	p := &Plans{hub: hub, bases: bases{}}
	var ask pullpatch.Ask
	var sizes []int64
	for _, f := range files {
		if patch.HoldsTensors(f.Name) && !f.InPlace.Load() && f.Size >= minSize && len(p.files) < pullpatch.MaxFiles {
			p.files, sizes = append(p.files, f), append(sizes, f.Size)
			ask.Wanted = append(ask.Wanted, pullpatch.File{SHA256: f.SHA256, Path: f.Name})
		}
	}
	var candidates []folder.Base
	if len(p.files) > 0 {
		candidates = local()
	}
	p.answer = sync.OnceValues(func() (pullpatch.Answer, error) {
		ask.Held = p.weightFiles(candidates, localDir)
		if len(ask.Held) == 0 {
			return pullpatch.Answer{}, nil
		}
		return hub.Plans(ctx, ask, sizes)
	})
	go func() { _, _ = p.answer() }() // Whoever needs the answer gets the error too.
	return p
}

// CoverAll waits for the plans, and reports whether there are new weight files and each has a patch.
func (p *Plans) CoverAll() bool {
	answer, _ := p.answer() // Fetch reports the failure.
	return len(answer.Plans) > 0 && !slices.ContainsFunc(answer.Plans, func(plan pullpatch.Plan) bool { return len(plan.Ends) == 0 })
}

// weightFiles chooses the local files to name to the hub, and fills p.bases.
//
// The files of one version were written in an order that differs from server to server. They are sorted by path here, so
// that a whole fleet asks the same question and the hub answers it once.
func (p *Plans) weightFiles(local []folder.Base, localDir string) (held []pullpatch.File) {
	versions := map[string]int{}
	sorted, inVersion := 0, map[string]bool{}
	endVersion := func() {
		slices.SortStableFunc(held[sorted:], func(a, b pullpatch.File) int { return cmp.Compare(a.Path, b.Path) })
		sorted = len(held)
		clear(inVersion)
	}
	for i, name := range folder.Names(local, localDir) {
		b := local[i]
		if i > 0 && b.Near != local[i-1].Near {
			endVersion()
		}
		place := path.Dir(b.Path) + " " + name
		if len(held) == pullpatch.MaxFiles || !hubapi.IsHash(b.ETag) || b.Size < folder.MinBaseSize || versions[place] == versionsNamed {
			continue
		}
		f := pullpatch.File{SHA256: b.ETag, Path: name, Layout: layoutOf(b)}
		if f.Layout == "" && !patch.HoldsTensors(name) {
			continue
		}
		role := cmp.Or(f.Layout, path.Base(name))
		if inVersion[role] {
			endVersion()
		}
		versions[place]++
		held, inVersion[role], p.bases[b.ETag] = append(held, f), true, b.Path
	}
	endVersion()
	return held
}

// layoutOf returns nothing for a file that cannot be read as safetensors.
func layoutOf(b folder.Base) string {
	src, err := os.Open(b.Path)
	if err != nil {
		return ""
	}
	defer src.Close()
	tensors, _ := safetensors.ReadTensors(src, b.Size)
	return pullpatch.LayoutOf(tensors)
}
