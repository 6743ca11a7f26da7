package files

import (
	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/format/xet"
)

// Freeing works out what purging some committed files would free, without purging them.
// Like Purge, it counts the bundles that would lose their last reference.
type Freeing struct {
	Bytes int64              // the bundles' stored size, before erasure coding
	refs  map[xet.Hash]int64 // the references of these files to bundles that others use too, as far as is known
}

// AddFile adds a file. Each may be added once.
func (f *Freeing) AddFile(v *catalog.View, repo catalog.RepoID, sum catalog.SHA256) {
	for _, hash := range BundlesOf(v, repo, sum) {
		f.drop(v, hash, 1)
	}
}

// Add adds the files of another Freeing.
func (f *Freeing) Add(v *catalog.View, other Freeing) {
	f.Bytes += other.Bytes
	for hash, n := range other.refs {
		f.drop(v, hash, n)
	}
}

func (f *Freeing) drop(v *catalog.View, hash xet.Hash, n int64) {
	if f.refs == nil {
		f.refs = map[xet.Hash]int64{}
	}
	if f.refs[hash] += n; f.refs[hash] == storage.References(v, hash) {
		f.Bytes += int64(storage.CurrentGeneration(v, hash).Ref.BodyLen)
		delete(f.refs, hash)
	}
}
