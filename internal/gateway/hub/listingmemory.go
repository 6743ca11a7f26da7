package hub

import (
	"context"

	"granary/internal/catalog/repos/browsing"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/gateway/api"
	"granary/internal/gateway/memory"
)

// What a listing's entry takes in memory and as JSON, apart from its path.
const (
	entryMemory   = 1200 // with its ids and sizes
	siblingMemory = 300  // with nothing but its path
	usualPath     = 50
)

// walkedPageMemory is what a walk over many trees keeps of each page.
const walkedPageMemory = 512

// expectPage reserves memory for one page of a listing of a revision, before it is fetched.
func expectPage(ctx context.Context, at revisions.Commit, limit int) error {
	const longestPath, mostPerByte = 1 << 10, 19 // see api.TextMemory
	entries := min(at.Count, int64(limit))
	return memory.Expect(ctx, entries*entryMemory+mostPerByte*min(entries*longestPath, browsing.MaxTreePageNames))
}

// useSummaries charges for the commits' summaries, which an expanded listing repeats in every entry.
func useSummaries(ctx context.Context, entries []trees.TreeEntry, commits map[uint64]revisions.Commit) error {
	each, total := make(map[uint64]int64, len(commits)), int64(len(entries))*entryMemory
	for seq, commit := range commits {
		each[seq] = api.TextMemory(commit.Summary)
	}
	for i := range entries {
		total += each[entries[i].Seq] + api.TextMemory(entries[i].Name)
	}
	return memory.Use(ctx, total)
}

// wholeTree is a reservation for all of a revision's entries and a JSON list of them. It assumes
// paths of the usual length, and grows as it sees longer ones.
type wholeTree struct {
	ctx      context.Context
	reserved int64
}

func reserveWholeTree(ctx context.Context, at revisions.Commit, withIDs bool) (*wholeTree, error) {
	each := int64(siblingMemory)
	if withIDs {
		each = entryMemory
	}
	// Begin leaves room beside the reservation for a page of the longest paths.
	n := at.Count * (each + 4*usualPath)
	return &wholeTree{ctx, n}, memory.Begin(ctx, n)
}

func (t *wholeTree) add(page trees.TreeEntries) error {
	var more int64
	for i := range page {
		if name := page[i].Name; len(name) > usualPath {
			more += api.TextMemory(name[usualPath:])
		}
	}
	if err := memory.Use(t.ctx, more); err != nil {
		return err
	}
	t.reserved += more
	return nil
}

// done lets the request's next listing have the same memory.
func (t *wholeTree) done() { memory.Done(t.ctx, t.reserved) }

// useDescription charges for one repository in the answer to a search.
func useDescription(ctx context.Context, d *repoJSON) error {
	encoded := len(d.Siblings) + len(d.CardData) + len(d.Config) + len(d.ModelIndex) + len(d.WidgetData) + len(d.PaperID)
	return memory.Use(ctx, entryMemory+api.TextMemory(d.Tags...)+4*int64(encoded))
}
