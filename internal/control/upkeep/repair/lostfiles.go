package repair

// This file saves the files of a bundle of which only a part is left. The chunks that they need become a new bundle, and
// they get new recipes. Storing that part under the old hash would take from the other files the shards that may yet return.

import (
	"context"
	"fmt"
	"log/slog"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/remote"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
)

// excerpt is some chunks of a lost bundle, which are stored in order as a bundle of their own.
type excerpt struct {
	chunks bundle.ChunkSet
	hash   xet.Hash // zero until it is stored
}

// number returns the number that one of the lost bundle's chunks has in the excerpt.
func (e *excerpt) number(chunk uint32) uint32 {
	return chunk - uint32(bundle.Chunks(0, int(chunk)).Minus(e.chunks).Len())
}

// saveFiles heals each lost file of which every chunk can be found, or which another repository has in other chunks.
func (s *salvage) saveFiles(ctx context.Context) error {
	excerpts := map[xet.Hash]*excerpt{}
	var whole, rest []*files.Use
	for _, f := range s.files {
		if s.addToExcerpts(f.Recipe, excerpts) {
			whole = append(whole, f)
		} else {
			rest = append(rest, f)
		}
	}
	for hash, e := range excerpts {
		if err := s.try(ctx, func(ctx context.Context) error { return s.storeExcerpt(ctx, hash, e) }); err != nil {
			return err
		}
	}
	for _, f := range whole {
		if err := s.try(ctx, func(ctx context.Context) error { return s.heal(ctx, f, excerpts) }); err != nil {
			return err
		}
	}
	return s.healFromRepos(ctx, rest)
}

// healFromRepos heals those of the files whose bytes another repository has in other chunks.
func (s *salvage) healFromRepos(ctx context.Context, lost []*files.Use) error {
	sources := map[xet.Hash]catalog.RepoID{}
	if err := s.tenure.Read(func(v *catalog.View) {
		for _, f := range lost {
			if _, sought := sources[f.Hash]; !sought {
				sources[f.Hash] = files.RepoWithOtherChunks(v, f.FileInfo)
			}
		}
	}); err != nil {
		return err
	}
	for _, f := range lost {
		if from := sources[f.Hash]; from != 0 {
			_, err := remote.Do(ctx, s.tenure.Cluster, files.HealFromRepo{Repo: f.Repo, From: from, SHA256: f.SHA256})
			s.tenure.LogFailure("healing a lost file from another repository", err)
			s.surveyor.changes.NoteChange()
		}
		if ctx.Err() != nil {
			break
		}
	}
	return ctx.Err()
}

// addToExcerpts adds the chunks that a file has in lost bundles, and reports true, if there are some and they are all left.
func (s *salvage) addToExcerpts(r files.Recipe, excerpts map[xet.Hash]*excerpt) bool {
	needs := map[xet.Hash]bundle.ChunkSet{}
	for i, chunks := range r.Chunks() {
		if hash := r.Bundles[i]; s.isLost[hash] {
			if len(chunks.Minus(s.left[hash])) > 0 {
				return false
			}
			needs[hash] = chunks
		}
	}
	for hash, chunks := range needs {
		if excerpts[hash] == nil {
			excerpts[hash] = &excerpt{}
		}
		for from, to := range chunks.Runs() {
			excerpts[hash].chunks.Add(from, to)
		}
	}
	return len(needs) > 0
}

func (s *salvage) storeExcerpt(ctx context.Context, of xet.Hash, e *excerpt) error {
	left := s.remainsOf(ctx, of)
	frames, err := left.read(ctx, e.chunks)
	if err != nil {
		return err
	}
	var tree xet.Tree
	for i, frame := range frames {
		if frame != nil {
			entry := left.found[i].entry()
			tree.Add(entry.Hash, entry.Len)
		}
	}
	hash := tree.BundleHash()
	if err = s.store(ctx, hash, frames); err == nil {
		e.hash = hash
	}
	return err
}

// heal gives a file a recipe that names the excerpts in place of the lost bundles.
func (s *salvage) heal(ctx context.Context, f *files.Use, excerpts map[xet.Hash]*excerpt) error {
	var tree xet.Tree
	healed := recipeBuilder{Recipe: files.Recipe{Samples: f.Samples}, positions: map[xet.Hash]uint32{}}
	for _, t := range s.termsOf(ctx, f.Recipe) {
		hash := f.Bundles[t.Bundle]
		if e := excerpts[hash]; e != nil {
			hash, t.Start, t.End = e.hash, e.number(t.Start), e.number(t.End)
		}
		sources := s.sourcesOf(ctx, hash)
		if len(sources) == 0 || int(t.End) > sources[0].table.Chunks() {
			return fmt.Errorf("file %s: %w", f.SHA256, errNotLeft)
		}
		for i := t.Start; i < t.End; i++ {
			entry := sources[0].table.Entry(int(i))
			tree.Add(entry.Hash, entry.Len)
		}
		healed.add(hash, t)
	}
	if tree.FileHash() != f.Hash {
		return fmt.Errorf("the chunks that were found for file %s do not give its hash", f.SHA256)
	}
	if len(healed.Terms) > files.MaxInlineTerms {
		if err := s.storeTerms(ctx, &healed); err != nil {
			return err
		}
	}
	_, err := remote.Do(ctx, s.tenure.Cluster, files.HealFile{Repo: f.Repo, SHA256: f.SHA256, Hash: f.Hash, Recipe: healed.Recipe})
	if err == nil {
		slog.Info("salvaged a lost file", "repository", f.Repo, "sha256", f.SHA256.String())
	}
	return err
}

// storeTerms stores a long list of terms in bundles, and makes the recipe an indirect one.
func (s *salvage) storeTerms(ctx context.Context, r *recipeBuilder) error {
	list := files.EncodeTerms(r.Terms)
	r.Listed, r.Terms, r.Indirect = files.ListedChunks(len(r.Bundles), r.Terms), nil, true
	for part := range slices.Chunk(list, xet.MaxBundleDecoded) {
		var tree xet.Tree
		var frames [][]byte
		for chunk := range slices.Chunk(part, xet.MaxChunkLen) {
			tree.Add(xet.ChunkHash(chunk), len(chunk))
			frames = append(frames, xet.AppendUncompressed(nil, chunk))
		}
		hash := tree.BundleHash()
		if err := s.store(ctx, hash, frames); err != nil {
			return err
		}
		r.add(hash, files.Term{End: uint32(len(frames)), Size: uint32(len(part))})
	}
	return nil
}

// recipeBuilder is a recipe to which terms are being added.
type recipeBuilder struct {
	files.Recipe
	positions map[xet.Hash]uint32 // in Bundles
}

func (r *recipeBuilder) add(hash xet.Hash, t files.Term) {
	if _, known := r.positions[hash]; !known {
		r.positions[hash], r.Bundles = uint32(len(r.Bundles)), append(r.Bundles, hash)
	}
	t.Bundle = r.positions[hash]
	r.Terms = append(r.Terms, t)
}
