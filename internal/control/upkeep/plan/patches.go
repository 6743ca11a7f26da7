package plan

import (
	"cmp"
	"maps"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/format/xet"
)

// Patches returns the job that codes those of the planned bundles that may still be patched.
func Patches(v *catalog.View, planned *leaderapi.Plans) (leaderapi.Job, bool) {
	left := &leaderapi.Plans{User: planned.User, Repo: planned.Repo}
	for _, b := range planned.Bundles {
		if stored := storage.BundleByHash(v, b.Hash); !stored.MayBePatched() || stored.Carriers != nil && !storage.IsStranded(v, b.Hash) {
			continue
		}
		if b, allowed := WithOrigins(v, planned.User, planned.Repo, b); allowed {
			left.Bundles = append(left.Bundles, b)
		}
	}
	return leaderapi.Job{Plans: left}, len(left.Bundles) > 0
}

// WithOrigins completes b.Foreign with the carriers of the patched bundles that b names, since its patch will lean on those.
// It reports false unless the user may read them all. Anybody can come to have a patched bundle, by uploading the same bytes.
func WithOrigins(v *catalog.View, user catalog.UserID, own catalog.RepoID, b leaderapi.BundlePlan) (_ leaderapi.BundlePlan, allowed bool) {
	canRead := func(repo catalog.RepoID) bool {
		if user == 0 {
			return repo == own
		}
		_, err := repos.OpenAnyAs(v, user, repo, accounts.Read)
		return err == nil
	}
	origins := map[xet.Hash]catalog.RepoID{}
	for hash := range b.Named() {
		previous := storage.PatchOf(v, hash)
		if !canRead(cmp.Or(b.Foreign[hash], own)) {
			return b, false
		} else if previous == nil {
			continue
		} else if !previous.VisibleTo(canRead) {
			return b, false
		}
		for _, base := range previous.Carriers {
			origins[base.Hash] = base.Repo
		}
	}
	maps.Copy(origins, b.Foreign)
	b.Foreign = origins
	return b, true
}
