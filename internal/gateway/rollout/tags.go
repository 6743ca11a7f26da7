package rollout

// This file reads what the followed tags name, for followers, the status and the metric.

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos/releasing"
	"granary/internal/clock"
	"granary/internal/format/gitobj"
	"granary/internal/format/progress"
)

// CatalogOf returns a Watcher's way to a cluster's catalog.
func CatalogOf(cluster *remote.Client) Catalog {
	return Catalog{cluster.Confirm, func(ctx context.Context, q releasing.GetHead) (progress.Head, error) {
		head, err := remote.Fresh(ctx, cluster, q)
		return HeadOf(q.Repo, head), err
	}}
}

// HeadOf returns a head of the repository as followers get it.
func HeadOf(repo catalog.RepoID, h releasing.Head) progress.Head {
	return progress.Head{Commit: IDOrNone(h.Commit), Unfinished: h.Unfinished, Course: fmt.Sprintf("%d.%d", repo, h.Course),
		Tag: h.IsTag, Prepared: IDOrNone(h.Prepared), Serial: h.Serial}
}

// IDOrNone returns a commit's id as text, which is empty for the zero id.
func IDOrNone(id gitobj.Oid) string {
	if id == (gitobj.Oid{}) {
		return ""
	}
	return id.String()
}

// Tag sums up the followers of one tag, which has this head.
func (b *Board) Tag(repo string, id catalog.RepoID, tag string, head progress.Head) TagStatus {
	b.mu.Lock()
	defer b.mu.Unlock()
	status := b.table.tagStatus(id, tag, head, clock.Now().UnixMilli())
	status.Repo, status.Partial = repo, !b.filled.Load()
	return status
}

// Tags sums up each tag that has followers.
func (b *Board) Tags(ctx context.Context, cluster *remote.Client) ([]TagStatus, error) {
	all := []TagStatus{}
	current, err := b.readHeads(ctx, cluster)
	for rev, head := range current {
		if head.Tag {
			all = append(all, b.Tag(rev.repo, head.repo, tagOf(rev.name), head.Head))
		}
	}
	byName := func(a, b TagStatus) int {
		return cmp.Or(strings.Compare(a.Repo, b.Repo), strings.Compare(a.Tag, b.Tag))
	}
	slices.SortFunc(all, byName)
	// A tag may be followed by its short name and by its full one.
	return slices.CompactFunc(all, func(a, b TagStatus) bool { return byName(a, b) == 0 }), err
}

var followersGauge = promauto.NewGaugeVec(prometheus.GaugeOpts{Name: "granary_gateway_followers",
	Help: "Followers of a tag, by how far they are with its live or its prepared commit. Every gateway counts them all."},
	[]string{"repo", "tag", "commit", "state"})

// Measure keeps the metric up to date, until ctx ends.
func (b *Board) Measure(ctx context.Context, cluster *remote.Client) error {
	var shown map[[4]string]int
	for clock.Sleep(ctx, progress.Every) == nil {
		tags, err := b.Tags(ctx, cluster)
		if err != nil {
			continue
		}
		counts := map[[4]string]int{}
		for _, t := range tags {
			for _, state := range FleetStates {
				counts[[4]string{t.Repo, t.Tag, "live", string(state)}] = t.Live.States[state]
				counts[[4]string{t.Repo, t.Tag, "prepared", string(state)}] = t.Prepared.States[state]
			}
		}
		for labels, n := range counts {
			followersGauge.WithLabelValues(labels[:]...).Set(float64(n))
			delete(shown, labels)
		}
		for labels := range shown {
			followersGauge.DeleteLabelValues(labels[:]...)
		}
		shown = counts
	}
	return nil
}
