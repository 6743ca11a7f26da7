package committing

// The commit of a file's only uploader ends the wait for its sent bytes: see files/sent.go. But that may have been another of the
// user's jobs, and not the sender. A commit does not say which upload it follows, but its announcement says when its
// push began. A bundle that was first saved after that may be one that this push has sent. Those that it only reuses are older.

import (
	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos/trees"
	"granary/internal/catalog/storage"
)

func init() { catalog.RegisterQuery(catalog.V7, "FindExposure", FindExposure{}) }

// FindExposure looks for the bundles of a commit that were first saved while its push was under way, and count hosts that are down.
type FindExposure struct {
	User    catalog.UserID
	Repo    catalog.RepoID
	Rev     string
	NewPull bool
	Changes []trees.Change // see MayHaveSent
}

// Exposure answers FindExposure.
type Exposure struct {
	AllUp   bool             // no node is down, so the commit's other changes need no asking about
	Exposed []storage.Bundle // for a patched bundle, its exposed carriers
}

// MayHaveSent lists the changes whose files were uploaded after an announcement of their paths.
func (c MakeCommit) MayHaveSent() (changes []trees.Change) {
	for _, change := range c.Changes {
		if c.Stage >= AsAnnounced && change.Kind.InBundles() && followsPreupload(change) {
			changes = append(changes, change)
		}
	}
	return changes
}

// Run implements Query.
func (q FindExposure) Run(v *catalog.View) (out Exposure, _ error) {
	if !v.AnyDown() {
		return Exposure{AllUp: true}, nil
	}
	_, ref, err := Target(v, q.User, q.Repo, q.Rev, q.NewPull)
	if err != nil {
		return out, err
	}
	began, target := map[uint64]uint64{}, targetOf(ref.Name, q.NewPull)
	for _, a := range announcements.Scan(v, announcementsKey(q.Repo, q.User), nil) {
		if a.Target == target {
			for _, path := range a.Paths {
				began[path] = a.LastID // The newest counts, since an older one may be that of a push which was given up.
			}
		}
	}
	for _, change := range q.Changes {
		since, announced := began[hashOfPath(change.Path)]
		if !announced {
			continue
		}
		for _, hash := range files.BundlesOf(v, q.Repo, change.SHA256) {
			if !storage.FirstUsedAfter(v, hash, since) {
				continue
			}
			for _, b := range storage.BundleByHash(v, hash).Plain() {
				if b.Standing() == storage.Exposed {
					out.Exposed = append(out.Exposed, b)
				}
			}
		}
	}
	return out, nil
}
