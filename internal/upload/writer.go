// Package upload gets one uploaded bundle safely into staging. It checks the bundle as it arrives, syncs it on
// three stagers, and has the catalog record it. One that can be stored as a patch is not staged itself (patched.go).
//
// When memory or staging is short, uploads wait their turn instead of failing. A bundle waits first for a buffer
// (memory.go), and then in a fair line for room on three stagers (line.go). No byte is sent until all three have
// reserved room (copies.go).
package upload

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
	"granary/internal/piece"
	"granary/internal/rightofway"
)

const (
	// MaxWait is how long an upload may wait for memory and room before it is refused with ErrFull. The time
	// that its body takes to arrive does not count.
	MaxWait = 20 * time.Minute
	// MaxBody is the longest body that is accepted. It leaves room for the footer that some clients add.
	MaxBody = xet.MaxBundleLen + 1<<20
	// DefaultMemory is enough for 31 full bundles.
	DefaultMemory = 2 << 30

	// unreadFor is how long a body may stay unread while it waits for memory. The stock client gives up after 30 s.
	unreadFor = 20 * time.Second
)

var (
	// ErrFull refuses an upload that has waited for MaxWait. It is safe to retry.
	ErrFull = fmt.Errorf("staging has had no room on %d stagers for %v; nothing was lost, try again later", storage.Copies, MaxWait)
	// ErrResend means that the body was read and thrown away for lack of memory. Memory has now been set aside, so
	// the client should send it again.
	ErrResend = errors.New("the gateway was short of memory; send the bundle again")
)

var (
	answerSeconds = promauto.NewHistogram(prometheus.HistogramOpts{Name: "granary_staging_answer_seconds",
		Help: "Time from a bundle's last byte until it is staged and recorded.", Buckets: prometheus.ExponentialBuckets(0.005, 2, 16)})
	sparesStarted = promauto.NewCounter(prometheus.CounterOpts{Name: "granary_staging_spare_copies_total",
		Help: "Copies sent to a spare stager because another was late or failed."})
	waiting = promauto.NewGauge(prometheus.GaugeOpts{Name: "granary_staging_waiting_bundles",
		Help: "Bundles that are waiting for room in staging."})
	memoryLent = promauto.NewGauge(prometheus.GaugeOpts{Name: "granary_staging_memory_bytes",
		Help: "Gateway memory taken by bundles being uploaded."})
)

// Flow is the unit of fairness: room is shared equally between users, and a
// user's share between repositories.
type Flow struct {
	User catalog.UserID
	Repo catalog.RepoID
}

// Writer stages bundles for one gateway.
type Writer struct {
	// ForPacks says that StageOwn is given only packs. Set it before the Writer is used.
	ForPacks bool
	// Way holds up large uploads while the gateway passes on a step.
	Way *rightofway.Way

	cluster *remote.Client
	store   piece.Client
	memory  *memory
	line    line
	stagers *stagers
	maxWait time.Duration // MaxWait, except in tests
}

// New returns a Writer whose buffers take at most memory bytes, or DefaultMemory if that is 0. It always has room for
// two full bundles, however small memory is.
func New(c *remote.Client, memory int64) *Writer {
	m := newMemory(max(cmp.Or(memory, DefaultMemory), 2*largestBuffer))
	return &Writer{Way: rightofway.New(m.inUse), cluster: c, store: piece.Client{RPC: c.RPC}, stagers: newStagers(c), maxWait: MaxWait, memory: m}
}

// Upload is a bundle as a client sends it.
type Upload struct {
	Flow
	Hash xet.Hash
	Len  int64 // the length of Body, at most MaxBody
	Body io.Reader

	// Received, if set, is called once Body has been read to its end. The wait that
	// follows can last MaxWait, so the caller must keep its client from timing out.
	Received func()
	// Checked, if set, is given the verified bytes while the stagers are still receiving them, which may yet fail. It is
	// also called when a stored generation is sent again. Put does not wait for it, and ends the context when it
	// returns.
	Checked func(context.Context, Verified)
	// Patcher, if set, may have the bundle stored as a patch. Patched is then called, with the Opening of each chunk.
	Patcher Patcher
	Patched func(ref bundle.Ref, openings []uint64)
	// Unstaged, if set, is given the bytes of a bundle that is stored without them, as a patch or by an earlier upload. They stay
	// valid until forget is called, which is when their memory is needed.
	Unstaged func(Verified) (forget func())

	rival *attempt // if set, it is storing the bundle as a patch meanwhile
}

