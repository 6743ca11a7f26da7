package dedup

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
	"granary/internal/gateway/fileread"
	"granary/internal/gateway/memory"
	"granary/internal/upload"
)

const (
	// maxAnswerChunks is the most chunks in one answer. That many take 48 MiB, and describe about 64 GB of files.
	maxAnswerChunks     = 1 << 20
	bytesPerListedChunk = 48
	// smallFile is the size below which a file is not worth a query of its own. The answer about such a file
	// describes its repository's whole head.
	smallFile = 32 << 20
	// hugeFile is the size above which a file may have more chunks than fit in one answer. The answer about such a file
	// starts at the term that has the chunk which was asked about, and includes no head.
	hugeFile = maxAnswerChunks * (32 << 10)
	// answerWithin bounds a query, because the client stops work on the file until it has the answer.
	// A query that times out only makes the client send chunks again.
	answerWithin = 20 * time.Second
)

// ErrNoMatch means that the hub has nothing to offer for a chunk.
var ErrNoMatch = catalog.Refuse(catalog.NotFound, "unknown chunk")

// Answer answers a client's query about a chunk, by calling send. What it describes depends on what it finds:
//
//   - If a file contains the chunk, it describes that whole file, or as much of it as fits (see hugeFile).
//   - If that file is small, it also describes the head of the file's repository. It does the same if the file is
//     in another repository, of which the upload may be a fork.
//   - If no file contains the chunk, it describes the target's head. If that is empty, it describes the files
//     that the upload may be a fork of (see sources.go).
//
// A client needs each head only once, so a head is included only if offerHead agrees. Of a large head, and of a fork's
// sources, it describes only the start of each file (see openings.go).
//
// The answer gives the chunks' hashes only in keyed form, so a client can recognise just the chunks that it has
// itself. The entries for other files' chunks in the same bundles are left blank.
func (d *Finder) Answer(ctx context.Context, to upload.Target, chunk xet.Hash, offerHead func(catalog.RepoID) bool, send func(Answer) error) error {
	ctx, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	memory.Identify(ctx, to.User.Share())
	likely, err := d.likelyFiles(ctx, to, chunk, offerHead)
	if err != nil {
		return err
	}
	l, err := d.files.Joined(ctx, likely)
	if err != nil {
		return err
	}
	if len(likely) == 1 && likely[0].Size > hugeFile {
		if l, err = d.startingAt(ctx, l, chunk); err != nil {
			return err
		}
	}
	if l, err = d.withoutRefusedSingles(ctx, to.User, l); err != nil {
		return err
	}
	l, chunks := listable(l)
	if chunks == 0 {
		return ErrNoMatch
	}
	if err := memory.Use(ctx, chunks*bytesPerListedChunk+fileread.TablesMemory(l.Refs)); err != nil {
		return err
	}
	listings, err := d.listings(ctx, l)
	if err != nil {
		return err
	}
	return send(Answer{d.key, listings})
}

// likelyFiles chooses the files that an answer describes, as Answer explains.
func (d *Finder) likelyFiles(ctx context.Context, to upload.Target, chunk xet.Hash, offerHead func(catalog.RepoID) bool) (likely []files.Located, _ error) {
	f, err := d.FindChunk(ctx, to, chunk)
	if catalog.CodeOf(err) == catalog.NotFound {
		f, err = d.findInHead(ctx, to, chunk)
	}
	elsewhere := err == nil && f.Repo != to.Repo
	if err == nil {
		if elsewhere {
			f = d.preferSource(ctx, to, chunk, f)
			to.Repo, to.Rev = f.Repo, ""
		}
		likely = append(likely, f)
	} else if catalog.CodeOf(err) != catalog.NotFound {
		return nil, err
	}
	if f.Size > hugeFile || f.Size >= smallFile && !elsewhere || !offerHead(to.Repo) {
		return likely, nil
	}
	head, err := d.Head(ctx, to)
	if err != nil && catalog.CodeOf(err) == "" {
		return nil, err
	}
	if len(likely) == 0 && len(head) == 0 {
		guessed, err := d.sourceOpenings(ctx, to)
		if err != nil {
			return nil, ErrNoMatch
		}
		return guessed, nil
	}
	if f.Size < smallFile && slices.ContainsFunc(head, func(h files.Located) bool { return h.SHA256 == f.SHA256 }) {
		likely = nil // every small file then gets the same answer, which the client indexes once
	}
	head, err = d.openings(ctx, head, headBudget)
	return append(likely, head...), err
}

// startingAt drops the terms before the one that contains the chunk.
func (d *Finder) startingAt(ctx context.Context, l fileread.Layout, chunk xet.Hash) (fileread.Layout, error) {
	found, first := errors.New("found"), 0
	err := d.files.EachTerm(ctx, l, func(i int, table bundle.Table) error {
		for c := l.Terms[i].Start; c < l.Terms[i].End; c++ {
			if table.Hash(int(c)) == chunk {
				first = i
				return found
			}
		}
		return nil
	})
	if err != nil && !errors.Is(err, found) {
		return l, err
	}
	return fileread.Layout{Refs: l.Refs, Terms: l.Terms[first:]}, nil
}

// listable keeps as many of the layout's first terms as fit in one answer, and sorts them by bundle. It also
// returns how many chunks the answer will list.
func listable(l fileread.Layout) (_ fileread.Layout, chunks int64) {
	ends, n := make([]uint32, len(l.Refs)), 0
	for ; n < len(l.Terms); n++ {
		t := l.Terms[n]
		more := max(int64(t.End)-int64(ends[t.Bundle]), 0)
		if chunks+more > maxAnswerChunks {
			break
		}
		chunks, ends[t.Bundle] = chunks+more, max(ends[t.Bundle], t.End)
	}
	terms := slices.Clone(l.Terms[:n])
	slices.SortFunc(terms, func(a, b files.Term) int {
		return cmp.Or(cmp.Compare(a.Bundle, b.Bundle), cmp.Compare(a.Start, b.Start))
	})
	return fileread.Layout{Refs: l.Refs, Terms: terms}, chunks
}

// listings encodes one listing for each bundle of a sorted layout.
func (d *Finder) listings(ctx context.Context, l fileread.Layout) (encoded [][]byte, _ error) {
	key := xet.NewKeyed(d.key)
	var chunks []xet.Chunk
	err := d.files.EachTerm(ctx, l, func(i int, table bundle.Table) error {
		t := l.Terms[i]
		for c := len(chunks); c < int(t.End); c++ {
			var listed xet.Chunk
			if c >= int(t.Start) {
				hash := table.Hash(c)
				listed = xet.Chunk{Hash: key.Sum(hash[:]), Size: uint32(fileread.ChunkSize(table, c))}
			}
			chunks = append(chunks, listed)
		}
		if i+1 == len(l.Terms) || l.Terms[i+1].Bundle != t.Bundle {
			encoded = append(encoded, xet.Listing{Bundle: l.Refs[t.Bundle].Hash, Chunks: chunks}.Append(nil))
			chunks = chunks[:0]
		}
		return nil
	})
	return encoded, err
}

// LoadTables caches the chunk tables that a dedup answer about the files would need.
func (d *Finder) LoadTables(ctx context.Context, files []files.Located) error {
	all, err := d.files.Joined(ctx, files)
	if err != nil {
		return err
	}
	defer memory.Done(ctx, fileread.TermsMemory(files))
	all, _ = listable(all)
	return d.files.EachTerm(ctx, all, func(int, bundle.Table) error { return nil })
}
