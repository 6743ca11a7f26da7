package catalog

import (
	"crypto/rand"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

func TestAReservationHoldsBackOnlyLaterArrivalsAndOnlyForAWhile(t *testing.T) {
	r := newHubRig(t)
	cmd := SetPrivate{User: r.admin, Repo: r.repo("admin/model")}
	now := func() uint64 { return r.view().Meta().Step }
	want := func(code Code, f Fence) {
		t.Helper()
		e := Entry{Request: NewRequest(cmd), After: now(), Time: r.now, Fence: f}
		rand.Read(e.ID[:])
		b := r.db.NewIndexedBatch()
		defer b.Close()
		var reply Reply
		check(Unmarshal(Machine{}.Apply(b, 0, Marshal(e)), &reply))
		check(b.Commit(pebble.NoSync))
		if _, err := Result[struct{}](reply); CodeOf(err) != code {
			t.Fatalf("%+v: got %v, want %q", f, err, code)
		}
	}
	arrival := func() Fence { return Fence{Arrived: now(), Connected: now()} }
	reserve := func() uint64 {
		f := arrival()
		want("", f)
		f.Reserve = time.Second
		want(Overtaken, f)
		want(Reserved, arrival())
		return f.Arrived
	}

	holder := reserve()
	want("", Fence{Arrived: holder - 1, Connected: now()})
	want(Reserved, arrival())
	want("", Fence{Arrived: holder, Connected: now(), Reserve: time.Second})
	want("", arrival())

	for _, jump := range []time.Duration{time.Second, -time.Hour} {
		reserve()
		r.now = r.now.Add(jump)
		want("", arrival())
	}

	// A gateway that saw steps which the catalog has since lost must not bar everyone until they come again.
	r.now = r.now.Add(2 * time.Hour)
	want("", Fence{Arrived: now() + 1000, Connected: now() + 1000})
	want("", arrival())
}
