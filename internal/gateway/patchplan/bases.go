package patchplan

// This file finds the stored bundles that a pushed patch is compared with, and the plain one on which it will lean.
// The leader is asked once for a file, and not for each of its bundles.

import (
	"context"
	"slices"
	"time"

	"granary/internal/catalog/files"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/format/bundle"
	"granary/internal/format/patch"
	"granary/internal/format/xet"
	"granary/internal/gateway/fileread"
	"granary/internal/gateway/memory"
)

// byBundle turns a plan whose bases are files into one whose bases are those files' bundles.
func (p *Planner) byBundle(ctx context.Context, plan patch.Plan, bases map[string]files.Located) (out patch.Plan, _ error) {
	for _, s := range plan {
		if s.Base == "" {
			out = out.Append(s)
			continue
		}
		var layout patch.Plan
		from, to := s.BaseOffset, s.BaseOffset+int64(s.Len)
		err := p.Files.EachPart(ctx, bases[s.Base], from, to, func(part fileread.Layout, at int64) error {
			for len(part.Terms) > 0 && at+int64(part.Terms[0].Size) <= from {
				at, part.Terms = at+int64(part.Terms[0].Size), part.Terms[1:]
			}
			part = part.Cover(0, to-at).Layout
			if err := memory.Use(ctx, memoryPerTerm*int64(len(part.Terms))); err != nil {
				return err
			}
			add := func(t files.Term, offset int) {
				layout = layout.Append(patch.Segment{Offset: at, Len: int(t.Size), Base: part.Refs[t.Bundle].Hash.String(), BaseOffset: int64(offset)})
				at += int64(t.Size)
			}
			// A step's files are made of whole bundles, and only a term that starts inside one needs its table.
			if !slices.ContainsFunc(part.Terms, func(t files.Term) bool { return t.Start > 0 }) {
				for _, t := range part.Terms {
					add(t, 0)
				}
				return nil
			}
			return p.Files.EachTerm(ctx, part, func(i int, table bundle.Table) error {
				add(part.Terms[i], table.DecodedOffset(int(part.Terms[i].Start)))
				return nil
			})
		})
		if err != nil {
			return nil, err
		}
		out = append(out, patch.Plan{s}.Through(map[string]patch.Plan{s.Base: layout})...)
	}
	return out, nil
}

const (
	// groupLen is how many of a file's bundles are looked up together.
	groupLen = 256
	// mainBaseFor is the longest that an answer is used. A bundle may become a base itself, and an old answer then sends its
	// patch to a stager that has to fetch it.
	mainBaseFor    = 5 * time.Second
	mainBaseMemory = 4 << 20
)

// bundleGroup names some bundles of a file.
type bundleGroup [32]byte

type mainBases struct {
	gens  []uint64
	asked time.Time
}

func newMainBases() *memory.Cache[bundleGroup, mainBases] {
	return memory.NewCache(mainBaseMemory, func(_ bundleGroup, m mainBases) int64 { return 8 * int64(len(m.gens)) })
}

// mainBase returns the generation of the plain bundle on which a patch against one of the bases' bundles will lean most, or zero if there is none.
func (p *Planner) mainBase(ctx context.Context, hash xet.Hash, bases map[string]files.Located) (uint64, error) {
	for _, f := range bases {
		if i := slices.Index(f.Bundles, hash); i >= 0 {
			first := i / groupLen * groupLen
			gens, err := p.mainBasesOf(ctx, f.Bundles[first:min(first+groupLen, len(f.Bundles))])
			if err != nil {
				return 0, err
			}
			return gens[i-first], nil
		}
	}
	return 0, nil
}

func (p *Planner) mainBasesOf(ctx context.Context, hashes []xet.Hash) ([]uint64, error) {
	var all []byte
	for _, hash := range hashes {
		all = append(all, hash[:]...)
	}
	group := bundleGroup(xet.PlainSum(all))
	if old, ok := p.mainBases.LookUp(group); ok && time.Since(old.asked) > mainBaseFor {
		p.mainBases.Forget(group)
	}
	m, err := p.mainBases.Get(ctx, group, func(ctx context.Context) (mainBases, error) {
		found, err := remote.Peek(ctx, p.Cluster, storage.GetBundles{Hashes: hashes})
		m := mainBases{asked: time.Now()}
		for _, b := range found {
			m.gens = append(m.gens, b.MainBase())
		}
		return m, err
	})
	return m.gens, err
}
