package buckets_test

import (
	"crypto/sha256"
	"maps"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/catalogtest"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/buckets"
	"granary/internal/catalog/repos/lifecycle"
	"granary/internal/catalog/repos/repostest"
	"granary/internal/format/xet"
)

func (r rig) heldBytes() int64 { return maps.Collect(files.HeldBytes(r.View()))[r.id] }

func TestTheStepThatGivesABucketNewReadersEndsItsHolds(t *testing.T) {
	move := func(r rig, to string) lifecycle.MoveRepo {
		return lifecycle.MoveRepo{User: r.Admin, Repo: r.id, To: to}
	}
	for name, c := range map[string]struct {
		change func(r rig)
		ends   bool
	}{
		"publish": {func(r rig) { catalogtest.Do(r.Rig, repos.SetPrivate{User: r.Admin, Repo: r.id}) }, true},
		"give":    {func(r rig) { catalogtest.Do(r.Rig, move(r, "lab/runs")) }, true},
		"delete and undelete": {func(r rig) {
			r.deleteBucket()
			repostest.Finish(r.Rig, repostest.UndoOfNewest(r.Rig))
		}, true},
		"rename":       {func(r rig) { catalogtest.Do(r.Rig, move(r, "admin/other")) }, false},
		"refused move": {func(r rig) { catalogtest.Refuses(r.Rig, catalog.Forbidden, move(r, "nobody/runs")) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			catalogtest.Do(r.Rig, accounts.AddAccount{By: r.Admin, Name: "lab", Kind: accounts.Organisation})
			eve, sum := r.NewUser("eve"), catalog.SHA256(sha256.Sum256([]byte("mistake")))
			catalogtest.Do(r.Rig, accounts.SetMember{By: r.Admin, Org: "lab", User: "eve", Access: accounts.Write})
			r.apply(r.put("a", "mistake"), r.put("b", "kept"))
			r.apply(buckets.Change{Path: "a"})
			info, _ := files.Committed(r.View(), r.id, sum)
			c.change(r)

			_, err := files.GetFile{Repo: r.id, Hash: info.Hash}.Run(r.View())
			_, offered := files.NewFinder(r.View(), eve, func(catalog.RepoID) bool { return true }).BySHA256(r.id, sum)
			named := catalogtest.Ask(r.Rig, files.FindByHash{User: eve, Repo: r.id, Hashes: []xet.Hash{info.Hash}})[0].Size > 0
			if held := !c.ends; (err == nil) != held || offered != held || named != held || (r.heldBytes() == 7) != held {
				t.Fatalf("reading gives %v, it is offered: %v, and found: %v; %d bytes are held", err, offered, named, r.heldBytes())
			}
			if _, err := catalogtest.Try(r.Rig, buckets.Batch{User: eve, Repo: r.id, Changes: []buckets.Change{{Path: "c", SHA256: sum}}}); err == nil {
				t.Fatal("a new writer has brought the file back")
			}

			// Its uploader may still add it, and a hold that begins now lasts.
			r.apply(buckets.Change{Path: "a", SHA256: sum}, buckets.Change{Path: "b"})
			r.endOldHolds()
			if !r.isReadable("mistake") || !r.isReadable("kept") || r.heldBytes() != 4 {
				t.Fatalf("%d bytes are held, or a file cannot be read", r.heldBytes())
			}
		})
	}
}

func TestTheEndOfAHoldSparesAFileThatIsBackOrHeldAnew(t *testing.T) {
	r := newRig(t)
	r.apply(r.put("a", "back"), r.put("b", "held anew"), r.put("c", "gone"))
	r.apply(buckets.Change{Path: "a"}, buckets.Change{Path: "b"}, buckets.Change{Path: "c"})
	r.Now = r.Now.Add(buckets.HoldFor)
	r.apply(r.put("d", "back"), r.put("b", "held anew"))
	r.apply(buckets.Change{Path: "b"})
	r.endOldHolds()
	for content, want := range map[string]bool{"back": true, "held anew": true, "gone": false} {
		if r.isReadable(content) != want {
			t.Errorf("%q is readable: %v", content, !want)
		}
	}
}

func TestCleanupFreesAnEndedHoldAtOnce(t *testing.T) {
	r := newRig(t)
	r.apply(r.put("a", "mistake"))
	r.apply(buckets.Change{Path: "a"})
	catalogtest.Do(r.Rig, repos.SetPrivate{User: r.Admin, Repo: r.id})
	r.endOldHolds()
	if left := r.View().Meta().LogicalBytes; left != 0 || r.heldBytes() != 0 {
		t.Errorf("%d bytes are committed, and %d held", left, r.heldBytes())
	}
}

func TestAForgottenPathDoesNotCountAgainstOthers(t *testing.T) {
	r := newRig(t)
	r.apply(r.put("step-1", "1"))
	r.apply(buckets.Change{Path: "step-1"})
	r.Now = r.Now.Add(buckets.HoldFor)
	r.endOldHolds()
	r.apply(r.put("step-2", "2"))
	if got := catalogtest.Ask(r.Rig, buckets.GetEarlier{Repo: r.id, Path: "step-2", Seq: r.View().Meta().LastCommand}); len(got) > 0 {
		t.Errorf("a new path seems to have had %+v", got)
	}
}
