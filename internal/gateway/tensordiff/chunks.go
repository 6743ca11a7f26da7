package tensordiff

import (
	"context"
	"slices"
	"sort"
	"unsafe"

	"granary/internal/catalog/files"
	"granary/internal/catalog/repos/browsing"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
	"granary/internal/gateway/api"
	"granary/internal/gateway/fileread"
	"granary/internal/gateway/memory"
	"granary/internal/gateway/reporead"
	"granary/internal/parallel"
)

// chunk is the bytes [from, to) of a file.
type chunk struct {
	from, to int64
	hash     xet.Hash
	patch    *patched // of its bundle, or nil
	cost     float32  // the patch's share of its length
}

// patched describes a bundle that is stored as a patch.
type patched struct {
	costs []float32 // by chunk
	bases []string  // hashes of bundles
}

// chunkList is the chunks of one file.
type chunkList struct {
	file    *trees.TreeEntry
	chunks  []chunk
	bundles map[string]bool // by hash
}

const chunkMemory = 2 * int64(unsafe.Sizeof(chunk{}))

// load makes l the list of a file, unless it is that already.
func (c Comparer) load(repo reporead.Reader, l *chunkList, e *trees.TreeEntry, withPatches bool) error {
	if l.file == e {
		return nil
	}
	ctx := repo.Request.Context()
	memory.Done(ctx, chunkMemory*int64(len(l.chunks)))
	*l = chunkList{file: e, bundles: map[string]bool{}}
	if e.Kind == trees.Inline {
		blob, err := api.Forever(repo.Lookup, browsing.GetBlob{Repo: repo.Repo, SHA256: e.SHA256})
		l.chunks = cut(blob)
		if err != nil {
			return err
		}
		return memory.Use(ctx, chunkMemory*int64(len(l.chunks)))
	}
	f, err := api.Stable(repo.Lookup, files.GetFile{Repo: repo.Repo, SHA256: e.SHA256})
	if err != nil {
		return err
	}
	for _, ref := range f.Refs {
		l.bundles[ref.Hash.String()] = true
	}
	reserved := fileread.TablesMemory(f.Refs) + 4*xet.MaxBundleChunks*int64(len(f.Refs))
	if err := memory.Use(ctx, reserved); err != nil {
		return err
	}
	defer memory.Done(ctx, reserved)
	patches := make([]*patched, len(f.Refs))
	if withPatches {
		c.findPatches(repo.Lookup, f.Refs, patches)
	}
	return c.Files.EachPart(ctx, f, 0, f.Size, func(part fileread.Layout, at int64) error {
		return c.Files.EachTerm(ctx, part, func(i int, table bundle.Table) error {
			t := part.Terms[i]
			for n := int(t.Start); n < int(t.End); n++ {
				next := chunk{from: at, to: at + int64(fileread.ChunkSize(table, n)), hash: table.Hash(n), patch: patches[t.Bundle]}
				if next.patch != nil {
					next.cost = next.patch.costs[n]
				}
				l.chunks, at = append(l.chunks, next), next.to
			}
			return memory.Use(ctx, chunkMemory*int64(t.End-t.Start))
		})
	})
}

func cut(data []byte) (chunks []chunk) {
	for at := 0; at < len(data); {
		end := at + xet.Cut(data[at:])
		chunks, at = append(chunks, chunk{from: int64(at), to: int64(end), hash: xet.ChunkHash(data[at:end])}), end
	}
	return chunks
}

// findPatches fills in the bundles whose patches the viewer may know of. One that cannot be looked up counts as plain, and so tells nothing.
func (c Comparer) findPatches(l api.Lookup, refs []bundle.Ref, out []*patched) {
	const indexesAtOnce = 8
	_ = parallel.For(l.Request.Context(), len(refs), indexesAtOnce, func(ctx context.Context, i int) error {
		if seen, _ := c.viewer.Inspect(ctx, l.Cluster, []xet.Hash{refs[i].Hash}); len(seen) == 0 || seen[0].Patch == nil {
			return nil
		}
		if x, err := c.Index(ctx, refs[i]); err == nil && x != nil {
			out[i] = &patched{costs: x.ChunkCosts()}
			for _, s := range x.Plan {
				if !slices.Contains(out[i].bases, s.Base) {
					out[i].bases = append(out[i].bases, s.Base)
				}
			}
		}
		return nil
	})
}

// over returns the chunks that have some of a tensor, with offsets that count from its start.
func (l *chunkList) over(v Version) (out []chunk) {
	for _, c := range l.chunks[sort.Search(len(l.chunks), func(i int) bool { return l.chunks[i].to > v.From }):] {
		if c.from >= v.To {
			break
		}
		c.from, c.to = c.from-v.From, c.to-v.From
		out = append(out, c)
	}
	return out
}

// judge compares the chunks of two versions that have the same size.
//
// A chunk that differs does not show that the tensor does. It may also hold a neighbour, or start elsewhere because an earlier
// chunk did. There are two proofs: a chunk inside the tensor has the same place in both versions but another hash, or the
// tensor's own bytes end a chunk in one version and not in the other.
func (t *Tensor) judge(oldFile, newFile *chunkList) {
	old, now, size := oldFile.over(t.Old), newFile.over(t.New), t.New.Size()
	proven := hasOwnCut(old, now, size) || hasOwnCut(now, old, size)
	var patch float64
	allPatched, leansOnOld := true, false
	for _, c := range now {
		twin := at(old, max(c.from, 0))
		samePlace := twin.from == c.from && twin.to == c.to
		if samePlace && twin.hash == c.hash {
			continue
		}
		proven = proven || samePlace && c.from >= 0 && c.to <= size
		s := span{max(c.from, 0), min(c.to, size)}
		n := s.to - s.from
		t.Unmatched += n
		if last := len(t.unmatched) - 1; last >= 0 && t.unmatched[last].to == s.from {
			t.unmatched[last].to = s.to
		} else if !proven {
			t.unmatched = append(t.unmatched, s)
		}
		patch += float64(n) * float64(c.cost)
		allPatched = allPatched && c.patch != nil
		leansOnOld = leansOnOld || allPatched && slices.ContainsFunc(c.patch.bases, func(b string) bool { return oldFile.bundles[b] })
	}
	switch {
	case t.Unmatched == 0:
		t.Verdict = Unchanged
	case !proven:
		t.Verdict = Undecided
	default:
		t.Verdict = Changed
	}
	if allPatched {
		t.Patch, t.OtherBase = max(int64(patch), 1), !leansOnOld
	}
}

// at returns the chunk that has the byte at an offset.
func at(chunks []chunk, offset int64) chunk {
	return chunks[sort.Search(len(chunks), func(i int) bool { return chunks[i].to > offset })]
}

// hasOwnCut reports whether one of these chunks ends inside the tensor where the other version's would have to end too, if the
// bytes before were the same. That is so unless the one had reached its greatest length, or the other lacked its least.
func hasOwnCut(these, others []chunk, size int64) bool {
	const window = 64 // how many bytes decide a cut
	return slices.ContainsFunc(these, func(c chunk) bool {
		if c.to < window || c.to >= size || c.to-c.from == xet.MaxChunkLen {
			return false
		}
		other := at(others, c.to-1)
		return other.to != c.to && c.to-other.from > xet.MinChunkLen
	})
}
