package patchplan

import (
	"context"
	"fmt"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/trees"
	"granary/internal/control/leaderapi"
	"granary/internal/format/bundle"
	"granary/internal/format/likeness"
	"granary/internal/format/pack"
	"granary/internal/format/patch"
	"granary/internal/format/xet"
	"granary/internal/gateway/fileread"
	"granary/internal/gateway/memory"
	"granary/internal/upload"
)

const (
	filesAtOnce, readsAtOnce = 4, 16
	// memoryPerTerm is what planning takes for each term of a file.
	memoryPerTerm = 384
)

// file is a file of weights, new or old.
type file struct {
	likeness.File
	repo      catalog.RepoID
	sum       catalog.SHA256
	record    *files.Located // nil until it is looked up, and if the user cannot read it
	stretches []pack.Stretch // nil until they are needed
}

func newFile(repo catalog.RepoID, e trees.TreeEntry) *file {
	return &file{File: likeness.File{ID: fmt.Sprint(repo, "/", e.SHA256), Path: e.Name, Size: e.Size}, repo: repo, sum: e.SHA256}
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
