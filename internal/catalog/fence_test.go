package catalog_test

import (
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"granary/internal/catalog"
	"granary/internal/catalog/catalogtest"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/purging"
	"granary/internal/catalog/repos/trees"
	"granary/internal/must"
)

func TestAReservationHoldsBackOnlyLaterArrivalsAndOnlyForAWhile(t *testing.T) {
	r := catalogtest.New(t)
	cmd := repos.SetPrivate{User: r.Admin, Repo: r.NewRepo("admin/model")}
	now := func() uint64 { return r.View().Meta().LastCommand }
	want := func(code catalog.Code, f catalog.Fence) {
		t.Helper()
		wantFenced(t, r, cmd, code, f, 0)
	}
	arrival := func() catalog.Fence { return catalog.Fence{Arrived: now(), Connected: now()} }
	reserve := func() uint64 {
		f := arrival()
		want("", f)
		f.Reserve = time.Second
		want(catalog.Overtaken, f)
		want(catalog.Reserved, arrival())
		return f.Arrived
	}

	holder := reserve()
	want("", catalog.Fence{Arrived: holder - 1, Connected: now()})
	want(catalog.Reserved, arrival())
	want("", catalog.Fence{Arrived: holder, Connected: now(), Reserve: time.Second})
	want("", arrival())

	for _, jump := range []time.Duration{time.Second, -time.Hour} {
		reserve()
		r.Now = r.Now.Add(jump)
		want("", arrival())
	}

	// A gateway that saw steps which the catalog has since lost must not bar everyone until they come again.
	r.Now = r.Now.Add(2 * time.Hour)
	want("", catalog.Fence{Arrived: now() + 1000, Connected: now() + 1000})
	want("", arrival())
}

func TestATryThatRunsOutNeitherOvertakesNorBarsAnyone(t *testing.T) {
	r := catalogtest.New(t)
	cmd := committing.MakeCommit{User: r.Admin, Repo: r.NewRepo("admin/model"), Summary: "many"}
	for i := range 100 {
		cmd.Changes = append(cmd.Changes, trees.Change{Path: fmt.Sprint(i, "/f"), Kind: trees.Inline})
	}
	arrival := func() catalog.Fence {
		now := r.View().Meta().LastCommand
		return catalog.Fence{Arrived: now, Connected: now}
	}
	f := arrival()
	wantFenced(t, r, cmd, catalog.OverAllowance, f, 100)
	wantFenced(t, r, cmd, "", f, 0)

	cmd.Summary, f.Reserve = "again", time.Second
	wantFenced(t, r, cmd, catalog.Overtaken, f, 100)
	f.Connected = arrival().Connected
	wantFenced(t, r, cmd, catalog.OverAllowance, f, 100)
	wantFenced(t, r, cmd, "", arrival(), 0)
}

func wantFenced(t *testing.T, r *catalogtest.Rig, cmd any, code catalog.Code, f catalog.Fence, allowance catalog.Work) {
	t.Helper()
	e := catalog.Entry{Request: catalog.NewRequest(cmd), After: r.View().Meta().LastCommand, Time: r.Now, Fence: f, Allowance: allowance}
	rand.Read(e.ID[:])
	b := r.DB.NewIndexedBatch()
	defer b.Close()
	var reply catalog.Reply
	must.Do(catalog.Unmarshal(catalog.Machine{}.Apply(b, 0, catalog.Marshal(e)), &reply))
	must.Do(b.Commit(pebble.NoSync))
	if _, err := catalog.Result[any](reply); catalog.CodeOf(err) != code {
		t.Fatalf("%+v: got %v, want %q", f, err, code)
	}
}

func TestACommitDoesNotLandAfterItsClientsLaterPurge(t *testing.T) {
	r := catalogtest.New(t)
	repo := r.NewRepo("admin/model")
	arrival := func() catalog.Fence {
		now := r.View().Meta().LastCommand
		return catalog.Fence{Arrived: now, Connected: now}
	}
	abandoned := arrival()
	purge := purging.PurgeChecked{Purge: purging.Purge{User: r.Admin, Repo: repo}, Checked: r.View().Meta().LastCommand}
	wantFenced(t, r, purge, "", arrival(), 0)
	commit := committing.MakeCommit{User: r.Admin, Repo: repo, Summary: "late", Changes: []trees.Change{{Path: "f", Kind: trees.Inline}}}
	wantFenced(t, r, commit, catalog.Overtaken, abandoned, 0)
}
