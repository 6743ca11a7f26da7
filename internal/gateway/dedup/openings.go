package dedup

// This file shortens the files that an answer only guesses at to their first parts, or openings.
//
// The hub cannot tell whether a client knows a file already, and most do, because they pushed it. So listing a whole head
// of 140 GB would mostly be wasted, and would not fit in one answer either. An opening leaves out its sampled chunks, and
// ends just before one. A client that lacks the file thus asks about one of them before it has sent anything needlessly,
// and is told the whole file. A client that knows the file, or whose own is unrelated, never asks.

import (
	"context"
	"maps"
	"slices"

	"golang.org/x/sync/semaphore"

	"granary/internal/catalog/files"
	"granary/internal/format/bundle"
	"granary/internal/gateway/fileread"
	"granary/internal/gateway/memory"
	"granary/internal/parallel"
)

const (
	// headBudget is the chunks that the files of a head share, which is about 16 GB of them. Each file in turn may take
	// one part in budgetParts of what is left, so the newest get most.
	//
	// A longer opening has more sampled chunks, so it still works if some have changed. It also helps if tensors have moved
	// between files: a file that starts beyond every opening is sent again up to its first sampled chunk, some 64 MB.
	headBudget  = 1 << 18
	budgetParts = 16
	// sampleWithin is how many chunks an opening runs on at most, in search of a sampled one.
	sampleWithin = 3 << 10
	// After the stock client has asked about a chunk, such as a file's first, it asks about none of the next
	// querySpacing chunks.
	querySpacing = 256
	// openingsAtOnce bounds the files that are cut side by side.
	openingsAtOnce = 128
)

// openings returns the files, with each large one cut short if it has more chunks than its part of the budget.
func (d *Finder) openings(ctx context.Context, whole []files.Located, budget int) ([]files.Located, error) {
	type cut struct {
		file   *files.Located
		start  fileread.Layout
		least  int
		tables int64
	}
	terms := fileread.TermsMemory(whole)
	if err := memory.Begin(ctx, terms); err != nil {
		return nil, err
	}
	defer memory.Done(ctx, terms)
	var cuts []cut
	var tables int64
	out := slices.Clone(whole)
	for i, f := range out {
		l, err := d.files.Cover(ctx, f, 0, f.Size)
		if err != nil {
			return nil, err
		}
		least := max(budget/budgetParts, querySpacing)
		start, chunks := firstChunks(l.Layout, least+sampleWithin)
		budget -= min(chunks, least)
		if chunks > least && f.Size >= smallFile {
			c := cut{&out[i], start, least, tablesOf(start)}
			cuts, tables = append(cuts, c), min(tables+c.tables, fileread.MostTablesMemory)
		}
	}
	// As many files are cut at once as have room for their chunk tables in one reservation of memory.
	if err := memory.Use(ctx, tables); err != nil {
		return nil, err
	}
	defer memory.Done(ctx, tables)
	room := semaphore.NewWeighted(tables)
	return out, parallel.For(ctx, len(cuts), openingsAtOnce, func(ctx context.Context, i int) (err error) {
		c := cuts[i]
		if err := room.Acquire(ctx, c.tables); err != nil {
			return err
		}
		defer room.Release(c.tables)
		c.file.Indirect = false
		c.file.Terms, err = d.opening(ctx, c.start, c.least)
		c.file.Size = fileread.Layout{Terms: c.file.Terms}.Size()
		return err
	})
}

// firstChunks returns the first terms of a layout, up to the one that brings it to n chunks, and how many they have.
func firstChunks(l fileread.Layout, n int) (_ fileread.Layout, chunks int) {
	terms := 0
	for ; terms < len(l.Terms) && chunks < n; terms++ {
		chunks += int(l.Terms[terms].End - l.Terms[terms].Start)
	}
	return fileread.Layout{Refs: l.Refs, Terms: l.Terms[:terms]}, chunks
}

// tablesOf is the memory for the chunk tables that a layout's terms name.
func tablesOf(l fileread.Layout) int64 {
	refs := map[uint32]bundle.Ref{}
	for _, t := range l.Terms {
		refs[t.Bundle] = l.Refs[t.Bundle]
	}
	return fileread.TablesMemory(slices.Collect(maps.Values(refs)))
}

// opening returns the terms of a file's start without the sampled chunks that a client would ask about. It ends at the first
// of those that has at least so many chunks before it.
func (d *Finder) opening(ctx context.Context, l fileread.Layout, least int) (terms []files.Term, _ error) {
	at, ended := 0, false
	err := d.files.EachTerm(ctx, l, func(i int, table bundle.Table) error {
		t, inRun := l.Terms[i], false
		for c := t.Start; c < t.End && !ended; c, at = c+1, at+1 {
			if at >= querySpacing && table.Hash(int(c)).Sampled() {
				ended, inRun = at >= least, false
				continue
			}
			if !inRun {
				terms, inRun = append(terms, files.Term{Bundle: t.Bundle, Start: c}), true
			}
			run := &terms[len(terms)-1]
			run.End, run.Size = c+1, run.Size+uint32(fileread.ChunkSize(table, int(c)))
		}
		return nil
	})
	return terms, err
}
