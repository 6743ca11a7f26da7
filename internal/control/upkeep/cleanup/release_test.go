package cleanup_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/files"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/branching"
	"granary/internal/catalog/repos/buckets"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/largefiles"
	"granary/internal/catalog/repos/lifecycle"
	"granary/internal/catalog/repos/purging"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trash"
	"granary/internal/catalog/repos/trees"
	"granary/internal/control/upkeep/cleanup"
	"granary/internal/control/upkeep/upkeeptest"
	"granary/internal/must"
)

// newRepo founds the hub, and makes a repository.
func newRepo(r *upkeeptest.Rig) (admin catalog.UserID, repo catalog.RepoID) {
	must.Get(remote.Do(r.Ctx, r.Cluster, accounts.Found{Token: accounts.HashToken("admin")}))
	admin = must.Get(remote.Read(r.Ctx, r.Cluster, accounts.GetAccount{Name: "admin"})).ID
	return admin, must.Get(remote.Do(r.Ctx, r.Cluster, lifecycle.CreateRepo{User: admin, Type: repos.Model, Name: "admin/model"})).ID
}

func TestTheLeaderFinishesAPurgeOnAQuietHub(t *testing.T) {
	r := upkeeptest.NewRig(t, 0, 0)
	admin, repo := newRepo(r)
	record := files.RecordFiles{Repo: repo, User: admin}
	commit, purge := committing.MakeCommit{User: admin, Repo: repo, Summary: "add"}, purging.BeginPurge{User: admin, Repo: repo, Request: 1}
	for i := range largefiles.MaxLargeFiles {
		info := files.FileInfo{Size: 1}
		copy(info.SHA256[:], fmt.Sprint("file ", i))
		info.Hash = [32]byte(info.SHA256)
		record.Files, purge.SHA256s = append(record.Files, files.File{FileInfo: info}), append(purge.SHA256s, info.SHA256)
		commit.Changes = append(commit.Changes, trees.Change{Path: fmt.Sprint(i), Kind: trees.Large, SHA256: info.SHA256, Size: 1})
	}
	must.Get(remote.Do(r.Ctx, r.Cluster, record))
	must.Get(remote.Do(r.Ctx, r.Cluster, commit))
	purge.Checked = must.Get(r.Tenure.Meta()).LastCommand
	r.Control.Behind.Store(int64(time.Minute))
	for must.Get(remote.Do(r.Ctx, r.Cluster, purge)).Again {
		continue
	}
	step := cleanup.Releaser(r.Tenure)
	for _, want := range []bool{true, false} {
		must.Do(step())
		r.Control.View(func(v *catalog.View) {
			if trash.IsPurging(v, repo) != want {
				t.Fatalf("the purge has steps left: %t, want %t", !want, want)
			}
		})
		r.Control.Behind.Store(0) // a minute passes
	}
}

func TestADeletedTagHoldsItsCommitsForTheGrace(t *testing.T) {
	r := upkeeptest.NewRig(t, 0, 0)
	r.Config.GCGrace = time.Hour
	r.Elect()
	admin, repo := newRepo(r)
	for _, tag := range []struct {
		name string
		ago  time.Duration
	}{{"old", 70 * time.Minute}, {"recent", 40 * time.Minute}} {
		r.Control.Behind.Store(int64(tag.ago))
		must.Get(remote.Do(r.Ctx, r.Cluster, branching.CreateRef{User: admin, Repo: repo, Tag: true, Name: tag.name}))
		must.Get(remote.Do(r.Ctx, r.Cluster, branching.DeleteRef{User: admin, Repo: repo, Tag: true, Name: tag.name}))
	}
	r.Control.Behind.Store(0)
	must.Get(r.Cleaner.PassWithoutBackup(r.Ctx, struct{}{}))
	r.Control.View(func(v *catalog.View) {
		if held := slices.Collect(revisions.DeletedTags(v, repo)); len(held) != 1 || held[0].Name != "refs/tags/recent" {
			t.Errorf("these tags still hold their commits: %v", held)
		}
	})
}

func TestNoMoreIsHeldForAnOwnerThanTheirQuota(t *testing.T) {
	r := upkeeptest.NewRig(t, 0, 0)
	r.Config.GCGrace = 24 * time.Hour
	r.Elect()
	r.Control.Behind.Store(int64(buckets.HoldFor))
	admin, _ := newRepo(r)
	must.Get(remote.Do(r.Ctx, r.Cluster, repos.SetQuota{By: admin, Owner: "admin", Limit: 25}))
	var two [2]catalog.RepoID
	for i := range two {
		two[i] = must.Get(remote.Do(r.Ctx, r.Cluster, lifecycle.CreateBucket{User: admin, Name: fmt.Sprint("admin/", i)})).ID
	}
	// The buckets take turns to overwrite a file of 10 bytes. So the versions up to the fourth are held.
	ages := []time.Duration{5 * time.Hour, 5 * time.Hour, 4 * time.Hour, 2 * time.Hour, time.Hour, time.Minute}
	for i, ago := range ages {
		r.Control.Behind.Store(int64(ago))
		info := files.FileInfo{SHA256: catalog.SHA256{1, byte(i)}, Hash: [32]byte{1, byte(i)}, Size: 10}
		must.Get(remote.Do(r.Ctx, r.Cluster, files.RecordFiles{Repo: two[i%2], User: admin, Files: []files.File{{FileInfo: info}}}))
		must.Get(remote.Do(r.Ctx, r.Cluster, buckets.Batch{User: admin, Repo: two[i%2], Changes: []buckets.Change{{Path: "a", SHA256: info.SHA256}}}))
	}
	r.Control.Behind.Store(0)
	must.Get(r.Cleaner.PassWithoutBackup(r.Ctx, struct{}{}))
	r.Control.View(func(v *catalog.View) {
		for i := range ages {
			if readable := files.IsCommitted(v, two[i%2], catalog.SHA256{1, byte(i)}); readable != (i >= 2) {
				t.Errorf("version %d is readable: %v", i, readable)
			}
		}
	})
}
