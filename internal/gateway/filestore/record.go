package filestore

import (
	"context"
	"slices"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/clock"
	"granary/internal/format/xet"
)

// recordRows bounds one catalog step, counting a file's bundles, terms and samples.
const recordRows = 8192

// record adds verified files to the repository, first moving long term lists into bundles.
func (s *Store) record(ctx context.Context, to Target, drafts []*draft) error {
	files := make([]catalog.File, len(drafts))
	for i, d := range drafts {
		if files[i] = d.File; len(d.Terms) > catalog.MaxInlineTerms {
			if err := s.storeTermList(ctx, to, &files[i].Recipe); err != nil {
				return err
			}
		}
	}
	return s.recordFiles(ctx, to, files)
}

func (s *Store) recordFiles(ctx context.Context, to Target, files []catalog.File) error {
	ctx = remote.InAnyOrder(ctx)
	for files = eachOnce(files); len(files) > 0; {
		n := 0
		for rows := 0; n < len(files) && rows < recordRows; n++ {
			rows += 8 + len(files[n].Bundles) + len(files[n].Terms)/16 + len(files[n].Samples)
		}
		err := remote.InHalves(files[:n], func(some []catalog.File) error {
			_, err := remote.Do(ctx, s.Cluster, catalog.RecordFiles{Repo: to.Repo, User: to.User, Files: some})
			return err
		})
		if err != nil {
			return err
		}
		files = files[n:]
	}
	return nil
}

func (s *Store) storeTermList(ctx context.Context, to Target, r *catalog.Recipe) error {
	p := &packer{store: s, to: to}
	var list spans
	e := encoders.Get()
	defer encoders.Put(e)
	for chunk := range slices.Chunk(append([]byte{termListVersion}, catalog.Marshal(r.Terms)...), xet.MaxChunkLen) {
		at, err := p.add(ctx, xet.ChunkHash(chunk), e.Append(nil, chunk, xet.LZ4), len(chunk))
		if err != nil {
			return err
		}
		list.add(at, len(chunk))
	}
	if err := p.finish(ctx); err != nil {
		return err
	}
	r.Bundles, r.Terms = list.terms(slices.Clip(r.Bundles))
	r.Indirect = true
	return nil
}

// Find returns the files that the user may commit to the repository without
// sending them, in order, with the zero FileInfo for the others. Those that the
// user can read in another repository are copied into this one.
func (s *Store) Find(ctx context.Context, to Target, sums []catalog.SHA256) ([]catalog.FileInfo, error) {
	infos := make([]catalog.FileInfo, 0, len(sums))
	for batch := range slices.Chunk(sums, filesPerQuery) {
		err := s.eachFound(ctx, catalog.FindFiles{User: to.User, Repo: to.Repo, SHA256s: batch}, func(found []catalog.Located) error {
			for _, f := range found {
				infos = append(infos, f.FileInfo)
			}
			elsewhere := slices.DeleteFunc(found, func(f catalog.Located) bool { return f.Repo == 0 || f.Repo == to.Repo })
			return s.Copy(ctx, to, elsewhere...)
		})
		if err != nil {
			return nil, err
		}
	}
	return infos, nil
}

// Copy records files of other repositories, which the user must be able to read, in this one.
func (s *Store) Copy(ctx context.Context, to Target, from ...catalog.Located) error {
	files := make([]catalog.File, len(from))
	for i, f := range from {
		files[i] = f.File
		files[i].NewBytes = 0
	}
	return s.recordFiles(ctx, to, files)
}

// MakeDurable stages again those bundles of the repository's files that are
// short of copies. Call it when a commit is refused with catalog.NotDurable, then retry.
func (s *Store) MakeDurable(ctx context.Context, to Target, sums []catalog.SHA256) error {
	for batch := range slices.Chunk(sums, filesPerQuery) {
		short, err := remote.ReadEach(ctx, s.Cluster, batch, func(some []catalog.SHA256) catalog.Query[[]catalog.Bundle] {
			return catalog.WeakBundles{Repo: to.Repo, SHA256s: some}
		})
		if err == nil {
			err = s.restage(ctx, to, short)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func weak(bundles map[xet.Hash]catalog.Bundle) (short []catalog.Bundle) {
	for _, b := range bundles {
		if !b.Health.Durable() {
			short = append(short, b)
		}
	}
	return short
}

func unplaced(bundles map[xet.Hash]catalog.Bundle) (hashes []xet.Hash) {
	for hash, b := range bundles {
		if !b.Placed {
			hashes = append(hashes, hash)
		}
	}
	return hashes
}

// awaitPlacement returns a channel that closes once the bundles are on the
// hosts or PlacementWait has passed. Staging keeps them safe either way.
func (s *Store) awaitPlacement(ctx context.Context, hashes []xet.Hash) <-chan struct{} {
	const pollEvery = 25 * time.Millisecond
	done := make(chan struct{})
	go func() {
		defer close(done)
		ctx, cancel := context.WithTimeout(ctx, s.PlacementWait)
		defer cancel()
		for len(hashes) > 0 && ctx.Err() == nil {
			batch := hashes[:min(len(hashes), filesPerQuery)]
			found, err := remote.Read(ctx, s.Cluster, catalog.GetBundles{Hashes: batch})
			if err == nil && !slices.ContainsFunc(found, func(b catalog.Bundle) bool { return !b.Placed }) {
				hashes = hashes[len(batch):]
				continue
			}
			clock.Sleep(ctx, pollEvery)
		}
	}()
	return done
}
