package recode

import (
	"context"
	"errors"
	"log/slog"
	"runtime"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"granary/internal/bundleread"
	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/format/pack"
	"granary/internal/format/patch"
	"granary/internal/format/xet"
	"granary/internal/must"
	"granary/internal/stager/kept"
	"granary/internal/stager/latest"
	"granary/internal/upload"
)

var leftPlain = promauto.NewCounterVec(prometheus.CounterOpts{Name: "granary_bundles_left_plain_total",
	Help: "Bundles that had a plan and stay plain: they gain little, they are to be a new base, there was no memory, or something failed."}, []string{"why"})

// fullPack is the size at which a Coder records a pack and begins another.
const fullPack = xet.MaxBundleLen / 2

// firstWithin is the longest that a placement is put off for a patch.
const firstWithin = 30 * time.Second

// longestPatch is the most that the patch of a bundle may take, given its stored length.
func longestPatch(stored int64) int64 { return stored / 8 * 7 }

// These say why a bundle is better left plain.
var (
	errLittleGain = errors.New("little_gain")
	errNewBase    = errors.New("new_base")
)

// Coder stores bundles as patches, by plans that compare them with the previous version. It is safe for concurrent use.
type Coder struct {
	// Latest, if it is set before the Coder is used, keeps the bytes of pushed bundles for their next versions.
	Latest *latest.Store

	cluster *remote.Client
	bundles *bundleread.Reader
	packer  *packer
	cores   *semaphore.Weighted

	lineages      *lineages
	intermediates *lru.Cache[xet.Hash, []xet.Hash] // of the latest patches that this stager has made
}

// mostRemembered is the latest steps of 1 TB of bases.
const mostRemembered = 1 << 16

// NewCoder returns a Coder that leaves half of the cores to uploads.
func NewCoder(c *remote.Client, bundles *bundleread.Reader) *Coder {
	read := func(ctx context.Context, hashes []xet.Hash) ([]storage.Described, error) {
		return remote.ReadEach(ctx, c, hashes, func(some []xet.Hash) catalog.Query[[]storage.Described] {
			return storage.GetLineage{Hashes: some}
		})
	}
	return &Coder{cluster: c, bundles: bundles, packer: newPacker(c, bundles), cores: semaphore.NewWeighted(int64(max(runtime.GOMAXPROCS(0)/2, 1))),
		lineages: newLineages(read), intermediates: must.Get(lru.New[xet.Hash, []xet.Hash](mostRemembered))}
}

// Run codes the bundles one after another, and records their patches in as few packs as it can. A bundle whose patch fails
// or is not worth having stays as it is.
func (c *Coder) Run(ctx context.Context, plans leaderapi.Plans) error {
	return c.run(ctx, plans, pack.Worth)
}

// RunFirst is Run for a staged bundle whose placement is waiting. A gateway has seen that it resembles its bases, so it takes no sample.
func (c *Coder) RunFirst(ctx context.Context, plans leaderapi.Plans) {
	ctx, cancel := context.WithTimeout(ctx, firstWithin)
	defer cancel()
	if err := c.run(ctx, plans, func(pack.Source, xet.Hash, patch.Plan) (bool, error) { return true, nil }); err != nil {
		slog.Warn("a bundle that resembles the previous version is placed plain", "error", err)
	}
}

// sampling reports whether a bundle's patch is worth making.
type sampling func(pack.Source, xet.Hash, patch.Plan) (bool, error)

func (c *Coder) run(ctx context.Context, plans leaderapi.Plans, isWorth sampling) (failure error) {
	var patches []Patch
	size := 0
	record := func(upTo int) {
		failure = errors.Join(failure, c.record(ctx, upload.Flow{User: plans.User, Repo: plans.Repo}, patches[:upTo]))
		patches, size = append([]Patch(nil), patches[upTo:]...), 0
	}
	for _, b := range plans.Bundles {
		p, err := c.code(ctx, b, isWorth)
		if errors.Is(err, errLittleGain) || errors.Is(err, errNewBase) {
			leftPlain.WithLabelValues(err.Error()).Inc()
			continue
		} else if err != nil {
			leftPlain.WithLabelValues("failed").Inc()
			failure = errors.Join(failure, err)
			continue
		}
		if patches = append(patches, p); size >= fullPack || !Fits(patches) {
			record(len(patches) - 1)
		}
		size += p.Len()
	}
	if len(patches) > 0 {
		record(len(patches))
	}
	return failure
}

func (c *Coder) record(ctx context.Context, flow upload.Flow, patches []Patch) error {
	ctx, cancel := context.WithTimeout(ctx, leaderapi.PackWithin)
	defer cancel()
	refs, err := c.packer.record(ctx, flow, patches, c.packer.open())
	for i := range patches {
		if err != nil || refs[i].Gen == 0 {
			leftPlain.WithLabelValues("failed").Inc()
		}
	}
	return err
}

// code makes the patch of one bundle.
func (c *Coder) code(ctx context.Context, b leaderapi.BundlePlan, isWorth sampling) (none Patch, _ error) {
	ctx, cancel := context.WithTimeout(ctx, leaderapi.Patience(xet.MaxBundleLen))
	defer cancel()
	own, err := c.bundles.Current(ctx, b.Hash)
	if err != nil {
		return none, err
	}
	src := c.bundles.Source(ctx, own...)
	defer src.Close()
	leaning, err := c.lean(ctx, src, b.Plan, c.announce(b.Plan), false)
	if err != nil {
		return none, err
	} else if !leaning.isAllowedBy(b) {
		return none, errors.New("the previous version has been patched since the job began")
	} else if leaning.HasLostMuch() {
		return none, errNewBase
	}
	if worth, err := isWorth(src, b.Hash, leaning.Plan); err != nil {
		return none, err
	} else if !worth {
		return none, errLittleGain
	}
	c.keepBases(ctx, leaning)
	// Bases that are scattered over many more chunks than the bundle has are read as they are needed.
	if size, err := src.Size(leaning.Needs); err == nil && size <= 3*own[0].Len()/2 {
		if err := src.Load(leaning.Needs); err != nil {
			return none, err
		}
	}
	if err := c.cores.Acquire(ctx, 1); err != nil {
		return none, err
	}
	defer c.cores.Release(1)
	member, err := pack.Code(src, b.Hash, leaning.Plan)
	switch {
	case err != nil:
		return none, err
	case int64(member.Len()) > longestPatch(own[0].Len()): // the sample was misleading
		return none, errLittleGain
	case leaning.NeedsNewBase(member):
		return none, errNewBase
	}
	c.remember(src, member)
	return Patch{Member: member, Replaces: own[0].Gen, Foreign: b.Foreign}, nil
}

// keepBases says that the next push will read the carriers too. A pack is soon replaced by another, so it gets no base's rank.
func (c *Coder) keepBases(ctx context.Context, l Leaning) {
	var here, elsewhere []kept.Advice
	shelf := c.bundles.Shelf
	for _, need := range l.Needs {
		base := l.bases[need.Hash]
		shelf.Renew(base.Ref.Gen)
		switch advice := (kept.Advice{Gen: base.Ref.Gen, Wanted: kept.AllPages, Base: true}); {
		case base.Pack:
		case shelf.Keeps(base.Ref.Gen):
			here = append(here, advice)
		default:
			elsewhere = append(elsewhere, advice)
		}
	}
	_ = shelf.Advise(here) // it is only advice
	c.bundles.Kept.Advise(ctx, elsewhere)
}
