package hashrelay

import (
	"testing"
	"testing/synctest"

	"granary/internal/catalog/files"
	"granary/internal/format/bundle"
)

func TestNothingIsReadOfALoanThatHasEnded(t *testing.T) {
	w, ref, table := new(Worker), bundle.Ref{Gen: 1}, make(bundle.Table, 1)
	got, end := make([]byte, 4), w.Lend(ref, table, []byte("lent"))
	if !w.loans.read(&fetch{ref: ref, table: w.loans.table(ref), data: got}) || string(got) != "lent" {
		t.Fatalf("the loan gave %q", got)
	}
	end()
	if w.loans.table(ref) != nil || w.loans.read(&fetch{ref: ref, table: table, data: got}) {
		t.Error("the body was read after its owner had taken it back")
	}
}

// Two legs that end at one mark but start at different places cannot use each other's starting state.
func TestOnlyLegsOfOneSizeShareAJob(t *testing.T) {
	w := NewWorker(nil, nil, nil, 0)
	w.saved.Add(Mark{1}, Start) // so that the jobs have nothing to read
	join := func(size uint32) *job {
		j, leave := w.join(order{Leg: Leg{End: Mark{1}, Terms: []files.Term{{Size: size}}}})
		t.Cleanup(leave)
		<-j.done
		return j
	}
	first := join(100)
	if join(100) != first {
		t.Error("equal legs got a job each")
	}
	if join(200) == first {
		t.Error("a longer leg joined the job of a shorter one")
	}
}

func TestFetchedBytesKeepTheirMemoryUntilTheyAreOnTheShelf(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		released := make(chan bool, 1)
		l := &loading{releases: []func(){func() { released <- true }}}
		l.keeping.Add(1)
		l.release()
		synctest.Wait()
		if len(released) > 0 {
			t.Error("the memory was given back while it was being written")
		}
		l.keeping.Done()
		<-released
	})
}
