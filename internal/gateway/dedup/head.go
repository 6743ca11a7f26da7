package dedup

import (
	"context"
	"fmt"
	"slices"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/files"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/browsing"
	"granary/internal/format/xet"
	"granary/internal/gateway/upload"
)

const (
	// A push is compared with at most this much of its repository's head.
	maxHeadFiles = 4096
	maxHeadBytes = 256 << 30
	// headWithin bounds the loading of a head. An upload that goes without it only takes more space.
	headWithin = 10 * time.Second
	// headFor is how long a recentHead is used. After that the files are looked up again, in case their bundles can no
	// longer be read.
	headFor = 10 * time.Second
)

// Head returns the large files of the target's revision that the user can
// build on, newest first. Callers share the result and must not modify it.
func (d *Finder) Head(ctx context.Context, to upload.Target) ([]files.Located, error) {
	shared := d.heads.DoChan(fmt.Sprint(to), func() (any, error) {
		ctx, cancel := context.WithTimeout(context.Background(), headWithin)
		defer cancel()
		return d.loadHead(ctx, to)
	})
	select {
	case r := <-shared:
		return r.Val.([]files.Located), r.Err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// findInHead looks for a sampled chunk in a head that this gateway has loaded lately. The catalog's index leads only to the
// newest file that had the chunk, which may have been purged. An opening would then lead a client nowhere.
func (d *Finder) findInHead(ctx context.Context, to upload.Target, chunk xet.Hash) (files.Located, error) {
	sample := files.Sample(chunk)
	hasChunk := func(f files.Located) bool { return slices.Contains(f.Samples, sample) }
	recent, _ := d.recentHeads.Get(to)
	for _, f := range recent.files {
		if hasChunk(f) {
			head, _ := d.Head(ctx, to) // the user may have lost access since, or the file may be gone
			if i := slices.IndexFunc(head, hasChunk); i >= 0 {
				return head[i], nil
			}
			break
		}
	}
	return files.Located{}, ErrNoMatch
}

// recentHead remembers the records of a head's files, so that an upload of many commits looks up each file only once.
type recentHead struct {
	files map[catalog.SHA256]files.Located
	data  uint64 // the catalog's Versions.Data when they were read
	since time.Time
}

func (d *Finder) loadHead(ctx context.Context, to upload.Target) (head []files.Located, err error) {
	if ctx, err = d.cluster.Confirm(ctx); err != nil {
		return nil, err
	}
	if access, err := remote.Fresh(ctx, d.cluster, repos.GetAccess{User: to.User, Repo: to.Repo}); access < accounts.Read {
		return nil, err
	}
	sums, err := remote.Fresh(ctx, d.cluster, browsing.HeadFiles{Repo: to.Repo, Rev: to.Rev, Limit: maxHeadFiles})
	if err != nil {
		return nil, err
	}
	versions, _ := d.cluster.Versions(ctx) // this cannot fail, since Confirm left the answer in ctx
	recent, _ := d.recentHeads.Get(to)
	if recent.data != versions.Data || time.Since(recent.since) > headFor {
		recent = recentHead{data: versions.Data, since: time.Now()}
	}
	files, size := make(map[catalog.SHA256]files.Located, len(sums)), int64(0)
	for ; len(sums) > 0 && size < maxHeadBytes; sums = sums[min(len(sums), SumsPerQuery):] {
		batch := sums[:min(len(sums), SumsPerQuery)]
		missing := slices.DeleteFunc(slices.Clone(batch), func(sum catalog.SHA256) bool { return recent.files[sum].Repo != 0 })
		if len(missing) > 0 {
			found, err := d.FindAll(ctx, repos.FindFiles{User: to.User, Repo: to.Repo, SHA256s: missing})
			if err != nil {
				return nil, err
			}
			for _, f := range found {
				files[f.SHA256] = f
			}
		}
		for _, sum := range batch {
			f, ok := files[sum]
			if !ok {
				f = recent.files[sum]
			}
			if f.Repo == to.Repo && size < maxHeadBytes {
				files[sum], head, size = f, append(head, f), size+f.Size
			}
		}
	}
	recent.files = files
	d.recentHeads.Add(to, recent)
	return head, nil
}
