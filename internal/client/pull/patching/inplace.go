package patching

import (
	"slices"

	"granary/internal/client/pull/assemble"
	"granary/internal/format/patch"
)

// InPlace waits for the plans, and returns the SHA-256 of each file's base if the file can be made by changing that where it lies.
// It can if its plan compares each byte with the same byte of the base or with none, and no other plan reads the base.
func (p *Plans) InPlace() map[*assemble.File]string {
	inPlace, readers := map[*assemble.File]string{}, map[string]int{}
	for _, b := range p.batches {
		answer, _ := b.answer() // Fetch reports the failure.
		for i, plan := range answer.Plans {
			segments := plan.Steps("")[0].Segments // The later steps of a chain read only the draft.
			read := patch.Request(segments).Bases()
			for _, base := range read {
				readers[base]++
			}
			if len(read) == 1 && !slices.ContainsFunc(segments, func(s patch.Segment) bool { return s.Base != "" && s.BaseOffset != s.Offset }) {
				inPlace[b.files[i]] = read[0]
			}
		}
	}
	for f, base := range inPlace {
		if readers[base] > 1 {
			delete(inPlace, f)
		}
	}
	return inPlace
}
