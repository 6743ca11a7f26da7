package pack

import (
	"cmp"
	"slices"

	"granary/internal/format/patch"
	"granary/internal/format/xet"
)

// Planner turns plans for files into plans for their bundles. In a bundle's plan, offsets are decoded offsets, and a
// base is the text form of a bundle's hash. The zero value is ready.
type Planner struct {
	segments map[xet.Hash][]patch.Segment
}

// Add takes the plan of one file. The file is given as its stretches in order, and so is each base that the plan names.
func (p *Planner) Add(plan patch.Plan, file []Stretch, bases map[string][]Stretch) {
	layouts := map[string]patch.Plan{}
	for _, name := range patch.Request(plan).Bases() {
		var layout patch.Plan
		var at int64
		for _, s := range bases[name] {
			layout = layout.Append(patch.Segment{Offset: at, Len: s.To - s.From, Base: s.Bundle.String(), BaseOffset: int64(s.From)})
			at += int64(s.To - s.From)
		}
		layouts[name] = layout
	}
	plan = plan.Through(layouts)
	if p.segments == nil {
		p.segments = map[xet.Hash][]patch.Segment{}
	}
	var at int64
	for _, stretch := range file {
		end := at + int64(stretch.To-stretch.From)
		for _, s := range plan.Within(at, end) {
			s.Offset += int64(stretch.From) - at
			p.segments[stretch.Bundle] = append(p.segments[stretch.Bundle], s)
		}
		at = end
	}
}

// Plan returns the plan for a bundle, within this package's limits. Bytes that several files have follow one of them.
func (p *Planner) Plan(hash xet.Hash) patch.Plan { return PlanOf(hash, p.segments[hash]) }

// PlanOf makes a plan within this package's limits from a bundle's segments, which may overlap.
func PlanOf(hash xet.Hash, segments []patch.Segment) (plan patch.Plan) {
	segments, own := slices.Clone(segments), hash.String()
	slices.SortStableFunc(segments, func(a, b patch.Segment) int { return cmp.Compare(a.Offset, b.Offset) })
	named := map[string]bool{"": true}
	var at int64
	for _, s := range segments {
		if s.End() <= at || len(plan) == MaxSegments {
			continue
		}
		if s.Base == own || !named[s.Base] && len(named) > MaxBases {
			s.Base, s.BaseOffset = "", 0
		}
		named[s.Base] = true
		plan, at = plan.Append(s.Clip(max(at, s.Offset), s.End())), s.End()
	}
	return plan
}

// NeedsOf lists the chunks of plain bundles that it takes to read what a bundle's plan leans on. It reads only tables.
func NeedsOf(src Source, plan patch.Plan) ([]Base, error) { return addPlain(nil, src, plan, nil) }

// Worth reports whether a sample of a bundle shows that its patch is worth having. It reads about 16 chunks of the
// bundle, and as many of its bases.
func Worth(src Source, hash xet.Hash, plan patch.Plan) (bool, error) {
	table, err := src.Table(hash)
	if err != nil {
		return false, err
	}
	if plan, err = fitted(hash, plan, chunksOf(table)); err != nil {
		return false, err
	}
	r := newReader(src)
	defer r.close()
	return plan.PartlyWorth(func(sample patch.Request, base, data []byte) (err error) {
		data = data[:0]
		for _, s := range sample {
			if data, err = r.appendStretch(data, Stretch{hash, int(s.Offset), int(s.End())}); err != nil {
				return err
			}
		}
		return r.fillBase(base, sample)
	})
}
