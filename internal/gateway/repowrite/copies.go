package repowrite

import (
	"context"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/format/xet"
	"granary/internal/gateway/api"
	"granary/internal/gateway/dedup"
	"granary/internal/gateway/memory"
	"granary/internal/parallel"
)

// CopyIn keeps the records of this many files in memory at a time, and looks up this many at once.
const copiesPerStep, lookupsAtOnce = 256, 4

// CopyIn lets the user commit other repositories' files to this one. No bytes move. The caller has checked that the user may
// read those repositories. It answers in order, with the zero FileInfo for a file that is not there.
func (w Writer) CopyIn(wanted []files.GetFile) (infos []files.FileInfo, _ error) {
	ctx := w.Request.Context()
	for some := range slices.Chunk(wanted, copiesPerStep) {
		found := make([]files.Located, len(some))
		if err := parallel.For(ctx, len(some), lookupsAtOnce, func(_ context.Context, i int) (err error) {
			if found[i], err = api.Stable(w.Lookup, some[i]); err != nil && catalog.CodeOf(err) != catalog.NotFound {
				return err
			}
			return memory.Use(ctx, dedup.RecordMemory(found[i]))
		}); err != nil {
			return nil, err
		}
		var size int64
		for _, f := range found {
			infos, size = append(infos, f.FileInfo), size+dedup.RecordMemory(f)
		}
		if err := w.Store.Copy(ctx, w.Target(), slices.DeleteFunc(found, func(f files.Located) bool { return f.Repo == 0 })...); err != nil {
			return nil, err
		}
		memory.Done(ctx, size)
	}
	return infos, nil
}

// FindByHash finds the files that the user may commit here, by their Xet hashes. It answers as CopyIn does.
func (w Writer) FindByHash(hashes []xet.Hash) ([]files.FileInfo, error) {
	return api.Read(w.Lookup, files.FindByHash{User: w.User, Repo: w.Repo, Hashes: hashes})
}

// byHash is a change whose line names its file by a Xet hash, as the stock client's copy from a bucket does.
type byHash struct {
	change int // its index
	hash   xet.Hash
}

// findByHash completes those changes, and makes them copies, which state no size.
func (b *commitBody) findByHash() error {
	if len(b.byHash) == 0 {
		return nil
	}
	hashes := make([]xet.Hash, len(b.byHash))
	for i, named := range b.byHash {
		hashes[i] = named.hash
	}
	found, err := b.find(hashes)
	for i, f := range found {
		c := &b.cmd.Changes[b.byHash[i].change]
		if f.SHA256 == (catalog.SHA256{}) {
			return api.Invalid("%.1024q: no file with the Xet hash %s has been uploaded or copied to this repository", c.Path, hashes[i])
		} else if c.Size >= 0 && c.Size != f.Size {
			return api.Invalid("%.1024q has %d bytes, not %d", c.Path, f.Size, c.Size)
		}
		c.SHA256, c.Size = f.SHA256, -1
	}
	b.byHash = nil
	return err
}
