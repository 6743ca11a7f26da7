package patching

import (
	"cmp"
	"context"
	"path"
	"slices"
	"sync"

	"granary/internal/client/hubapi"
	"granary/internal/client/pull/assemble"
	"granary/internal/client/pull/folder"
	"granary/internal/format/checkpoint"
	"granary/internal/format/likeness"
	"granary/internal/format/pullpatch"
	"granary/internal/parallel"
)

const (
	batchesAtOnce = 4
	// leastPatched is the size of the smallest file that is worth a patch.
	leastPatched = 64 << 10
	// versionsNamed is how many versions of one path the hub is told of. The newest is not enough, since it may be purged.
	versionsNamed = 3
)

// Plans is the hub's plans for patching some files, which may not have arrived yet.
type Plans struct {
	hub     Hub
	batches []*batch
}

// batch is as many files as one request for plans can name. Their pieces of one step are one set for peers.
type batch struct {
	files  []*assemble.File
	bases  bases // filled once answer has returned
	answer func() (pullpatch.Answer, error)
}

// namedBase is a local file, and its path in its repository.
type namedBase struct {
	folder.Base
	name string
}

// Ask begins to ask the hub how to patch the weight files among these, in at most so many steps. local lists this machine's files,
// the likeliest bases first, and localDir is the folder that the pull fills, if it is not the cache. The hub is asked nothing
// unless this machine has a weight file, and the plans that it has sent unasked will not do.
func Ask(ctx context.Context, hub Hub, unasked pullpatch.Unasked, steps int, files []*assemble.File, local func() []folder.Base, localDir string) *Plans {
	p := &Plans{hub: hub}
	files = slices.DeleteFunc(slices.Clone(files), func(f *assemble.File) bool {
		return f.InPlace.Load() || f.Size < leastPatched
	})
	if len(files) == 0 {
		return p
	}
	found, paths := local(), bases{}
	for _, b := range found {
		paths[b.ETag] = b.Path
	}
	named := sync.OnceValue(func() (all []namedBase) {
		for i, name := range folder.Names(found, localDir) {
			all = append(all, namedBase{found[i], name})
		}
		return all
	})
	for some := range slices.Chunk(files, pullpatch.MaxFiles) {
		b := &batch{files: some}
		b.answer = sync.OnceValues(func() (pullpatch.Answer, error) {
			if answer, ok := unasked.About(sumsOf(some), func(base string) bool { return paths[base] != "" }); ok {
				b.bases = paths
				return answer, nil
			} else if len(some) < len(files) {
				return p.ask(ctx, b, namesakes(named(), some), steps)
			}
			return p.ask(ctx, b, named(), steps)
		})
		p.batches = append(p.batches, b)
	}
	go func() {
		_ = parallel.For(ctx, len(p.batches), batchesAtOnce, func(_ context.Context, i int) error {
			_, err := p.batches[i].answer() // Whoever needs the answer gets the error too.
			return err
		})
	}()
	return p
}

func sumsOf(files []*assemble.File) (sums []string) {
	for _, f := range files {
		sums = append(sums, f.SHA256)
	}
	return sums
}

// namesakes returns the local files that have the path of one of these files, or else those that have the name of one in
// another folder, or else all.
func namesakes(local []namedBase, files []*assemble.File) []namedBase {
	for _, keyOf := range []func(string) string{path.Clean, path.Base} {
		wanted := map[string]bool{}
		for _, f := range files {
			wanted[keyOf(f.Name)] = true
		}
		if found := slices.DeleteFunc(slices.Clone(local), func(b namedBase) bool { return !wanted[keyOf(b.name)] }); len(found) > 0 {
			return found
		}
	}
	return local
}

func (p *Plans) ask(ctx context.Context, b *batch, local []namedBase, steps int) (pullpatch.Answer, error) {
	b.bases = bases{}
	var ask pullpatch.Ask
	var sizes []int64
	for _, f := range b.files {
		ask.Wanted, sizes = append(ask.Wanted, pullpatch.File{SHA256: f.SHA256, Path: f.Name}), append(sizes, f.Size)
	}
	ask.Held = weightFiles(ctx, local, sizes, b.bases)
	if len(ask.Held) == 0 {
		return pullpatch.Answer{}, nil
	}
	return p.hub.Plans(ctx, ask, sizes, steps)
}

// AsPushed waits for the plans, and returns the files that have one, if all of those are the trainer's own. chained says that some
// take several steps.
func (p *Plans) AsPushed() (files []*assemble.File, chained bool) {
	for _, b := range p.batches {
		answer, err := b.answer()
		if err != nil {
			return nil, false // Fetch reports it.
		}
		for i, plan := range answer.Plans {
			if plan.IsAsPushed() {
				files, chained = append(files, b.files[i]), chained || len(plan.Earlier) > 0
			} else if len(plan.Ends) > 0 {
				return nil, false
			}
		}
	}
	return files, chained
}

// CoverAll waits for the plans, and reports whether there are new weight files and each has a patch.
func (p *Plans) CoverAll() bool {
	return len(p.batches) > 0 && !slices.ContainsFunc(p.batches, func(b *batch) bool {
		answer, _ := b.answer() // Fetch reports the failure.
		return len(answer.Plans) == 0 || slices.ContainsFunc(answer.Plans, func(plan pullpatch.Plan) bool { return len(plan.Ends) == 0 })
	})
}

// weightFiles chooses the local files to name to the hub for files of the wanted sizes, and adds them to paths.
//
// The files of one version were written in an order that differs from server to server. They are sorted by path here, so
// that a whole fleet asks the same question and the hub answers it once.
func weightFiles(ctx context.Context, local []namedBase, wanted []int64, paths bases) (held []pullpatch.File) {
	versions := map[string]int{}
	sorted, inVersion := 0, map[string]bool{}
	endVersion := func() {
		slices.SortStableFunc(held[sorted:], func(a, b pullpatch.File) int { return cmp.Compare(a.Path, b.Path) })
		sorted = len(held)
		clear(inVersion)
	}
	for i, named := range local {
		b, name := named.Base, named.name
		if i > 0 && b.Near != local[i-1].Near {
			endVersion()
		}
		place := path.Dir(b.Path) + " " + name
		if len(held) == pullpatch.MaxFiles || !hubapi.IsHash(b.ETag) || b.Size < leastPatched || versions[place] == versionsNamed {
			continue
		}
		if !slices.Contains(wanted, b.Size) && isCompressed(ctx, b) {
			continue
		}
		f := pullpatch.File{SHA256: b.ETag, Path: name}
		_, role := checkpoint.SplitStep(name)
		if inVersion[role] {
			endVersion()
		}
		versions[place]++
		held, inVersion[role], paths[b.ETag] = append(held, f), true, b.Path
	}
	endVersion()
	return held
}

// isCompressed is true of the files of most datasets. The hub need not compare those with anything.
func isCompressed(ctx context.Context, b folder.Base) bool {
	found, _ := (&likeness.Matcher{Read: likeness.ReadFiles}).Plan(ctx, likeness.File{ID: b.Path, Size: b.Size})
	return found.IsCompressed
}
