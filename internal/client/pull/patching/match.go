package patching

import (
	"cmp"
	"context"
	"os"
	"slices"

	"granary/internal/client/hubapi"
	"granary/internal/client/pull/assemble"
	"granary/internal/client/pull/folder"
	"granary/internal/format/patch"
	"granary/internal/format/safetensors"
	"granary/internal/parallel"
)

// targets lists the weight files that are being put together. It returns none unless at least one of them lacks
// minLacking bytes.
func (f *Fetcher) targets() (targets []*target) {
	lacking, most := map[*assemble.File]int{}, 0
	for part := range f.Plain.Len() {
		file, _ := f.Plain.Data(part)
		if !patch.HoldsTensors(file.Name) || file.InPlace.Load() {
			continue
		}
		if len(targets) == 0 || targets[len(targets)-1].File != file {
			targets = append(targets, &target{File: file})
		}
		t := targets[len(targets)-1]
		t.parts = append(t.parts, part)
		if !f.Plain.Has(part) {
			lacking[file] += f.Plain.Lacks(part)
			most = max(most, lacking[file])
		}
	}
	if most < minLacking {
		return nil
	}
	return targets[:min(len(targets), maxFiles)]
}

// match returns the targets, each with a plan that pairs its bytes with local ones. It asks the hub nothing unless this
// machine has a weight file.
func (f *Fetcher) match(ctx context.Context) ([]*target, error) {
	targets := f.targets()
	if len(targets) == 0 {
		return nil, nil
	}
	bases, err := f.localFiles(ctx)
	if err != nil || len(bases) == 0 {
		return nil, err
	}
	matcher := patch.NewMatcher(bases)
	return targets, parallel.For(ctx, len(targets), filesAtOnce, func(ctx context.Context, i int) (err error) {
		t := targets[i]
		src := &hubFile{ctx: ctx, hub: f.Hub, sum: t.SHA256}
		tensors, _ := safetensors.ReadTensors(src, t.Size) // Any other file is matched by its offsets.
		if src.err != nil {
			return src.err
		}
		if plans := matcher.Plans(patch.File{Path: t.Name, Size: t.Size, Tensors: tensors}); len(plans) == 1 {
			t.plan = plans[0] // worthPatching takes its sample.
		} else {
			t.plan, err = f.choose(ctx, t, plans)
		}
		return err
	})
}

// localFiles lists this machine's weight files that the hub can make patches from, and fills f.paths.
func (f *Fetcher) localFiles(ctx context.Context) (files []patch.File, _ error) {
	var bases []folder.Base
	described, all := map[string]patch.File{}, f.Bases()
	for i, name := range folder.Names(all) {
		if b := all[i]; len(bases) < maxFiles && hubapi.IsHash(b.ETag) && b.Size >= folder.MinBaseSize {
			if tensors := localTensors(b); len(tensors) > 0 || patch.HoldsTensors(name) {
				bases, described[b.ETag] = append(bases, b), patch.File{ID: b.ETag, Path: name, Size: b.Size, Tensors: tensors}
			}
		}
	}
	bases, err := f.Readable(ctx, bases)
	f.paths = map[string]string{}
	for _, b := range bases {
		files, f.paths[b.ETag] = append(files, described[b.ETag]), b.Path
	}
	return files, err
}

// choose is patch.Choose, with the samples fetched from the hub.
func (f *Fetcher) choose(ctx context.Context, t *target, plans []patch.Plan) (patch.Plan, error) {
	return patch.Choose(plans, func(sample patch.Request, base, data []byte) error {
		if f.readBase(sample, base) != nil {
			return patch.ErrOtherBase
		}
		wire, err := f.Hub.PatchFrom(ctx, t.SHA256, sample, base)
		if err == nil && patch.Decode(data, base, wire) != nil {
			return patch.ErrOtherBase
		}
		return err
	})
}

// localTensors returns nothing for a file that cannot be read as safetensors.
func localTensors(b folder.Base) []safetensors.Tensor {
	src, err := os.Open(b.Path)
	if err != nil {
		return nil
	}
	defer src.Close()
	tensors, _ := safetensors.ReadTensors(src, b.Size)
	return tensors
}

// hubFile reads ranges of a file on the hub, by asking for patches that have no base.
type hubFile struct {
	ctx context.Context
	hub Hub
	sum string
	err error // the first failure
}

func (h *hubFile) ReadAt(p []byte, offset int64) (n int, _ error) {
	clear(p)
	for piece := range slices.Chunk(p, patch.MaxLen) {
		wire, err := h.hub.Patch(h.ctx, h.sum, patch.Request{{Offset: offset + int64(n), Len: len(piece), Kind: patch.Bytes}})
		if err == nil {
			err = patch.Decode(piece, piece, wire)
		}
		h.err = cmp.Or(h.err, err)
		if err != nil {
			return n, err
		}
		n += len(piece)
	}
	return n, nil
}
