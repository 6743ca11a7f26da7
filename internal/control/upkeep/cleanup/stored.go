package cleanup

// This file counts the stored bytes of the owners whose quota is on those.

import (
	"context"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/compaction"
	"granary/internal/catalog/files"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/quotas"
	"granary/internal/clock"
	"granary/internal/control/upkeep/tenure"
)

// StoredCounter returns a step that counts again if the catalog has changed. It takes a tenth of one core's time at most.
func StoredCounter(t *tenure.Tenure) func() error {
	var counted catalog.Versions
	var next time.Time
	return func() error {
		began := time.Now()
		meta, err := t.Meta()
		if err != nil || began.Before(next) || meta.Names == counted.Names && meta.Data == counted.Data {
			return err
		}
		var changed []quotas.NoteStored
		err = t.View(func(v *catalog.View) (err error) {
			changed, err = countStored(t.Context(), v)
			return err
		})
		next = time.Now().Add(clock.Rest(began, 9, time.Hour))
		for i := 0; i < len(changed) && err == nil; i++ {
			_, err = remote.Do(t.Context(), t.Cluster, changed[i])
		}
		if err == nil {
			counted = meta.Versions
		}
		return err
	}
}

// countStored returns the counts that differ from the recorded ones. Each is made as if its owner were alone in the hub, so sharing
// bytes with another owner saves nothing, and tells nothing.
func countStored(ctx context.Context, v *catalog.View) (changed []quotas.NoteStored, _ error) {
	all, err := quotas.ListQuotas{}.Run(v)
	if err != nil {
		return nil, err
	}
	for owner, q := range all {
		if !q.OnStored {
			continue
		}
		var committed []compaction.File
		owned := map[catalog.RepoID]bool{}
		for repo := range repos.All(v) {
			if repo.Owner != owner {
				continue
			}
			owned[repo.ID] = true
			for _, f := range files.ListCommitted(v, repo.ID, 0, catalog.SHA256{}) {
				committed = append(committed, compaction.File{Repo: repo.ID, SHA256: f.SHA256})
			}
		}
		stored, err := compaction.FreeableFiles(ctx, v, committed, func(id catalog.RepoID) bool { return !owned[id] })
		if err != nil {
			return nil, err
		} else if stored != q.Stored {
			changed = append(changed, quotas.NoteStored{Owner: owner, Bytes: stored})
		}
	}
	return changed, nil
}
