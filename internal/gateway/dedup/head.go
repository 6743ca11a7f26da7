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
	"granary/internal/gateway/fileread"
	"granary/internal/gateway/memory"
	"granary/internal/upload"
)

const (
	// A push is compared with at most this much of its repository's head.
	maxHeadFiles  = 4096
	maxHeadBytes  = 256 << 30
	maxHeadMemory = 16 << 20 // of the files' records
	// headWithin bounds the loading of a head. An upload that goes without it only takes more space.
	headWithin = 10 * time.Second
	// headFor is how long a recentHead is used. After that the files are looked up again, in case their bundles can no
	// longer be read.
	headFor = 10 * time.Second
)

// Head returns the large files of the target's revision that the user can build on, newest first, and reserves their
// memory. Callers share the result and must not modify it.
func (d *Finder) Head(ctx context.Context, to upload.Target) ([]files.Located, error) {
	for reserved := int64(0); ; {
		h, err := d.sharedHead(ctx, to)
		if err != nil || h.size <= reserved {
			return h.files, err
		}
		// Many requests may wait here for different heads, so none holds on to its head meanwhile.
		size := h.size
		if err := memory.Use(ctx, size-reserved); err != nil {
			return nil, err
		}
		reserved = size
		if h, ok := d.recentHeads.LookUp(to); ok && h.size <= reserved {
			return h.files, nil
		}
	}
}

// GlanceAtHead is Head without the reservation, for a request that has much reserved already and is soon done with the head.
func (d *Finder) GlanceAtHead(ctx context.Context, to upload.Target) ([]files.Located, error) {
	h, err := d.sharedHead(ctx, to)
	return h.files, err
}

// sharedHead loads a head, or waits for a load of it that is under way.
func (d *Finder) sharedHead(ctx context.Context, to upload.Target) (recentHead, error) {
	shared := d.heads.DoChan(fmt.Sprint(to), func() (any, error) {
		ctx, cancel := context.WithTimeout(context.Background(), headWithin)
		defer cancel()
		return d.loadHead(ctx, to)
	})
	select {
	case r := <-shared:
		return r.Val.(recentHead), r.Err
	case <-ctx.Done():
		return recentHead{}, ctx.Err()
	}
}

// findInHead looks for a sampled chunk in a head that this gateway has loaded lately. The catalog's index leads only to the
// newest file that had the chunk, which may have been purged. An opening would then lead a client nowhere.
func (d *Finder) findInHead(ctx context.Context, to upload.Target, chunk xet.Hash) (files.Located, error) {
	sample := files.Sample(chunk)
	hasChunk := func(f files.Located) bool { return slices.Contains(f.Samples, sample) }
	if recent, _ := d.recentHeads.LookUp(to); slices.ContainsFunc(recent.files, hasChunk) {
		head, _ := d.GlanceAtHead(ctx, to) // the user may have lost access since, or the file may be gone
		if i := slices.IndexFunc(head, hasChunk); i >= 0 {
			return head[i], nil
		}
	}
	return files.Located{}, ErrNoMatch
}

// recentHead remembers the records of a head's files, so that an upload of many commits looks up each file only once.
type recentHead struct {
	files []files.Located
	size  int64  // the memory of those records
	data  uint64 // the catalog's Versions.Data when they were read
	since time.Time
}

// decodedMemory is the memory that a file's record takes once it is decoded.
func decodedMemory(f files.Located) int64 {
	const perFile, perBundle, perSet, perSample = 256, 96, 32, 8
	size := perFile + perBundle*len(f.Bundles) + fileread.TermSize*len(f.Terms) + perSample*len(f.Samples)
	for _, chunks := range f.Listed {
		size += perSet + cap(chunks)
	}
	return int64(size)
}

func (d *Finder) loadHead(ctx context.Context, to upload.Target) (none recentHead, err error) {
	if ctx, err = d.cluster.Confirm(ctx); err != nil {
		return none, err
	}
	if access, err := remote.Fresh(ctx, d.cluster, repos.GetAccess{User: to.User, Repo: to.Repo}); access < accounts.Read {
		return none, err
	}
	sums, err := remote.Fresh(ctx, d.cluster, browsing.HeadFiles{Repo: to.Repo, Rev: to.Rev, Limit: maxHeadFiles})
	if err != nil {
		return none, err
	}
	if err := d.headLoads.Acquire(ctx, uint64(to.User.Share()), 1); err != nil {
		return none, err
	}
	defer d.headLoads.Release(uint64(to.User.Share()), 1)
	versions, _ := d.cluster.Versions(ctx) // this cannot fail, since Confirm left the answer in ctx
	head, known := recentHead{data: versions.Data, since: time.Now()}, map[catalog.SHA256]files.Located{}
	if recent, _ := d.recentHeads.LookUp(to); recent.data == versions.Data && time.Since(recent.since) <= headFor {
		head.since = recent.since
		for _, f := range recent.files {
			known[f.SHA256] = f
		}
	}
	for bytes := int64(0); len(sums) > 0; sums = sums[min(len(sums), SumsPerQuery):] {
		batch := sums[:min(len(sums), SumsPerQuery)]
		records, err := d.recordsOf(ctx, to, batch, known)
		if err != nil {
			return none, err
		}
		for _, f := range records {
			size := decodedMemory(f)
			if bytes >= maxHeadBytes || head.size+size > d.perHead {
				sums = nil
				break
			}
			head.files, head.size, bytes = append(head.files, f), head.size+size, bytes+f.Size
		}
	}
	d.recentHeads.Keep(to, head)
	return head, nil
}

// recordsOf returns the records of those of the files that are in the target's repository, in order. It looks up the ones
// that are not known.
func (d *Finder) recordsOf(ctx context.Context, to upload.Target, sums []catalog.SHA256, known map[catalog.SHA256]files.Located) (records []files.Located, _ error) {
	found := map[catalog.SHA256]files.Located{}
	if missing := slices.DeleteFunc(slices.Clone(sums), func(sum catalog.SHA256) bool { return known[sum].Repo != 0 }); len(missing) > 0 {
		all, err := d.FindAll(ctx, repos.FindFiles{User: to.User, Repo: to.Repo, SHA256s: missing})
		if err != nil {
			return nil, err
		}
		for _, f := range all {
			found[f.SHA256] = f
		}
	}
	for _, sum := range sums {
		f, ok := found[sum]
		if !ok {
			f = known[sum]
		}
		if f.Repo == to.Repo {
			records = append(records, f)
		}
	}
	return records, nil
}
