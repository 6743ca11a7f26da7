// Package patchplan works out which stored bytes a commit's new bundles should be patches of, and tells the leader.
//
// While an upload is under way, it has the leader keep the bundles back from the hosts (expect.go). After the commit it finds
// the previous version's files (previous.go), matches the new files with them (match.go), and sends a plan for each bundle.
// It plans only then because a manifest has no paths, and only its path tells one rank's file from another's.
//
// No client waits for a plan, and a bundle that gets none is placed as it is.
package patchplan

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/browsing"
	"granary/internal/control/leaderapi"
	"granary/internal/fair"
	"granary/internal/format/gitobj"
	"granary/internal/format/xet"
	"granary/internal/gateway/dedup"
	"granary/internal/gateway/fileread"
	"granary/internal/gateway/memory"
	"granary/internal/gateway/upload"
)

const (
	// leastSize is that of the smallest file or bundle that is worth a patch.
	leastSize = 256 << 10
	// commitsAtOnce is how many commits a gateway plans at a time, of which one user can have half.
	commitsAtOnce = 16
	planFor       = 10 * time.Minute
	plansPerCall  = 4096
)

// Config is what a gateway gives its Planner.
type Config struct {
	Cluster *remote.Client
	Files   *fileread.Reader
	Dedup   *dedup.Finder
	Memory  int64
}

// Planner is one gateway's part in storing uploads as patches. A nil Planner does nothing, which suits tests that have no leader.
type Planner struct {
	Config
	turns  *fair.Pool
	budget *memory.Budget
}

// New returns a Planner.
func New(cfg Config) *Planner {
	return &Planner{Config: cfg, turns: fair.NewPool(commitsAtOnce), budget: memory.NewBudget(cfg.Memory)}
}

func (p *Planner) isOff() bool { return p == nil || !p.Cluster.Has(catalog.BundlesMayBePatched) }

// Committed plans the new bundles of a commit, in the background.
func (p *Planner) Committed(to upload.Target, commit gitobj.Oid) {
	if p.isOff() {
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), planFor)
		defer cancel()
		if err := p.plan(ctx, to, commit); err != nil {
			slog.Warn("cannot plan a commit's patches, so some of its bundles stay plain", "repo", to.Repo, "commit", commit.String(), "error", err)
		}
	}()
}

func (p *Planner) plan(ctx context.Context, to upload.Target, commit gitobj.Oid) error {
	began := time.Now()
	expected, err := remote.Call(ctx, p.Cluster, leaderapi.ExpectedMethod, to.Repo)
	if err != nil || len(expected) == 0 {
		return err
	}
	go p.keepPlanning(ctx, to.Repo, began)
	user := to.User.Share()
	if err := p.turns.Acquire(ctx, uint64(user), 1); err != nil {
		return err
	}
	defer p.turns.Release(uint64(user), 1)
	ctx, account := memory.Open(ctx, p.budget, planFor)
	defer account.Close()
	memory.Identify(ctx, user)

	var plans []leaderapi.BundlePlan
	failure := memory.Repeatable(ctx, func() error {
		added, hashes, err := p.addedFiles(ctx, to, commit, expected)
		m := newMatching(p, to, commit)
		if err == nil {
			err = m.match(ctx, added)
		}
		plans = m.plansFor(hashes)
		return err
	})
	for batch := range slices.Chunk(plans, plansPerCall) {
		if _, err := remote.Call(ctx, p.Cluster, leaderapi.PlansMethod, leaderapi.Plans{User: to.User, Repo: to.Repo, Bundles: batch}); err != nil {
			return errors.Join(failure, err)
		}
	}
	return failure
}

// addedFiles returns those of the expected bundles that a commit's files have, and the files of weights that have any.
func (p *Planner) addedFiles(ctx context.Context, to upload.Target, commit gitobj.Oid, expected []xet.Hash) (added []*file, hashes []xet.Hash, _ error) {
	changes, err := remote.Read(ctx, p.Cluster, browsing.Diff{Repo: to.Repo, Commit: commit})
	if err != nil {
		return nil, nil, err
	}
	query, weights := repos.FindFiles{User: to.User, Repo: to.Repo}, map[catalog.SHA256]*file{}
	for _, c := range changes {
		c.New.Name = c.Path
		if c.New.Kind.InBundles() && weights[c.New.SHA256] == nil {
			query.SHA256s = append(query.SHA256s, c.New.SHA256)
		}
		if isWeights(c.New) {
			weights[c.New.SHA256] = newFile(to.Repo, c.New)
		}
	}
	isExpected, listed := map[xet.Hash]bool{}, map[xet.Hash]bool{}
	for _, hash := range expected {
		isExpected[hash] = true
	}
	err = p.Dedup.EachFound(ctx, query, func(found []files.Located) error {
		for _, record := range found {
			for _, hash := range record.Bundles {
				if isExpected[hash] && !listed[hash] {
					listed[hash], hashes = true, append(hashes, hash)
				}
				if f := weights[record.SHA256]; isExpected[hash] && f != nil && f.record == nil {
					f.record, added = &record, append(added, f)
				}
			}
		}
		return nil
	})
	return added, hashes, err
}
