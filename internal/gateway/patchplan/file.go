package patchplan

import (
	"bytes"
	"context"
	"fmt"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/trees"
	"granary/internal/control/leaderapi"
	"granary/internal/format/bundle"
	"granary/internal/format/checkpoint"
	"granary/internal/format/pack"
	"granary/internal/format/patch"
	"granary/internal/format/safetensors"
	"granary/internal/format/xet"
	"granary/internal/gateway/fileread"
	"granary/internal/gateway/memory"
	"granary/internal/parallel"
	"granary/internal/upload"
)

const (
	readsAtOnce = 16
	// These are the memory that planning takes for each byte of a safetensors header, and for each term of a file.
	memoryPerHeaderByte = 4
	memoryPerTerm       = 384
)

// file is a file of weights, new or old.
type file struct {
	patch.File
	repo      catalog.RepoID
	sum       catalog.SHA256
	record    *files.Located // nil until it is looked up, and if the user cannot read it
	stretches []pack.Stretch // nil until they are needed
}

func newFile(repo catalog.RepoID, e trees.TreeEntry) *file {
	return &file{File: patch.File{ID: fmt.Sprint(repo, "/", e.SHA256), Path: e.Name, Size: e.Size}, repo: repo, sum: e.SHA256}
}

func (f *file) isSafetensors() bool {
	return checkpoint.IsSafetensors(f.Path)
}

// origins has the repository of each bundle of those bases that are not in the upload's own.
type origins map[xet.Hash]catalog.RepoID

func (o origins) note(base *file, to upload.Target) {
	if base.repo != to.Repo {
		for _, hash := range base.record.Bundles {
			o[hash] = base.repo
		}
	}
}

func (o origins) describe(hash xet.Hash, plan patch.Plan) leaderapi.BundlePlan {
	b := leaderapi.BundlePlan{Hash: hash, Plan: plan, Foreign: map[xet.Hash]catalog.RepoID{}}
	for base := range b.Named() {
		if repo, ok := o[base]; ok {
			b.Foreign[base] = repo
		}
	}
	return b
}

// lookUp finds the records of those of the files that the user may read, and returns those files.
func (p *Planner) lookUp(ctx context.Context, user catalog.UserID, all []*file) (readable []*file, _ error) {
	if user == theHub {
		return p.lookUpCommitted(ctx, all)
	}
	for len(all) > 0 {
		q := repos.FindFiles{User: user, Repo: all[0].repo}
		for i := 0; i < len(all) && all[i].repo == q.Repo; i++ {
			q.SHA256s = append(q.SHA256s, all[i].sum)
		}
		records, err := p.Dedup.FindAll(ctx, q)
		if err != nil {
			return nil, err
		}
		for i, record := range records {
			if record.Repo == q.Repo {
				all[i].record, readable = &record, append(readable, all[i])
			}
		}
		all = all[len(q.SHA256s):]
	}
	return readable, nil
}

// readTensors lists the tensors of those files that are safetensors. One with a malformed header is left without.
func (p *Planner) readTensors(ctx context.Context, all []*file) error {
	readers, sizes := make([]reader, len(all)), make([]int64, len(all))
	if err := parallel.For(ctx, len(all), readsAtOnce, func(_ context.Context, i int) error {
		readers[i] = reader{ctx: ctx, files: p.Files, file: all[i]}
		if start := make([]byte, safetensors.LengthSize); all[i].isSafetensors() && readers[i].fill(start, 0) == nil {
			sizes[i] = safetensors.HeaderLength(start)
		}
		return nil
	}); err != nil {
		return err
	}
	var total int64
	for i, size := range sizes {
		if size < 0 || size > all[i].Size || !memory.CouldHave(ctx, memoryPerHeaderByte*(total+size)) {
			sizes[i] = 0
		}
		total += sizes[i]
	}
	if err := memory.Use(ctx, memoryPerHeaderByte*total); err != nil {
		return err
	}
	return parallel.For(ctx, len(all), readsAtOnce, func(_ context.Context, i int) error {
		if sizes[i] > 0 {
			all[i].Tensors, _ = safetensors.ReadTensors(readers[i], all[i].Size)
		}
		return nil
	})
}

// reader is an io.ReaderAt of a file.
type reader struct {
	ctx   context.Context
	files *fileread.Reader
	file  *file
}

func (r reader) fill(dst []byte, offset int64) error {
	return r.files.Read(r.ctx, bytes.NewBuffer(dst[:0]), *r.file.record, offset, int64(len(dst)))
}

func (r reader) ReadAt(dst []byte, offset int64) (int, error) {
	if err := r.fill(dst, offset); err != nil {
		return 0, err
	}
	return len(dst), nil
}

// locate finds where in its bundles a file's bytes are.
func (p *Planner) locate(ctx context.Context, f *file) error {
	if f.stretches != nil {
		return nil
	}
	var stretches []pack.Stretch
	err := p.Files.EachPart(ctx, *f.record, 0, f.Size, func(part fileread.Layout, _ int64) error {
		if err := memory.Use(ctx, memoryPerTerm*int64(len(part.Terms))); err != nil {
			return err
		}
		return p.Files.EachTerm(ctx, part, func(i int, table bundle.Table) error {
			t := part.Terms[i]
			stretches = append(stretches, pack.Stretch{Bundle: part.Refs[t.Bundle].Hash, From: table.DecodedOffset(int(t.Start)), To: table.DecodedOffset(int(t.End))})
			return nil
		})
	})
	if err == nil {
		f.stretches = stretches
	}
	return err
}
