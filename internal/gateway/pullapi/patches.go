package pullapi

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"net/http"
	"runtime"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"granary/internal/catalog/files"
	"granary/internal/fair"
	"granary/internal/format/patch"
	"granary/internal/gateway/answers"
	"granary/internal/gateway/api"
	"granary/internal/gateway/dedup"
	"granary/internal/gateway/fileread"
	"granary/internal/gateway/memory"
	"granary/internal/parallel"
)

// patchTime bounds the time to make a patch. The work goes on if the caller who started it leaves, since others may be
// waiting for the same patch.
const patchTime = 30 * time.Second

var (
	errPatchBusy = &api.Error{Status: http.StatusServiceUnavailable, RetryAfter: time.Second, Message: "the gateway cannot make this patch now"}
	patchesMade  = promauto.NewCounter(prometheus.CounterOpts{Name: "granary_gateway_patches_made_total",
		Help: "Patches that were computed for granary pull, and not found in the cache."})
)

// patcher makes patches on at most half of the cores. One user gets at most half of those.
type patcher struct {
	reader *fileread.Reader
	cores  *fair.Pool
	cached *answers.Cache
}

func newPatcher(reader *fileread.Reader, cacheSize int) *patcher {
	return &patcher{reader, fair.NewPool(int64(max(runtime.GOMAXPROCS(0)/2, 2))), answers.New(cacheSize)}
}

// patch sends a patch. It checks access to the file and to every base before it looks in the cache, so a cached patch
// is refused as soon as one of its files is. The answer is empty if the caller expects other bytes of the bases.
func (c *call) patch() error {
	req, err := patch.ParseRequest(c.Request.URL.Query())
	if err != nil {
		return api.Invalid("%v", err)
	}
	sum, err := api.ParseSHA256(c.Request.PathValue("file"))
	if err != nil {
		return err
	}
	target, err := c.file(c.repo.ID, sum)
	if err != nil {
		return err
	}
	bases := map[string]files.Located{}
	for _, name := range req.Bases() {
		if bases[name], err = c.readable(name); err != nil {
			return err
		}
	}
	records := dedup.RecordMemory(target)
	for _, base := range bases {
		records += dedup.RecordMemory(base)
	}
	if err := memory.Use(c.Request.Context(), records); err != nil {
		return err
	}
	var ranges []fileRange
	at := 0
	for _, s := range req {
		ranges = append(ranges, fileRange{target, s.Offset, s.End(), req.Len() + at})
		if s.Base != "" {
			ranges = append(ranges, fileRange{bases[s.Base], s.BaseOffset, s.BaseOffset + int64(s.Len), at})
		}
		at += s.Len
	}
	for _, r := range ranges {
		if r.to > r.file.Size {
			return api.Invalid("a segment lies outside the file with SHA-256 %s", r.file.SHA256)
		}
	}
	expect := c.Request.URL.Query().Get("expect")
	key := sha256.Sum256([]byte(sum.String() + req.Query() + "&" + expect))
	wire, err := c.patches.get(c.Request.Context(), uint64(c.caller.ID.Share()), string(key[:]), req, expect, ranges)
	if err != nil {
		return err
	}
	return c.reply(wire)
}

// readable is like findAnywhere, but fails if there is no such file.
func (c *call) readable(name string) (f files.Located, _ error) {
	sum, err := api.ParseSHA256(name)
	if err != nil {
		return f, err
	}
	if f, err = c.findAnywhere(sum); err == nil && f.Size == 0 {
		err = api.Errorf(http.StatusGone, "no repository that you can read has the file with SHA-256 %s", sum)
	}
	return f, err
}

// fileRange is the bytes [from, to) of a file. They are read to offset at of a buffer that has all of a patch's base
// bytes, followed by all its new bytes.
type fileRange struct {
	file     files.Located
	from, to int64
	at       int
}

// get returns a patch from the cache, or makes it. The memory and the core are charged to the user whose request makes
// it.
func (p *patcher) get(ctx context.Context, user uint64, key string, req patch.Request, expect string, ranges []fileRange) ([]byte, error) {
	wire, err := p.cached.Get(key, func() ([]byte, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), patchTime)
		defer cancel()
		wire, err := p.build(ctx, user, req, expect, ranges)
		if err != nil && ctx.Err() != nil || errors.Is(err, fair.ErrCrowded) {
			err = errPatchBusy
		}
		return wire, err
	})
	if err != nil {
		return nil, err
	}
	return wire, memory.Use(ctx, int64(len(wire)))
}

// build first waits for the hosts to supply the data, then for a core, and only then reserves memory. Requests that are
// queued therefore take none of the memory that their user's pushes and downloads need.
func (p *patcher) build(ctx context.Context, user uint64, req patch.Request, expect string, ranges []fileRange) ([]byte, error) {
	if err := parallel.For(ctx, len(ranges), filesAtOnce, func(ctx context.Context, i int) error {
		r := ranges[i]
		return p.reader.EachPart(ctx, r.file, r.from, r.to, func(part fileread.Layout, offset int64) error {
			return p.reader.Prefetch(ctx, part, r.from-offset, r.to-offset)
		})
	}); err != nil {
		return nil, err
	}
	if err := p.cores.Acquire(ctx, user, 1); err != nil {
		return nil, err
	}
	defer p.cores.Release(user, 1)
	need := int64(2*req.Len() + patch.WorkMemory(req.Len()))
	if err := memory.Use(ctx, need); err != nil {
		return nil, err
	}
	defer memory.Done(ctx, need)
	both := make([]byte, 2*req.Len())
	for _, r := range ranges {
		if err := p.reader.Read(ctx, bytes.NewBuffer(both[r.at:r.at]), r.file, r.from, r.to-r.from); err != nil {
			return nil, err
		}
	}
	if expect != "" && expect != patch.BaseSum(both[:req.Len()]) {
		return []byte{}, nil
	}
	patchesMade.Inc()
	return bytes.Clone(patch.Encode(nil, req, both[:req.Len()], both[req.Len():])), nil
}
