package filehash

import (
	"context"
	"slices"

	"granary/internal/catalog/files"
	"granary/internal/format/bundle"
	"granary/internal/gateway/fileread"
	"granary/internal/stager/kept"
	"granary/internal/upload"
)

// advise tells the keepers which pages the next push is likely to read, and which it will not. It expects the next push
// to read the pages of the pushed files, and not those that only the replaced files had. It looks up the repository's
// head at once, before the push's commit can move it. It then waits on the channel hashed, and gives the advice only if
// that says that the files were hashed successfully.
func (s *Hasher) advise(to upload.Target, pushed []File, hashed <-chan bool) {
	layouts := make([]fileread.Layout, len(pushed))
	for i, f := range pushed {
		layouts[i] = fileread.Layout{Refs: f.Refs, Terms: f.Terms}
	}
	s.inBackground(to.User, func(ctx context.Context) error {
		head, err := s.Dedup.Head(ctx, to)
		if err != nil || !<-hashed {
			return err
		}
		advice, err := s.compare(ctx, head, layouts)
		s.Kept.Advise(ctx, advice)
		return err
	})
}

// KeepResent gives the keeper a bundle that a client has sent although the hub had it, unless the keeper has it too. The
// push's check is about to read it. And if its hosts are lost meanwhile, no answer will make the client send it again.
func (s *Hasher) KeepResent(ctx context.Context, b upload.Verified) {
	if (kept.Pages{}).With(0, len(b.Body)).Minus(s.Kept.PagesOf(ctx, b.Ref)).Count() > 0 {
		s.Kept.Fill(ctx, b.Ref, b.Table, 0, b.Body)
	}
}

// compare works out the advice. A file of the head counts as replaced if at least half of its pages are also in the
// pushed files. Failing that, it counts as replaced if a pushed file of the same size has not been matched to
// another. A push that replaces nothing gets no advice, since nothing suggests that another push will follow.
func (s *Hasher) compare(ctx context.Context, head []files.Located, pushed []fileread.Layout) (advice []kept.Advice, _ error) {
	if len(head) == 0 {
		return nil, nil
	}
	wanted, replaced, staying, sizes := footprint{}, footprint{}, footprint{}, map[int64]int{}
	for _, l := range pushed {
		sizes[l.Size()]++
		if err := wanted.add(ctx, s, l); err != nil {
			return nil, err
		}
	}
	var others []files.Located
	for _, f := range head {
		own := footprint{}
		if wanted.touches(f) {
			if err := own.addFile(ctx, s, f); err != nil {
				return nil, err
			}
		}
		if wanted.hasHalfOf(own) {
			sizes[f.Size]--
			replaced.merge(own)
		} else {
			others = append(others, f)
		}
	}
	var rest []files.Located
	for _, f := range others {
		sizes[f.Size]--
		if sizes[f.Size] < 0 {
			rest = append(rest, f)
		} else if err := replaced.addFile(ctx, s, f); err != nil {
			return nil, err
		}
	}
	if len(replaced) == 0 {
		return nil, nil
	}
	for _, f := range rest {
		if replaced.touches(f) {
			if err := staying.addFile(ctx, s, f); err != nil {
				return nil, err
			}
		}
	}
	staying.merge(wanted)
	for gen, pages := range wanted {
		advice = append(advice, kept.Advice{Gen: gen, Wanted: pages, Spare: replaced[gen].Minus(staying[gen])})
	}
	for gen := range replaced {
		if _, ok := wanted[gen]; !ok {
			advice = append(advice, kept.Advice{Gen: gen, Spare: kept.AllPages.Minus(staying[gen])})
		}
	}
	return advice, nil
}

// footprint is the set of pages that some files use, by generation. It includes the pages of each generation's
// chunk table.
type footprint map[uint64]kept.Pages

func (p footprint) add(ctx context.Context, s *Hasher, l fileread.Layout) error {
	for _, t := range l.Terms {
		ref := l.Refs[t.Bundle]
		table, err := s.Cache.Table(ctx, ref)
		if err != nil {
			return err
		}
		p[ref.Gen] = p[ref.Gen].With(table.Offset(int(t.Start)), table.Offset(int(t.End))).With(int(ref.BodyLen), int(ref.Len()))
	}
	return nil
}

func (p footprint) addFile(ctx context.Context, s *Hasher, f files.Located) error {
	return s.Files.EachPart(ctx, f, 0, f.Size, func(part fileread.Layout, _ int64) error { return p.add(ctx, s, part) })
}

func (p footprint) merge(q footprint) {
	for gen, pages := range q {
		p[gen] = p[gen].Plus(pages)
	}
}

func (p footprint) touches(f files.Located) bool {
	return slices.ContainsFunc(f.Refs, func(ref bundle.Ref) bool { return p[ref.Gen] != kept.Pages{} })
}

func (p footprint) hasHalfOf(q footprint) bool {
	all, lacking := 0, 0
	for gen, pages := range q {
		all, lacking = all+pages.Count(), lacking+pages.Minus(p[gen]).Count()
	}
	return all > 0 && 2*lacking <= all
}
