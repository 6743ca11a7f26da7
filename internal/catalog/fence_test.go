package catalog_test

import (
	"crypto/rand"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"granary/internal/catalog"
	"granary/internal/catalog/catalogtest"
	"granary/internal/catalog/repos"
	"granary/internal/must"
)

func TestAReservationHoldsBackOnlyLaterArrivalsAndOnlyForAWhile(t *testing.T) {
	r := catalogtest.New(t)
	cmd := repos.SetPrivate{User: r.Admin, Repo: r.NewRepo("admin/model")}
	now := func() uint64 { return r.View().Meta().LastCommand }
	want := func(code catalog.Code, f catalog.Fence) {
		t.Helper()
		e := catalog.Entry{Request: catalog.NewRequest(cmd), After: now(), Time: r.Now, Fence: f}
		rand.Read(e.ID[:])
		b := r.DB.NewIndexedBatch()
		defer b.Close()
		var reply catalog.Reply
		must.Do(catalog.Unmarshal(catalog.Machine{}.Apply(b, 0, catalog.Marshal(e)), &reply))
		must.Do(b.Commit(pebble.NoSync))
		if _, err := catalog.Result[struct{}](reply); catalog.CodeOf(err) != code {
			t.Fatalf("%+v: got %v, want %q", f, err, code)
		}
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
