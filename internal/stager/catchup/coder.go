package catchup

// This file takes orders on a stager, and shares its cores and memory between them.

import (
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"net/http"
	"runtime"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"granary/internal/bundleread"
	"granary/internal/catalog/remote"
	"granary/internal/fair"
	"granary/internal/format/patch"
	"granary/internal/must"
	"granary/internal/rightofway"
	"granary/internal/rpc"
	"granary/internal/stager/feed"
)

const (
	// orderWithin bounds the work on one order. That goes on if its caller leaves, since the server will ask again.
	orderWithin = 30 * time.Second
	maxOrderLen = 1 << 20
	// ownMemory lets one user load both versions of a piece.
	ownMemory = 5 * patch.MaxPieceLen
)

// Config is what a stager gives its Coder.
type Config struct {
	Cluster *remote.Client
	Bundles *bundleread.Reader
	Feed    *feed.Store
	Way     *rightofway.Way
	// Spare is the memory of the stager's jobs. The Coder borrows up to Memory of that while it is idle.
	Spare  *semaphore.Weighted
	Memory int64
}

// Coder serves a stager's orders. It pauses for training steps, and one user has at most three quarters of the cores.
type Coder struct {
	Config
	// Whatever is loaded counts in all, and also in own unless it is borrowed.
	all, own *fair.Pool
	cores    *fair.Pool
	running  singleflight.Group
}

// NewCoder returns a Coder.
func NewCoder(cfg Config) *Coder {
	return &Coder{Config: cfg, all: fair.NewPool(max(cfg.Memory, ownMemory)), own: fair.NewPool(ownMemory),
		cores: fair.NewPool(int64(max(3*runtime.GOMAXPROCS(0)/2, 2)))}
}

// Register adds the route that Client calls.
func (c *Coder) Register(mux *http.ServeMux) { mux.HandleFunc("POST "+string(orderMethod), c.serve) }

func (c *Coder) serve(w http.ResponseWriter, r *http.Request) {
	var o order
	if wire, err := io.ReadAll(io.LimitReader(r.Body, maxOrderLen)); err != nil || cbor.Unmarshal(wire, &o) != nil || !o.isValid() {
		rpc.WriteError(w, rpc.Errorf(http.StatusBadRequest, "the order is malformed or too large"))
		return
	}
	k := feed.Key{Repo: o.Repo, Bundle: sha256.Sum256(must.Get(cbor.Marshal(o.Piece)))}
	result := c.running.DoChan(k.String(), func() (any, error) {
		ctx, cancel := context.WithTimeout(context.Background(), orderWithin)
		defer cancel()
		return c.fill(ctx, k, o)
	})
	control, beat := http.NewResponseController(w), time.NewTicker(silentFor/8)
	defer beat.Stop()
	_ = control.SetWriteDeadline(time.Now().Add(2 * orderWithin)) // fails only where there is no socket
	for {
		select {
		case <-r.Context().Done():
			return
		case <-beat.C:
			w.Write([]byte{working})
			_ = control.Flush() // a failure ends the request's context
		case ended := <-result:
			if ended.Err != nil {
				w.Write(append([]byte{failed}, ended.Err.Error()...))
			} else {
				w.Write([]byte{done})
				w.Write(ended.Val.([]byte))
			}
			return
		}
	}
}

func (o order) isValid() bool {
	isWrong := func(s Stretch) bool { return s.Len <= 0 || s.Len > patch.MaxPieceLen || s.Skip < 0 }
	n := lenOf(o.Data)
	if slices.ContainsFunc(slices.Concat(o.Data, o.Base), isWrong) || n == 0 || n > patch.MaxPieceLen {
		return false
	}
	isWrongSegment := func(s patch.Segment) bool { return !patch.Plan{s}.Valid() }
	return o.Request == nil || o.Request.Len() == n && lenOf(o.Base) == n && !slices.ContainsFunc(o.Request, isWrongSegment)
}

// fill returns an order's result.
func (c *Coder) fill(ctx context.Context, k feed.Key, o order) (result []byte, err error) {
	if o.Request != nil {
		if result = c.Feed.Recall(ctx, k); result != nil {
			servedBytes.WithLabelValues("feed").Add(float64(o.Request.Len()))
			return result, nil
		}
	}
	result, err = c.work(ctx, o)
	if errors.Is(err, bundleread.ErrGone) { // as when a new upload has just become a patch
		result, err = c.work(ctx, o)
	}
	if err == nil && o.Request != nil {
		c.Feed.Remember(k, result, c.Cluster.LastCommand())
	}
	return result, err
}

// work takes a core only once the job's bytes are in memory, unless they are too scattered to fit.
func (c *Coder) work(ctx context.Context, o order) ([]byte, error) {
	j, err := c.open(ctx, o)
	if err != nil {
		return nil, err
	}
	needs, err := j.needs()
	if err != nil {
		return nil, err
	}
	size, err := j.src.Size(needs)
	if err != nil {
		return nil, err
	} else if size > c.own.Share() {
		needs, size = nil, 0
	}
	release, err := c.reserve(ctx, o.User, max(size, patch.BlockLen))
	if err != nil {
		return nil, err
	}
	defer release()
	defer j.src.Close()
	if err := j.src.Load(needs); err != nil {
		return nil, err
	} else if j.request == nil {
		return j.read()
	}
	if err := c.cores.Acquire(ctx, o.User, 1); err != nil {
		return nil, err
	}
	defer c.cores.Release(o.User, 1)
	return j.code(func() { c.Way.YieldCores(ctx) })
}

// reserve waits for memory.
func (c *Coder) reserve(ctx context.Context, user uint64, size int64) (release func(), _ error) {
	if err := c.all.Acquire(ctx, user, size); err != nil {
		return nil, err
	}
	giveBack := func() { c.Spare.Release(size) }
	if !c.Spare.TryAcquire(size) {
		if err := c.own.Acquire(ctx, user, size); err != nil {
			c.all.Release(user, size)
			return nil, err
		}
		giveBack = func() { c.own.Release(user, size) }
	}
	return func() {
		giveBack()
		c.all.Release(user, size)
	}, nil
}
