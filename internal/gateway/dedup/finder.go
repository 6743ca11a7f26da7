// Package dedup finds the stored bytes that an upload can reuse, and answers clients' dedup queries. It reveals
// only files that the user can read or has uploaded.
//
// A client asks about each file's first chunk, and about one chunk in 1,024, which is called a sampled chunk. The
// answer describes the file that contains the chunk (answer.go).
//
// The next version of a file mostly resembles the last. So an answer often also describes a repository's head,
// which here means the large files of its newest commit (head.go). An empty repository has no head, so its first
// upload is offered the repositories that it may be a fork of (sources.go).
package dedup

import (
	"context"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos"
	"granary/internal/fair"
	"granary/internal/format/xet"
	"granary/internal/gateway/fileread"
	"granary/internal/gateway/memory"
	"granary/internal/must"
	"granary/internal/rpc"
	"granary/internal/upload"
)

// SumsPerQuery is how many files to ask the catalog about at once.
const SumsPerQuery = 256

// Finder is one gateway's finder of reusable files.
type Finder struct {
	cluster     *remote.Client
	files       *fileread.Reader
	key         xet.Hash // the key for the chunk hashes in answers
	heads       singleflight.Group
	perHead     int64      // the most memory of one head
	headLoads   *fair.Pool // limits how many heads are loaded at once
	recentHeads *memory.Cache[upload.Target, recentHead]
	noting      sync.Mutex // locked while uses is updated
	uses        *lru.Cache[catalog.UserID, []use]
}

// New returns a Finder that caches up to headMemory bytes of heads.
func New(cluster *remote.Client, files *fileread.Reader, secret *rpc.Signing, headMemory int64) *Finder {
	perHead := min(maxHeadMemory, headMemory/5*4)
	return &Finder{cluster: cluster, files: files, key: secret.Seed.Derive("dedup answers"),
		perHead:     perHead,
		headLoads:   fair.NewPool(2 * headMemory / perHead),
		recentHeads: memory.NewCache(headMemory, func(to upload.Target, h recentHead) int64 { return int64(len(to.Rev)) + h.size }),
		uses:        must.Get(lru.New[catalog.UserID, []use](maxUsers))}
}

// FindChunk returns a file that contains the chunk and that the user can read. Most queries find nothing, and a
// stale miss does no harm, so it first asks without having the leader confirm that it still leads. A hit reveals
// data, so it is asked again with that confirmation, in case the user's access has just been withdrawn.
func (d *Finder) FindChunk(ctx context.Context, to upload.Target, chunk xet.Hash) (files.Located, error) {
	q := repos.FindChunk{User: to.User, Repo: to.Repo, Chunk: chunk}
	if _, err := remote.Peek(ctx, d.cluster, q); err != nil {
		return files.Located{}, err
	}
	return remote.Read(ctx, d.cluster, q)
}

// RecordMemory is the memory that a file's record takes, counting both the catalog's reply and the decoded form.
func RecordMemory(f files.Located) int64 {
	listed := 0
	for _, chunks := range f.Listed {
		listed += 32 + 2*len(chunks)
	}
	return int64(512 + listed + 200*len(f.Bundles) + 32*len(f.Terms) + 17*len(f.Samples))
}

// FindMemory is what a request reserves before it asks about so many files.
func FindMemory(files int) int64 {
	// These sizes in bytes follow from files.MaxFileBundles and catalog.QueryBudget.
	const mostPerFile, mostPerAnswer = 14 << 20, 32 << 20
	return min(int64(files)*mostPerFile, mostPerAnswer)
}

// EachFound runs a FindFiles query, split into as many parts as the catalog's budget requires, and calls visit with
// each part's answer in order. The request has memory reserved for a part while visit runs.
func (d *Finder) EachFound(ctx context.Context, q repos.FindFiles, visit func([]files.Located) error) error {
	return remote.InHalves(q.SHA256s, func(sums []catalog.SHA256) error {
		if err := memory.Expect(ctx, FindMemory(len(sums))); err != nil {
			return err
		}
		q.SHA256s = sums
		found, err := remote.Read(ctx, d.cluster, q)
		if err != nil {
			return err
		}
		return visit(found)
	})
}

// FindAll runs a FindFiles query like EachFound, and returns the whole answer.
func (d *Finder) FindAll(ctx context.Context, q repos.FindFiles) (all []files.Located, _ error) {
	err := d.EachFound(ctx, q, func(found []files.Located) error {
		var size int64
		for _, f := range found {
			size += RecordMemory(f)
		}
		all = append(all, found...)
		return memory.Use(ctx, size)
	})
	return all, err
}
