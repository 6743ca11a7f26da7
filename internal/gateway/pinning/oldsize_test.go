package pinning_test

import (
	"fmt"
	"testing"
	"time"

	"granary/internal/gateway/hub/hubtest"
	"granary/internal/gateway/ingest/ingesttest"
	"granary/internal/gateway/pinning"
)

// resize commits weights with each of the sizes in turn.
func (r *rig) resize(sizes ...int) {
	for _, size := range sizes {
		r.CommitLines(hubtest.File("weights", make([]byte, size)))
	}
}

func (p process) readRange(status, from, to int) {
	p.T.Helper()
	p.ask(status, "GET"+weights, hubtest.Reading, "Range", fmt.Sprintf("bytes=%d-%d", from, to-1))
}

// An open file lists its folder again if the cache was emptied, but keeps the size that it was opened with.
func TestAFirstReadThatEndsWhereTheReplacedFileDidIsRefused(t *testing.T) {
	const oldSize = 1000
	r := newRig(t)
	for _, newSize := range []int{400, 999, 1001, 5000} {
		r.resize(oldSize)
		readItWhole := r.process().open()
		readItWhole.readRange(206, 0, oldSize)
		r.resize(newSize)
		r.CommitLines(hubtest.File(fmt.Sprint("other", newSize), nil))

		readItWhole.open().readRange(412, 300, oldSize)
		for _, from := range []int{0, 300} {
			worker := r.process().open()
			worker.readRange(412, from, oldSize)
			worker.readRange(412, from, oldSize)
			worker.open().readRange(206, from, oldSize) // the remedy, for a reader that only happens to end there
		}
	}
}

func TestAWorkerThatOpensAReplacedFileAfreshCanStartAnywhere(t *testing.T) {
	r := newRig(t)
	for _, newSize := range []int{1000, 5000} {
		r.resize(1000)
		r.process().open().readRange(206, 0, 300)
		r.CommitLines(hubtest.File("weights", append(make([]byte, newSize-1), 1)))
		for _, part := range [][2]int{{0, 300}, {300, 600}, {300, newSize}, {newSize - 8, newSize}} {
			worker := r.process().open()
			worker.readRange(206, part[0], part[1])
			worker.readRange(206, 600, 1000)
		}
		r.process().ask(412, "GET"+weights, nil, "Range", "bytes=300-999") // it has listed nothing
	}
}

func TestAReadMayEndWhereAFileDidThatWasReplacedAWhileAgo(t *testing.T) {
	base := ingesttest.New(t)
	base.Control.Behind.Store(int64(pinning.JustReplaced + time.Minute))
	r := serve(base)
	r.Ann = r.User("ann")
	r.resize(1000, 5000)
	base.Control.Behind.Store(0)
	r.CommitLines(hubtest.File("other", nil))
	r.process().open().readRange(206, 300, 1000)
}

func TestOnlyTheDefaultCacheMayReadAcrossASizeThatItsProcessHasListed(t *testing.T) {
	r := newRig(t)
	r.resize(1000)
	unbuffered, buffered := r.process().open(), r.process().open()
	r.PutLarge("main", "weights", r.Upload(string(make([]byte, 6<<20))))
	buffered.open().readRange(206, 0, 1+5<<20)
	r.process().open().readRange(206, 0, 1200)
	unbuffered.open().readRange(206, 0, 600)
	unbuffered.readRange(412, 600, 1200)
	unbuffered.open().readRange(206, 600, 1200)
}