// Put stores a bundle, and returns once the catalog lists a durable generation of it. If the bundle was stored
// before, that may be the earlier generation. A bad body gives an error that wraps xet.ErrMalformed. One that is stored
// as several bundles (split.go) gives the zero Ref.
func (w *Writer) Put(ctx context.Context, u Upload) (bundle.Ref, error) {
	if u.Len <= 0 || u.Len > MaxBody {
		return bundle.Ref{}, fmt.Errorf("%w: a bundle must have 1 to %d bytes, not %d", xet.ErrMalformed, MaxBody, u.Len)
	}
	if u.Received == nil {
		u.Received = func() {}
	}
	ctx, waited, cancel := withPatience(ctx, w.maxWait)
	defer cancel()
	buf, err := w.admit(ctx, u, waited)
	if err != nil {
		return bundle.Ref{}, err
	}
	in := newIncoming(buf[:u.Len])
	in.yield = func() { w.Way.Yield(ctx, nil) }
	in.allowPlanes = func() error { return w.cluster.Require(ctx, catalog.BundlesHavePlanes) }
	var forget func()
	release := func() {
		in.readers.Wait()
		w.memory.releaseInUse(u.Flow, buf, forget)
	}
	var ref bundle.Ref
	staged := make(chan error, 1)
	asOne, callOff := context.WithCancel(ctx)
	defer callOff()
	go func() {
		var err error
		ref, err = w.patchOrRecord(asOne, u, in)
		staged <- err
	}()
	if err := waited.excluding(func() error { return in.receive(u.Body, u.Hash) }); err != nil {
		callOff()
		<-staged //nolint:errcheck // it only repeats the cancellation
		if errors.Is(err, errSplit) {
			u.Received()
			err = w.recordParts(ctx, u.Flow, in)
		}
		cancel()
		release()
		return bundle.Ref{}, err
	}
	u.Received()
	received := time.Now()
	if err := <-staged; err != nil {
		err = cmp.Or(context.Cause(ctx), err)
		cancel()
		release()
		return bundle.Ref{}, err
	}
	if u.Unstaged != nil && ref.Gen != in.stagedAs {
		forget = u.Unstaged(in.verified(ref))
	}
	go release()
	answerSeconds.Observe(time.Since(received).Seconds())
	return ref, nil
}

// admit gets a buffer for the body.
//
// A client does not wait long while its body is unread. So if no memory becomes free in time, admit reads and
// discards the body, after which the client is patient. It waits until there is memory, sets that aside for this
// bundle, and returns ErrResend. Setting it aside matters because a client sends a bundle again only five times.
func (w *Writer) admit(ctx context.Context, u Upload, waited *patience) ([]byte, error) {
	again := resend{u.Flow, u.Hash, u.Len}
	if buf := w.memory.claim(again); buf != nil {
		return buf, nil
	}
	soon, cancel := context.WithTimeout(ctx, unreadFor)
	defer cancel()
	buf, err := w.memory.acquire(soon, u.Flow, u.Len)
	if !errors.Is(err, context.DeadlineExceeded) {
		return buf, err
	}
	if err := waited.excluding(func() error { _, err := io.CopyN(io.Discard, u.Body, u.Len); return err }); err != nil {
		return nil, err
	}
	u.Received()
	if buf, err = w.memory.acquire(ctx, u.Flow, u.Len); err != nil {
		return nil, err
	}
	w.memory.setAside(again, buf)
	return nil, ErrResend
}

