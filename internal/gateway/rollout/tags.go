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
	"granary/internal/parallel"
)

// HeadOf returns a head of the repository as followers get it.
func HeadOf(repo catalog.RepoID, h releasing.Head) progress.Head {
	return progress.Head{Commit: IDOrNone(h.Commit), Unfinished: h.Unfinished, Course: fmt.Sprintf("%d.%d", repo, h.Course),
		Tag: h.IsTag, Prepared: IDOrNone(h.Prepared), Serial: h.Serial, Step: h.Step}
}

// IDOrNone returns a commit's id as text, which is empty for the zero id.
func IDOrNone(id gitobj.Oid) string {
	if id == (gitobj.Oid{}) {
		return ""
	}
	return id.String()
}

// Tag sums up the followers of one tag, which has this head. It names that many stragglers at most.
func (b *Board) Tag(ctx context.Context, repo string, id catalog.RepoID, tag string, head progress.Head, named int) TagStatus {
	return b.gatherTags(ctx, []revisionHead{{Revision: inRepo{repo, tag}, Repo: id, Head: head}}, named)[0]
}

// Tags sums up each tag that has followers.
func (b *Board) Tags(ctx context.Context, cluster *remote.Client) ([]TagStatus, error) {
	current, err := b.readHeads(ctx, cluster)
	if current = onlyTags(current); len(current) == 0 {
		return []TagStatus{}, err
	}
	return b.gatherTags(ctx, current, MostNamed/len(current)), err
}

func (b *Board) gatherTags(ctx context.Context, tags []revisionHead, named int) []TagStatus {
	all, doubt := b.gather(ctx, question{Tags: true, Heads: b.withMoves(ctx, tags), Named: named, OutsidersApart: true})
	b.countNamesakes(ctx, all.Tags, true)
	for i := range all.Tags {
		all.Tags[i].conclude(doubt)
		all.Tags[i].keepWorst(named)
	}
	return all.Tags
}

// withMoves sets Moved in each of the tags.
func (b *Board) withMoves(ctx context.Context, tags []revisionHead) []revisionHead {
	_ = parallel.For(ctx, len(tags), lookupsAtOnce, func(ctx context.Context, i int) error {
		// Without an answer only reports of the newest serial count, which errs on the safe side.
		if command, err := b.lastMove(ctx, tags[i].Repo, tagOf(tags[i].Revision.Name)); err == nil {
			tags[i].Moved = min(max(command, 1), tags[i].Head.Serial)
		}
		return nil
	})
	return tags
}

// onlyTags returns each tag once, in order of name.
func onlyTags(all []revisionHead) []revisionHead {
	all = slices.DeleteFunc(all, func(h revisionHead) bool { return !h.Head.Tag })
	// A tag may be followed by its short name and by its full one, and under former names of its repository.
	for i := range all {
		all[i].Revision.Repo = all[i].name
	}
	byName := func(a, b revisionHead) int {
		return cmp.Or(strings.Compare(a.Revision.Repo, b.Revision.Repo), strings.Compare(tagOf(a.Revision.Name), tagOf(b.Revision.Name)))
	}
	slices.SortFunc(all, byName)
	return slices.CompactFunc(all, func(a, b revisionHead) bool { return byName(a, b) == 0 })
}

var followersGauge = promauto.NewGaugeVec(prometheus.GaugeOpts{Name: "granary_gateway_followers",
	Help: "Followers of a tag, by how far they are with its live or its prepared commit. Each gateway counts a share of them, so add them up."},
	[]string{"repo", "tag", "commit", "state"})

// Measure keeps the metric up to date, until ctx ends.
func (b *Board) Measure(ctx context.Context, cluster *remote.Client) error {
	var shown map[[4]string]int
	for clock.Sleep(ctx, progress.Every) == nil {
		among := b.up().ids()
		current, err := headsOf(remote.OnTheBeat(ctx), cluster, b.answer(question{Among: among, Followed: true}).Followed)
		if err != nil {
			continue
		}
		counts := map[[4]string]int{}
		tags := b.answer(question{Among: among, Tags: true, Heads: b.withMoves(remote.OnTheBeat(ctx), onlyTags(current))}).Tags
		b.countNamesakes(remote.OnTheBeat(ctx), tags, false)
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
