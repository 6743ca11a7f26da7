package repos

import (
	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/format/xet"
)

// RestsOn lists the bundles that must be durable for the commit to succeed.
func (c MakeCommit) RestsOn(v *catalog.View) (hashes []xet.Hash) {
	seen := map[catalog.SHA256]bool{}
	for _, change := range c.Changes {
		if change.Kind != Inline && !seen[change.SHA256] {
			seen[change.SHA256] = true
			hashes = append(hashes, files.BundlesOf(v, c.Repo, change.SHA256)...)
		}
	}
	return hashes
}