// record opens a generation, stages it and records it unless mayRecord fails. If a stager has restarted or the wait was
// too long, it starts over with a new generation.
func (w *Writer) record(ctx context.Context, u Upload, in *incoming, mayRecord func(gen uint64) error) (bundle.Ref, error) {
	for try := 0; ; try++ {
		open, err := remote.Do(ctx, w.cluster, storage.OpenUpload{Hash: u.Hash, Owner: w.cluster.Self().ID})
		if err != nil {
			return bundle.Ref{}, err
		}
		o := storage.Outcome{Attempt: open.Gen, Gen: open.Gen}
		if open.Stored {
			err = in.await(ctx)
		} else if open.Weak != nil && in.matches(ctx, *open.Weak) {
			err = w.addCopies(ctx, u.Flow, open.Weak.Gen, in)
		} else {
			in.readers.Go(func() {
				if u.Checked != nil && in.await(ctx) == nil {
					u.Checked(ctx, in.verified(in.table.Ref(open.Gen, u.Hash)))
				}
			})
			in.stagedAs = o.Gen
			o.Receipts, err = w.stage(ctx, u.Flow, o, in)
		}
		if err == nil {
			err = u.rival.overtake(in.wholeAt)
		}
		if err == nil {
			err = mayRecord(o.Gen)
		}
		if err == nil {
			cmd := storage.RecordUpload{Ref: in.table.Ref(o.Gen, u.Hash), Single: in.table.Chunks() == 1, User: u.User, Receipts: o.Receipts}
			_, _ = rand.Read(cmd.Key[:]) // it never fails
			var done storage.Uploaded
			if done, err = remote.Do(ctx, w.cluster, cmd); err == nil {
				go w.delete(done.Condemned)
				if open.Stored && u.Checked != nil && in.matches(ctx, done.Ref) {
					in.readers.Go(func() {
						b := in.verified(done.Ref)
						b.Resent = true
						u.Checked(ctx, b)
					})
				}
				return done.Ref, nil
			}
		}
		go w.abandon(o)
		if err := pause(ctx, try, err); err != nil {
			return bundle.Ref{}, err
		}
	}
}

// Restage gives a recorded generation three staged copies again, so that a commit may use it although it lacks
// shards. read must fill body with the bundle's frames.
func (w *Writer) Restage(ctx context.Context, flow Flow, ref bundle.Ref, table bundle.Table, read func(body []byte) error) error {
	ctx, cancel := context.WithTimeoutCause(ctx, MaxWait, ErrFull)
	defer cancel()
	buf, err := w.memory.acquire(ctx, flow, int64(ref.BodyLen))
	if err != nil {
		return err
	}
	defer w.memory.release(flow, buf)
	body := buf[:ref.BodyLen]
	if err := read(body); err != nil {
		return err
	}
	if err := table.Check(0, table.Chunks(), body); err != nil {
		return err
	}
	return w.addCopies(ctx, flow, ref.Gen, alreadyChecked(body, table))
}

// addCopies writes staged copies of an existing generation until the catalog counts it as durable. in must have
// exactly that generation's bytes.
func (w *Writer) addCopies(ctx context.Context, flow Flow, gen uint64, in *incoming) error {
	for try := 0; ; try++ {
		opened, err := remote.Do(ctx, w.cluster, storage.OpenAttempts{Owner: w.cluster.Self().ID, Gens: []uint64{gen}})
		if err != nil || len(opened) == 0 {
			return err // if the generation is gone, the commit will say so
		}
		o := storage.Outcome{Attempt: opened[0].Attempt, Gen: gen}
		if o.Receipts, err = w.stage(ctx, flow, o, in); err == nil {
			var done []storage.Recorded
			if done, err = remote.Do(ctx, w.cluster, storage.RecordPieces{Outcomes: []storage.Outcome{o}}); err == nil {
				go w.delete(done[0].Condemned)
				if done[0].Health.Durable() {
					return nil
				}
				err = errSpoilt
			}
		}
		go w.abandon(o)
		if err := pause(ctx, try, err); err != nil {
			return cmp.Or(context.Cause(ctx), err)
		}
	}
}

// AwaitRoom waits while the flow's bundles are stuck in line, or while there is no memory for its next one. It
// gives up after MaxWait or when ctx ends. Callers use it to delay a write token. They must issue the token however
// it ends, because a refused token breaks the client's process.
func (w *Writer) AwaitRoom(ctx context.Context, flow Flow) {
	ctx, cancel := context.WithTimeout(ctx, MaxWait)
	defer cancel()
	for w.line.stalled(flow) || w.memory.exhausted(flow) {
		if clock.Sleep(ctx, 100*time.Millisecond) != nil {
			return
		}
	}
}

// errSpoilt means that an attempt cannot succeed, but a new one may.
var errSpoilt = errors.New("too few stagers took the bundle")

// pause returns err if another try cannot help. Otherwise it sleeps, a little longer after each try, and returns nil.
func pause(ctx context.Context, try int, err error) error {
	if code := catalog.CodeOf(err); !errors.Is(err, errSpoilt) && code != storage.NotDurable && code != storage.AttemptClosed {
		return err
	}
	return clock.Sleep(ctx, min(time.Duration(try)*100*time.Millisecond, 2*time.Second))
}
