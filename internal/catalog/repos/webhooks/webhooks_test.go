package webhooks_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/catalogtest"
	"granary/internal/catalog/repos/branching"
	"granary/internal/catalog/repos/lifecycle"
	"granary/internal/catalog/repos/repostest"
	"granary/internal/catalog/repos/trees"
	"granary/internal/catalog/repos/webhooks"
	"granary/internal/catalog/storage"
	"granary/internal/must"
)

func add(r *catalogtest.Rig, repo catalog.RepoID, url string) webhooks.Add {
	return webhooks.Add{By: r.Admin, Repo: repo, Owner: r.Admin, Target: webhooks.Target{URL: url, Secret: "s3cret"}}
}

// deliver takes a hook's waiting events, and describes each change of a ref by its repository, a sign, and its name.
func deliver(r *catalogtest.Rig, id uint64) (got []string) {
	for {
		h, _ := webhooks.ByID(r.View(), id)
		e, waits := h.Oldest(r.View())
		if !waits {
			return got
		}
		for _, u := range e.Refs {
			sign := "~"
			if u.Old == (webhooks.Update{}).Old {
				sign = "+"
			} else if u.New == (webhooks.Update{}).New {
				sign = "-"
			}
			got = append(got, e.Name+sign+u.Ref)
		}
		for range 2 { // as two leaders may
			catalogtest.Do(r, webhooks.NoteDelivered{Hook: id, Number: h.Done + 1})
		}
	}
}

func TestEachChangeOfARefIsQueuedForThoseWhoWatchIt(t *testing.T) {
	r := catalogtest.New(t)
	catalogtest.Do(r, accounts.AddAccount{By: r.Admin, Name: "lab", Kind: accounts.Organisation})
	a := r.NewRepo("admin/a")
	ofOwner, ofRepo := catalogtest.Do(r, add(r, 0, "one")), catalogtest.Do(r, add(r, a, "two"))
	b := repostest.Duplicate(r, r.Admin, r.NewRepo("admin/new"), "admin/b")

	r.Commit(a, r.Put(a, "x", trees.Large, "1"))
	tag := branching.CreateRef{User: r.Admin, Repo: b, Tag: true, Name: "v1", From: "main"}
	catalogtest.Do(r, tag)
	if _, err := catalogtest.Try(r, tag); err == nil {
		t.Fatal("the tag was made twice")
	}
	catalogtest.Do(r, branching.DeleteRef{User: r.Admin, Repo: b, Tag: true, Name: "v1"})
	repostest.Finish(r, repostest.UndoOfNewest(r))
	catalogtest.Do(r, lifecycle.DeleteRepo{User: r.Admin, Repo: a})
	repostest.Finish(r, repostest.UndoOfNewest(r))
	catalogtest.Do(r, lifecycle.MoveRepo{User: r.Admin, Repo: a, To: "lab/a"})
	r.Commit(a, r.Put(a, "x", trees.Large, "2"))

	for id, want := range map[uint64]string{
		ofOwner: "admin/a~refs/heads/main admin/b+refs/tags/v1 admin/b-refs/tags/v1 admin/b+refs/tags/v1",
		ofRepo:  "admin/a~refs/heads/main lab/a~refs/heads/main",
	} {
		if got := deliver(r, id); !slices.Equal(got, strings.Fields(want)) {
			t.Errorf("got %q, want %s", got, want)
		}
	}
}

func TestABacklogIsBoundedAndGoesWithItsHook(t *testing.T) {
	r := catalogtest.New(t)
	repo := r.NewRepo("admin/a")
	ofOwner := catalogtest.Do(r, add(r, 0, "one"))
	catalogtest.Do(r, add(r, repo, "two"))
	for i := range webhooks.MaxWaiting + 2 {
		catalogtest.Do(r, branching.CreateRef{User: r.Admin, Repo: repo, Name: fmt.Sprint("b", i), From: "main"})
	}
	again := add(r, 0, "one")
	again.Target.Secret = "new"
	h, _ := webhooks.ByID(r.View(), catalogtest.Do(r, again))
	if e, _ := h.Oldest(r.View()); h.ID != ofOwner || h.Secret != "new" || h.Waiting() != webhooks.MaxWaiting || h.Dropped != 2 || e.Refs[0].Ref != "refs/heads/b2" {
		t.Fatalf("the hook is %+v, and its oldest event %+v", h, e)
	}

	steps := 1
	for catalogtest.Do(r, webhooks.Remove{By: r.Admin, ID: ofOwner}) {
		steps++
	}
	catalogtest.Do(r, lifecycle.DeleteRepo{User: r.Admin, Repo: repo})
	r.Now = r.Now.Add(2 * time.Hour)
	repostest.Sweep(r, time.Hour)
	repostest.ReleaseAll(r)
	rows := must.Get(r.DB.NewIter(&pebble.IterOptions{LowerBound: []byte{0xf9}, UpperBound: []byte{0xfc}}))
	defer rows.Close()
	if rows.First() || steps < webhooks.MaxWaiting/catalog.StepWrites {
		t.Errorf("the removal took %d steps, and left is the row %x", steps, rows.Key())
	}
}

func TestAnEventAfterARestoreIsNotTakenForARepeat(t *testing.T) {
	// Both catalogs are the same up to the backup.
	lastID := func(sinceBackup func(*catalogtest.Rig), commits int) (id uint64) {
		r := catalogtest.New(t)
		repo := r.NewRepo("admin/a")
		hook := catalogtest.Do(r, add(r, repo, "one"))
		sinceBackup(r)
		for i := range commits {
			r.Commit(repo, r.Put(repo, "x", trees.Large, fmt.Sprint(i)))
			h, _ := webhooks.ByID(r.View(), hook)
			e, _ := h.Oldest(r.View())
			id = e.ID
			deliver(r, hook)
		}
		return id
	}
	lost := lastID(func(*catalogtest.Rig) {}, 5)
	restore := func(r *catalogtest.Rig) { catalogtest.Do(r, storage.MarkRestored{Floor: 1 << 40}) }
	if next := lastID(restore, 1); next <= lost {
		t.Errorf("the receiver has had event %d, and now gets %d", lost, next)
	}
}

func TestWhatIsRefused(t *testing.T) {
	r := catalogtest.New(t)
	eve, bucket := r.NewUser("eve"), catalogtest.Do(r, lifecycle.CreateBucket{User: r.Admin, Name: "admin/runs"}).ID
	catalogtest.Refuses(r, catalog.Forbidden, webhooks.Add{By: eve, Owner: eve, Target: add(r, 0, "one").Target})
	catalogtest.Refuses(r, catalog.Forbidden, webhooks.Remove{By: eve, ID: catalogtest.Do(r, add(r, 0, "0"))})
	catalogtest.Refuses(r, catalog.NotFound, webhooks.Remove{By: r.Admin, ID: 1})
	catalogtest.Refuses(r, catalog.NotFound, add(r, 999, "one"))
	catalogtest.Refuses(r, catalog.Invalid, add(r, bucket, "one"))
	for _, secret := range []string{"", "a\r\nb", "ä", strings.Repeat("x", webhooks.MaxText+1)} {
		c := add(r, 0, "one")
		c.Target.Secret = secret
		catalogtest.Refuses(r, catalog.Invalid, c)
	}
	for i := range webhooks.MaxInScope {
		catalogtest.Do(r, add(r, 0, fmt.Sprint(i)))
	}
	catalogtest.Refuses(r, catalog.Invalid, add(r, 0, "one too many"))
}
