package api

import (
	"context"

	"granary/internal/catalog/repos/browsing"
	"granary/internal/catalog/repos/discussions"
	"granary/internal/catalog/repos/largefiles"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/threads"
	"granary/internal/catalog/repos/trees"
	"granary/internal/gateway/memory"
)

// TextMemory is the most that a user's text takes on its way into a JSON answer or a
// page: escaped, in a buffer that doubles as it grows, and in a copy of that buffer.
func TextMemory(texts ...string) (n int64) {
	for _, text := range texts {
		escaped := len(text)
		for _, c := range []byte(text) {
			if c < ' ' || c == '<' || c == '>' || c == '&' || c == '"' || c == '\'' || c == '\\' {
				escaped += 5
			}
		}
		n += int64(len(text) + 3*escaped)
	}
	return n
}

// objectMemory is for a small JSON object that is built as a map, apart from its texts.
const objectMemory = 1 << 10

// expectAnswer reserves memory before a query whose answer can be large. It leaves tree listings to their callers,
// which know how many entries a revision has.
func expectAnswer(ctx context.Context, query any) error {
	switch q := query.(type) {
	case revisions.ListRefs, browsing.History, discussions.GetDiscussion, browsing.Diff:
		return memory.Expect(ctx, 32<<20)
	case largefiles.ListLargeFiles, threads.ListDiscussions:
		return memory.Expect(ctx, 4<<20)
	case browsing.LastCommits:
		return memory.Expect(ctx, 3<<10*int64(len(q.Seqs)))
	}
	return nil
}

// answerMemory is what a large answer from the catalog takes, together with the JSON or page that
// a route makes of it.
func answerMemory(answer any) (n int64) {
	switch a := answer.(type) {
	case []revisions.Ref:
		for _, ref := range a {
			n += objectMemory + 2*TextMemory(ref.Name)
		}
	case []revisions.Commit:
		for _, c := range a {
			n += 2*objectMemory + 2*TextMemory(c.Summary, c.Description) + TextMemory(c.Card.Tags...)/4
		}
	case map[uint64]revisions.Commit:
		for _, c := range a {
			n += objectMemory + int64(len(c.Summary))
		}
	case discussions.Thread:
		for _, e := range a.Events {
			n += 4*objectMemory + 4*TextMemory(e.Text, e.Was) // a comment is sent twice, both raw and as HTML
		}
		n += answerMemory(a.Changes) + TextMemory(a.Conflicts...)
	case []trees.Difference:
		for _, d := range a {
			n += objectMemory/2 + 2*int64(len(d.Path)+len(d.Old.Name)+len(d.New.Name))
		}
	case largefiles.LargeFiles:
		for _, f := range a.Files {
			n += 2*objectMemory + TextMemory(f.Path, f.Ref)
		}
	case threads.Discussions:
		for _, d := range a.Page {
			n += 2*objectMemory + TextMemory(d.Title)
		}
	}
	return n
}
