// Package patching fetches parts of weight files as differences from files that this machine has already, which are
// called bases.
//
// For each new file it fetches a small sample of patches, and asks for the rest only if the sample shows that they save
// enough. Whatever is still missing afterwards, for any reason, is fetched as plain parts.
package patching

import (
	"cmp"
	"context"
	"crypto/sha256"
	"maps"
	"path/filepath"
	"slices"

	"granary/internal/client/pull/assemble"
	"granary/internal/client/pull/folder"
	"granary/internal/client/pull/parts"
	"granary/internal/format/patch"
	"granary/internal/parallel"
)

const (
	// minLacking is how many bytes of a file must be missing to make it worth fetching a sample.
	minLacking = 1 << 20
	// maxFiles bounds the new files that are patched, and the local files that are considered as bases.
	maxFiles    = 512
	filesAtOnce = 8
)

// Hub is what a Fetcher needs of a hubcall.Client.
type Hub interface {
	Patch(ctx context.Context, file string, req patch.Request) ([]byte, error)
	PatchFrom(ctx context.Context, file string, req patch.Request, base []byte) ([]byte, error)
}

// Fetcher is a parts.Fetcher for the set Plain, whose parts are the files' own bytes and not patches. It uses Next
// twice: to fetch patches, and then to fetch the parts that are still missing.
type Fetcher struct {
	Hub    Hub
	Plain  *assemble.Set
	Next   parts.Fetcher
	Shared bool // Next serves peers, so patches are saved for them
	// Spare is how many bytes of the disk the saved patches may take.
	Spare int64
	// Bases lists the local files, the likeliest first.
	Bases func() []folder.Base
	// Readable returns those of the files that the hub lets this caller read.
	Readable func(context.Context, []folder.Base) ([]folder.Base, error)
	Say      func(message string)

	tried bool
	paths map[string]string // of the bases, by SHA-256
}

// Fetch uses patches only the first time that it is called.
func (f *Fetcher) Fetch(ctx context.Context, plain parts.Set) (parts.Received, error) {
	var patched parts.Received
	if !f.tried {
		f.tried = true
		s, err := f.plan(ctx)
		if err == nil && len(s.wanted) > 0 {
			patched, err = f.Next.Fetch(ctx, s)
		}
		if ctx.Err() != nil {
			return patched, context.Cause(ctx)
		} else if err != nil {
			f.Say("Going on without patches: " + err.Error())
		}
	}
	rest, err := f.Next.Fetch(ctx, plain)
	return parts.Received{Hub: patched.Hub + rest.Hub, Peers: patched.Peers + rest.Peers}, err
}

// target is a new safetensors file.
type target struct {
	*assemble.File
	parts         []int
	plan          patch.Plan
	lacking       []*partPatch
	worthPatching bool
}

// plan returns the set of patches. The patches and the set's id depend only on the revision and the bases, not on which
// parts are here already. A pull that is resumed therefore joins the same swarm as its peers.
func (f *Fetcher) plan(ctx context.Context) (*set, error) {
	s := &set{Fetcher: f, ctx: ctx}
	targets, err := f.match(ctx)
	if err != nil || len(targets) == 0 {
		return s, err
	}
	s.spool = spoolIn(filepath.Dir(targets[0].DraftPath()))
	id := sha256.New()
	revealed := map[string]bool{} // the files whose bytes the patches reveal, by SHA-256
	patchOf := map[int]int{}      // for a part of the plain set, its index in s.patches
	plainID := f.Plain.ID()
	id.Write(append([]byte("patches 1"), plainID[:]...))
	for _, t := range targets {
		for _, part := range t.parts {
			b := &partPatch{part: part, file: t.File}
			_, ranges := f.Plain.Data(part)
			for _, r := range ranges {
				b.request = append(b.request, t.plan.Within(r.From, r.To)...)
			}
			if len(b.request.Bases()) == 0 || !b.request.Fits() {
				continue
			}
			for _, sum := range append(b.request.Bases(), t.SHA256) {
				revealed[sum] = true
			}
			id.Write([]byte("\n" + t.SHA256 + b.request.Query()))
			patchOf[part] = len(s.patches)
			s.patches = append(s.patches, b)
			// If most of a part can be copied from local files, it costs the hub less to send the rest as it is.
			if !f.Plain.Has(part) && 2*f.Plain.Lacks(part) > b.request.Len() {
				t.lacking = append(t.lacking, b)
			}
		}
	}
	s.id, s.files = [32]byte(id.Sum(nil)), slices.Sorted(maps.Keys(revealed))

	if err := parallel.For(ctx, len(targets), filesAtOnce, func(ctx context.Context, i int) (err error) {
		targets[i].worthPatching, err = f.worthPatching(ctx, targets[i])
		return err
	}); err != nil {
		return s, err
	}
	chosen := map[int]bool{}
	for _, t := range targets {
		for _, b := range t.lacking {
			chosen[b.part] = t.worthPatching
		}
	}
	for _, part := range f.Plain.Wanted() {
		if chosen[part] {
			s.wanted = append(s.wanted, patchOf[part])
		}
	}
	return s, nil
}

// worthPatching judges by a sample of what the file lacks, which may have changed more than the rest of it.
func (f *Fetcher) worthPatching(ctx context.Context, t *target) (bool, error) {
	var lacking patch.Plan
	for _, b := range t.lacking {
		lacking = append(lacking, b.request...)
	}
	if patch.Request(lacking).Len() < minLacking {
		return false, nil
	}
	slices.SortFunc(lacking, func(a, b patch.Segment) int { return cmp.Compare(a.Offset, b.Offset) })
	chosen, err := f.choose(ctx, t, []patch.Plan{lacking})
	return chosen != nil, err
}
