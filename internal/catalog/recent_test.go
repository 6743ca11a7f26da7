package catalog_test

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"granary/internal/catalog"
	"granary/internal/catalog/catalogtest"
	"granary/internal/must"
)

// Commands of every kind succeed, are refused, run out of work halfway, are skipped and are sent again. Now and then the state
// is replaced, as by a snapshot, a restore or the dropping of a failed command's writes.
func TestRecentRowsChangeNoResult(t *testing.T) {
	r := catalogtest.New(t)
	known, types := populate(r), catalog.Operations()
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(catalog.Commands())), func(name string) bool { return name == "RaiseVersion" })
	copyOf := func(b *pebble.Batch) *pebble.Batch {
		c := r.DB.NewIndexedBatch()
		must.Do(c.Apply(b, nil))
		return c
	}
	outcomes := map[catalog.Code]int{}
	for seed := range byte(20) {
		source := rand.NewChaCha8([32]byte{seed})
		random, plain, twin, saved := rand.New(source), r.DB.NewIndexedBatch(), catalogtest.NewTwin(r.DB), r.DB.NewIndexedBatch()
		for step := range 1000 {
			script, args := make([]byte, 512), reflect.New(types[names[random.IntN(len(names))]]).Elem()
			must.Get(source.Read(script))
			arguments{bytes.NewReader(script), known, r.Now, int64(catalog.NewView(plain).Meta().LastID)}.fill(args)
			id := max(step-random.IntN(40)/39*3, 0)
			e := catalog.Entry{Request: catalog.NewRequest(args.Interface()), ID: [16]byte{13: 1, byte(id >> 8), byte(id)}, Time: r.Now}
			if step%50 > 0 { // Otherwise a command that skips numbers would make all the later ones expire.
				e.After = catalog.NewView(plain).Meta().LastCommand
			}
			switch random.IntN(50) {
			case 0:
				saved = copyOf(plain)
			case 1:
				plain, twin.Batch, saved = saved, copyOf(saved), plain
				twin.Machine.Forget()
			case 2:
				catalog.Machine{}.Refuse(plain, catalog.Marshal(e))
				twin.Machine.Refuse(twin.Batch, catalog.Marshal(e))
			case 3, 4, 5, 6, 7, 8:
				e.Allowance = catalog.Work(1 + random.IntN(24))
			}
			reply, err := twin.Apply(plain, e)
			if err != nil {
				t.Fatalf("seed %d, step %d, %s %+v: %v", seed, step, e.Op, args, err)
			}
			if reply.Err == nil {
				outcomes[""]++
			} else {
				outcomes[reply.Err.Code]++
			}
		}
	}
	for _, code := range []catalog.Code{"", catalog.Invalid, catalog.OverAllowance} {
		if outcomes[code] < 100 {
			t.Errorf("only %d commands ended with %q", outcomes[code], code)
		}
	}
}
