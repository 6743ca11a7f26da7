package pull

// This file gets recipes: from peers, or from the hub.

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"slices"
	"sync/atomic"

	"granary/internal/client/hubapi"
	"granary/internal/client/hubcall"
	"granary/internal/client/pull/assemble"
	"granary/internal/client/pull/folder"
	"granary/internal/client/pull/parts"
	"granary/internal/format/peering"
	"granary/internal/format/recipe"
	"granary/internal/parallel"
)

const (
	batchesAtOnce = 8
	// leastShared is the length from which recipes are worth a swarm, whose announces take a few kB.
	leastShared = 16 << 10
)

// sharesRecipes reports whether the recipes of so many files, with so many bytes, should come from peers.
func (p *Puller) sharesRecipes(files int, size int64) bool {
	const perFile, perPart = 80, 48 // about so many bytes of a recipe
	return p.SharesRecipes != nil && p.SharesRecipes() && perFile*int64(files)+perPart*size/recipe.PartLen >= leastShared
}

// ownRecipes returns a recipe for each of these files of the commit.
func (try *pullTry) ownRecipes(ctx context.Context, targets []*assemble.File) ([]recipe.Recipe, error) {
	var files []folder.Base
	var size int64
	for _, f := range targets {
		files, size = append(files, folder.Base{ETag: f.SHA256, Size: f.Size}), size+f.Size
	}
	if try.sharesRecipes(len(files), size) {
		if recipes, err := try.recipesFromPeers(ctx, files); !errors.Is(err, recipe.ErrMalformed) && !errors.Is(err, parts.ErrWrong) {
			return recipes, err
		}
		// The hub is too old to give digests, or has stored a file anew since it gave one.
	}
	return try.fetchRecipes(ctx, recipe.Request{}, files)
}

// inBatches returns requests that are small enough for the hub to answer soon, even if it must first load the files' chunk tables.
func inBatches(req recipe.Request, files []folder.Base) (batches []recipe.Request) {
	const batchLen = 32 << 30
	var room int64
	for _, f := range files {
		tooLarge := room < f.Size && !req.Outline // An outline needs no chunk tables.
		if n := len(batches); n == 0 || len(batches[n-1].Files) == recipe.MaxAsked || tooLarge {
			batches = append(batches, req)
			room = batchLen
		}
		last := &batches[len(batches)-1]
		last.Files = append(last.Files, f.ETag)
		room -= f.Size
	}
	return batches
}

// fetchRecipes returns a recipe for each file, from the hub.
func (try *pullTry) fetchRecipes(ctx context.Context, req recipe.Request, files []folder.Base) ([]recipe.Recipe, error) {
	batches := inBatches(req, files)
	answers := make([][]recipe.Recipe, len(batches))
	err := parallel.For(ctx, len(batches), batchesAtOnce, func(ctx context.Context, i int) (err error) {
		if answers[i], err = try.Hub.Recipes(ctx, batches[i]); err != nil && req.Local && ctx.Err() == nil && (hubapi.Transient(err) || hubapi.Status(err) >= 500) {
			// The hub may be unable to read an old version although it can serve the new one, so the pull goes on
			// without these. If the hub is away, the next request waits for it.
			answers[i], err = make([]recipe.Recipe, len(batches[i].Files)), nil
		}
		return err
	})
	return slices.Concat(answers...), err
}

// recipesFromPeers takes only digests from the hub, and the recipes as the parts of a swarm.
func (try *pullTry) recipesFromPeers(ctx context.Context, files []folder.Base) (recipes []recipe.Recipe, _ error) {
	batches := inBatches(recipe.Request{}, files)
	set := &recipeSet{try.Hub, batches, make([]recipe.Digest, len(batches)), make([]atomic.Pointer[[]byte], len(batches))}
	if err := parallel.For(ctx, len(batches), batchesAtOnce, func(ctx context.Context, i int) (err error) {
		set.digests[i], err = try.Hub.RecipesDigest(ctx, batches[i])
		return err
	}); err != nil {
		return nil, err
	}
	received, err := try.Fetcher(try.rev.Commit).Fetch(ctx, set)
	try.peers.Add(received.Peers)
	for i := 0; i < len(batches) && err == nil; i++ {
		var more []recipe.Recipe
		more, err = recipe.ParseAll(*set.answers[i].Load(), len(batches[i].Files))
		recipes = append(recipes, more...)
	}
	return recipes, err
}

// recipeSet is a parts.Set in which each part is the hub's answer to a request for recipes.
type recipeSet struct {
	hub     *hubcall.Client
	batches []recipe.Request
	digests []recipe.Digest
	answers []atomic.Pointer[[]byte]
}

func (s *recipeSet) ID() [32]byte {
	text := []byte("recipes 1")
	for _, d := range s.digests {
		text = append(text, d.Marshal()...)
	}
	return sha256.Sum256(text)
}

func (s *recipeSet) Files() (sums []string) {
	for _, b := range s.batches {
		sums = append(sums, b.Files...)
	}
	return sums[:min(len(sums), peering.MaxFiles)]
}

func (s *recipeSet) Len() int       { return len(s.batches) }
func (s *recipeSet) Size(i int) int { return s.digests[i].Len }
func (s *recipeSet) Has(i int) bool { return s.answers[i].Load() != nil }

func (s *recipeSet) Wanted() (wanted []int) {
	for i := range s.Len() {
		if !s.Has(i) {
			wanted = append(wanted, i)
		}
	}
	return wanted
}

func (s *recipeSet) Read(i int, w io.Writer) error {
	if !s.Has(i) {
		return errors.New("this server does not have the recipes")
	}
	_, err := w.Write(*s.answers[i].Load())
	return err
}

func (s *recipeSet) Put(i int, wire []byte) error {
	if recipe.DigestOf(wire) != s.digests[i] {
		return parts.ErrWrong
	}
	s.answers[i].Store(new(bytes.Clone(wire)))
	return nil
}

func (s *recipeSet) FromHub(ctx context.Context, i int) (int64, error) {
	wire, err := s.hub.RecipesAsSent(ctx, s.batches[i])
	if err != nil {
		return 0, err
	}
	return int64(len(wire)), s.Put(i, wire)
}
