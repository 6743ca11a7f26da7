package filehash

import (
	"context"
	"encoding/binary"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/format/bundle"
	"granary/internal/upload"
)

// Announced is a large file that a client is about to upload.
type Announced struct {
	Size     int64
	Sample   []byte         // its first bytes, if the client has sent them
	Replaces catalog.SHA256 // the file that its path has now, if any
}

// Expect prepares for a push of these files, which the client is about to cut into chunks. In the background it loads
// the chunk tables of the repository's head, which dedup answers will need. It also guesses which files the push will
// replace, has the leader top up their bundles, and starts an early hash. It reads none of those files' bytes, since any
// of them may turn out to be unchanged.
func (s *Hasher) Expect(to upload.Target, announced []Announced) {
	if len(announced) == 0 {
		return
	}
	s.inBackground(to.User, func(ctx context.Context) error {
		head, err := s.Dedup.Head(ctx, to)
		if err != nil {
			return err
		}
		previous, edits := predecessors(head, announced)
		if len(edits) > 0 {
			tell(ctx, s, to.Flow(), expectMethod, s.expectHere, expectation{to, edits})
		}
		var refs []bundle.Ref
		for _, f := range previous {
			refs = append(refs, f.Refs...)
		}
		s.Dedup.WillReuse(ctx, to.User, refs)
		if err := s.Dedup.LoadTables(ctx, previous); err != nil || !s.isFirstToLoad(to, head) {
			return err
		}
		return s.Dedup.LoadTables(ctx, head)
	})
}

// headLoad is the loading of a head's tables, which one of a push's many preuploads does for all.
type headLoad struct {
	repo   catalog.RepoID
	newest catalog.SHA256
	files  int
}

// The tables are taken to stay in the cache for headLoadedFor.
const headLoadedFor, headLoadsKept = 10 * time.Second, 1024

func (s *Hasher) isFirstToLoad(to upload.Target, head []files.Located) bool {
	if len(head) == 0 {
		return false
	}
	load := headLoad{to.Repo, head[0].SHA256, len(head)}
	last, known, _ := s.headLoads.PeekOrAdd(load, time.Now())
	if known && time.Since(last) < headLoadedFor {
		return false
	}
	s.headLoads.Add(load, time.Now())
	return true
}

// edit is a file of an upload that may be an edit of a stored one.
type edit struct {
	Of    catalog.SHA256
	Size  int64
	Start start // or zero if it is taken to have the old file's lead
}

// predecessors guesses which files of the head an upload replaces. A file replaces the one at its path, or else the
// newest of its size. Those pairs that are worth an early hash are returned as edits. If that leaves some of the upload's
// bytes unmatched, as when a checkpoint is split differently, it also picks the newest of the other files, up to about
// that many bytes.
func predecessors(head []files.Located, announced []Announced) (picked []files.Located, edits []edit) {
	byPath, bySize, left := map[catalog.SHA256]Announced{}, map[int64]int{}, int64(0)
	for _, a := range announced {
		if a.Replaces != (catalog.SHA256{}) {
			byPath[a.Replaces] = a
		} else {
			bySize[a.Size]++
		}
		left += min(a.Size, upload.MaxFileSize)
	}
	var others []files.Located
	for _, f := range head {
		e := edit{Of: f.SHA256, Size: f.Size}
		switch a, ok := byPath[f.SHA256]; {
		case ok:
			e.Size = a.Size
			if len(a.Sample) >= upload.OpeningLen {
				e.Start = start{binary.LittleEndian.Uint64(a.Sample), upload.Opening(a.Sample)}
			}
		case bySize[f.Size] > 0:
			bySize[f.Size]--
		default:
			others = append(others, f)
			continue
		}
		picked, left = append(picked, f), left-f.Size
		if f.Size >= hashEarlyFrom {
			edits = append(edits, e)
		}
	}
	for _, f := range others {
		if left >= f.Size/2 && left > 0 {
			picked, left = append(picked, f), left-f.Size
		}
	}
	return picked, edits
}
