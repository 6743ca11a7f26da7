package releasing

// This file remembers the releases that a tag's followers may still run, since those after them have failed to load.

import (
	"granary/internal/catalog"
	"granary/internal/format/gitobj"
)

// Loaded says how many of a tag's followers have reported that they run a release.
type Loaded uint8

// The amounts. A tag with no followers has ByNone.
const (
	ByNone Loaded = iota
	BySome
	ByAll
)

func (t *Tag) noteLoaded(by Loaded) {
	if by != ByNone {
		t.LoadedBySome = t.Commit
	}
	if by == ByAll {
		t.LoadedByAll = t.Commit
	}
}

// InUse lists the last releases of a tag, by its short name, that some and that all of its followers have run. Either may be zero.
func InUse(v *catalog.View, repo catalog.RepoID, tag string) []gitobj.Oid {
	r, _ := records.Get(v, catalog.IDKey(repo).Str(tag))
	return []gitobj.Oid{r.LoadedBySome, r.LoadedByAll}
}
