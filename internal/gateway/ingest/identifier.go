package ingest

import (
	"slices"

	"granary/internal/catalog/files"
	"granary/internal/format/xet"
)

// identifier computes two things from a file's chunks: its Xet hash, and the sample of chunks by which dedup
// queries can find it.
type identifier struct {
	tree    xet.Tree
	samples []uint64
}

func (id *identifier) add(hash xet.Hash, size int) {
	id.tree.Add(hash, size)
	if len(id.samples) == 0 || hash.Sampled() && len(id.samples) < files.MaxSamples {
		id.samples = append(id.samples, files.Sample(hash))
	}
}

func (id *identifier) finish() (xet.Hash, []uint64) {
	slices.Sort(id.samples)
	return id.tree.FileHash(), slices.Compact(id.samples)
}
