package hub

import (
	"bytes"
	"context"
	"encoding/json"
	"reflect"

	"granary/internal/catalog/repos/browsing"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/gateway/api"
	"granary/internal/gateway/memory"
	"granary/internal/gateway/reporead"
)

// expectPage reserves memory for one page of a listing of a revision, before it is fetched.
func expectPage(ctx context.Context, at revisions.Commit, limit int) error {
	const longestPath, mostPerByte = 1 << 10, 19 // see api.TextMemory
	entries := min(at.Count, int64(limit))
	return memory.Expect(ctx, entries*reporead.EntryMemory+mostPerByte*min(entries*longestPath, browsing.MaxTreePageNames))
}

// useSummaries charges the request for the commits' summaries, which an expanded listing repeats in every entry.
func useSummaries(ctx context.Context, entries []trees.TreeEntry, commits map[uint64]revisions.Commit) error {
	each, total := make(map[uint64]int64, len(commits)), int64(len(entries))*reporead.EntryMemory
	for seq, commit := range commits {
		each[seq] = api.TextMemory(commit.Summary)
	}
	for i := range entries {
		total += each[entries[i].Seq] + api.TextMemory(entries[i].Name)
	}
	return memory.Use(ctx, total)
}

// useDescription charges the request for one repository in the answer to a search.
func useDescription(ctx context.Context, d *repoJSON) error {
	encoded := len(d.Siblings) + len(d.CardData) + len(d.Config) + len(d.ModelIndex) + len(d.WidgetData) + len(d.PaperID)
	return memory.Use(ctx, reporead.EntryMemory+api.TextMemory(d.Tags...)+4*int64(encoded))
}

// marshalList is json.Marshal for a slice whose JSON may be many megabytes. It encodes each element by itself, because
// package json would double a buffer until it held them all, and then keep one such buffer for each core. No request's
// reservation covers those.
func marshalList(slice any) ([]byte, error) {
	list, comma := reflect.ValueOf(slice), []byte(",")
	parts := append(make([][]byte, 0, 2*list.Len()+2), []byte("["))
	for i := range list.Len() {
		element, err := json.Marshal(list.Index(i).Addr().Interface())
		if err != nil {
			return nil, err
		}
		if i > 0 {
			parts = append(parts, comma)
		}
		parts = append(parts, element)
	}
	return bytes.Join(append(parts, []byte("]")), nil), nil
}
