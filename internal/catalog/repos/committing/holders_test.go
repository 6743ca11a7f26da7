package committing_test

import (
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/catalogtest"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/branching"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/policies"
	"granary/internal/catalog/repos/purging"
	"granary/internal/catalog/repos/repostest"
	"granary/internal/catalog/repos/trees"
)

// trial is a repository whose only copy of a file is in the history of the branch "try".
type trial struct {
	*catalogtest.Rig
	repo                    catalog.RepoID
	lab, ann, other, reader catalog.UserID
	file                    trees.Change
}

func newTrial(t *testing.T, version catalog.Version) trial {
	r := catalogtest.NewAt(t, version)
	h := trial{Rig: r, ann: r.NewUser("ann"), other: r.NewUser("other"), reader: r.NewUser("reader")}
	h.lab = catalogtest.Do(r, accounts.AddAccount{By: r.Admin, Name: "lab", Kind: accounts.Organisation}).ID
	for name, access := range map[string]accounts.Access{"ann": accounts.Write, "other": accounts.Write, "reader": accounts.Read} {
		catalogtest.Do(r, accounts.SetMember{By: r.Admin, Org: "lab", User: name, Access: access})
	}
	for catalogtest.Do(r, repos.SetQuota{By: r.Admin, Owner: "lab", Limit: 1 << 20}).Uncounted != 0 {
		continue
	}
	h.repo = r.NewRepo("lab/m")
	catalogtest.Do(r, branching.CreateRef{User: r.Admin, Repo: h.repo, Name: "try"})
	h.file = r.Put(h.repo, "w", trees.Large, "weights")
	for _, change := range []trees.Change{h.file, {Path: "w"}} {
		catalogtest.Do(r, committing.MakeCommit{User: r.Admin, Repo: h.repo, Rev: "try", Summary: "s", Changes: []trees.Change{change}})
	}
	return h
}

func (h trial) find(user catalog.UserID) files.Located {
	return catalogtest.Ask(h.Rig, repos.FindFiles{User: user, Repo: h.repo, SHA256s: []catalog.SHA256{h.file.SHA256}})[0]
}

func (h trial) upload(user catalog.UserID) {
	catalogtest.Do(h.Rig, files.RecordFiles{Repo: h.repo, User: user, Files: []files.File{h.find(user).File}})
}

func (h trial) commit(user catalog.UserID) committing.MakeCommit {
	return committing.MakeCommit{User: user, Repo: h.repo, NewPull: user == h.reader, Summary: "s", Changes: []trees.Change{h.file}}
}

func (h trial) deleteBranch() {
	catalogtest.Do(h.Rig, branching.DeleteRef{User: h.Admin, Repo: h.repo, Name: "try"})
	repostest.ReleaseAll(h.Rig)
}

func TestAPushOutlastsTheHistoryThatHadItsFile(t *testing.T) {
	for name, giveUp := range map[string]func(trial){
		"deleted": trial.deleteBranch,
		"squashed": func(h trial) {
			catalogtest.Do(h.Rig, branching.Squash{User: h.Admin, Repo: h.repo, Branch: "try", Summary: "s"})
		},
		"moved": func(h trial) {
			catalogtest.Do(h.Rig, branching.SetBranch{User: h.Admin, Repo: h.repo, Name: "try", From: "main", Overwrite: true})
		},
		"expired": func(h trial) {
			rule := policies.Rule{Last: 1}
			catalogtest.Do(h.Rig, policies.SetRule{User: h.Admin, Repo: h.repo, Rule: &rule})
			catalogtest.Do(h.Rig, purging.Expire{Repo: h.repo, Rule: rule, Checked: h.View().Meta().LastCommand, SHA256s: []catalog.SHA256{h.file.SHA256}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newTrial(t, catalog.Latest)
			if h.find(h.Admin).Unheld || !h.find(h.ann).Unheld || h.find(h.reader).Unheld {
				t.Fatal("only a writer who has not pushed the file should have to record it")
			}
			h.upload(h.ann)
			h.upload(h.reader)
			if h.find(h.ann).Unheld {
				t.Fatal("every push would record the file again")
			}
			giveUp(h)
			repostest.Sweep(h.Rig, 0)
			repostest.WantUsed(h.Rig, h.lab, 0)

			copied := h.commit(h.ann)
			copied.Changes[0].Size = -1
			for _, refused := range []committing.MakeCommit{h.commit(h.other), h.commit(h.reader), copied} {
				if _, err := catalogtest.Try(h.Rig, refused); catalog.CodeOf(err) != files.FileMissing && catalog.CodeOf(err) != catalog.Forbidden {
					t.Fatalf("user %d named the file by its hash, and got %v", refused.User, err)
				}
			}
			catalogtest.Do(h.Rig, h.commit(h.ann))
			repostest.Sweep(h.Rig, 0)
			repostest.Sweep(h.Rig, 0)
			catalogtest.Ask(h.Rig, files.GetFile{Repo: h.repo, SHA256: h.file.SHA256})
			repostest.WantUsed(h.Rig, h.lab, h.file.Size)
		})
	}
}

func TestAPushOutlastsNeitherAPurgeNorCleanup(t *testing.T) {
	for name, remove := range map[string]func(trial){
		"purged": func(h trial) {
			repostest.Purge(h.Rig, h.repo, 1, h.file.SHA256)
			h.deleteBranch()
		},
		"cleaned up": func(h trial) {
			h.deleteBranch()
			repostest.Sweep(h.Rig, 0)
			repostest.Sweep(h.Rig, 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newTrial(t, catalog.Latest)
			h.upload(h.ann)
			remove(h)
			catalogtest.Refuses(h.Rig, files.FileMissing, h.commit(h.ann))
			catalogtest.Refuses(h.Rig, files.FileMissing, h.commit(h.Admin))
		})
	}
}

func TestVersion4RecordsNoHolders(t *testing.T) {
	h := newTrial(t, catalog.V4)
	h.upload(h.ann)
	h.deleteBranch()
	catalogtest.Do(h.Rig, catalog.RaiseVersion{To: catalog.V5})
	catalogtest.Refuses(h.Rig, files.FileMissing, h.commit(h.ann))
	catalogtest.Refuses(h.Rig, files.FileMissing, h.commit(h.Admin))
}
