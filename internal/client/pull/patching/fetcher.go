// Package patching fetches parts of safetensors files as differences from tensors that this machine has already.
//
// It matches tensors by name, dtype and shape, whichever files they are in. A local file with matching tensors is
// called a base. For each new file it fetches a small sample of patches, and asks for the rest only if the sample shows
// that they save enough. Whatever is still missing afterwards, for any reason, is fetched as plain parts.
package patching

import (
	"cmp"
	"context"
	"crypto/sha256"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"granary/internal/client/hubapi"
	"granary/internal/client/pull/assemble"
	"granary/internal/client/pull/folder"
	"granary/internal/client/pull/parts"
	"granary/internal/format/patch"
	"granary/internal/format/safetensors"
	"granary/internal/parallel"
)

const (
	// minLacking is how many bytes of a file must be missing to make it worth fetching a sample.
	minLacking = 1 << 20
	// A sample is sampleSlices slices of sliceLen bytes, spread over a file's missing parts. It is small because every
	// server fetches its own from the hub.
	sampleSlices, sliceLen = 16, 32
	// maxFiles bounds the new files that are patched, and the local files that are considered as bases.
	maxFiles    = 512
	filesAtOnce = 8
)

// Hub is what a Fetcher needs of a hubcall.Client.
type Hub interface {
	Patch(ctx context.Context, file string, req patch.Request) ([]byte, error)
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
	tensors       []safetensors.Tensor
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
	id.Write(append([]byte("patches"), plainID[:]...))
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

// worthPatching fetches a patch for a sample of what the file lacks. It reports whether that patch applies to the local
// bytes, and suggests that patches will be at most half the size of the plain parts.
func (f *Fetcher) worthPatching(ctx context.Context, t *target) (bool, error) {
	var lacking, sample patch.Request
	for _, b := range t.lacking {
		lacking = append(lacking, b.request...)
	}
	if lacking.Len() < minLacking {
		return false, nil
	}
	step := int64(lacking.Len() / sampleSlices)
	at := step / 2
	for _, s := range lacking {
		for ; at < int64(s.Len); at += step {
			if more := append(sample, s.Clip(s.Offset+at, min(s.Offset+at+sliceLen, s.End()))); more.Fits() {
				sample = more
			}
		}
		at -= int64(s.Len)
	}
	wire, err := f.Hub.Patch(ctx, t.SHA256, sample)
	base, data := make([]byte, sample.Len()), make([]byte, sample.Len())
	fits := err == nil && f.readBase(sample, base) == nil && patch.Decode(sample, base, data, wire) == nil
	return fits && patch.Estimate(sample, base, data) <= 0.5, err
}

// targets lists the safetensors files that are being put together. It returns none unless at least one of them lacks
// minLacking bytes.
func (f *Fetcher) targets() (targets []*target) {
	lacking, most := map[*assemble.File]int{}, 0
	for part := range f.Plain.Len() {
		file, _ := f.Plain.Data(part)
		if !strings.HasSuffix(file.Name, ".safetensors") || file.InPlace.Load() {
			continue
		}
		if len(targets) == 0 || targets[len(targets)-1].File != file {
			targets = append(targets, &target{File: file})
		}
		t := targets[len(targets)-1]
		t.parts = append(t.parts, part)
		if !f.Plain.Has(part) {
			lacking[file] += f.Plain.Lacks(part)
			most = max(most, lacking[file])
		}
	}
	if most < minLacking {
		return nil
	}
	return targets[:min(len(targets), maxFiles)]
}

// match returns the targets, each with a plan that pairs its tensors with local ones. It asks the hub nothing unless
// this machine has a safetensors file.
func (f *Fetcher) match(ctx context.Context) ([]*target, error) {
	targets := f.targets()
	if len(targets) == 0 {
		return nil, nil
	}
	var bases []folder.Base
	for _, b := range f.Bases() {
		if len(bases) < maxFiles && hubapi.IsHash(b.ETag) && b.Size >= folder.MinBaseSize && len(localTensors(b)) > 0 {
			bases = append(bases, b)
		}
	}
	bases, err := f.Readable(ctx, bases)
	if err != nil || len(bases) == 0 {
		return nil, err
	}
	if err := parallel.For(ctx, len(targets), filesAtOnce, func(ctx context.Context, i int) error {
		src := &hubFile{ctx: ctx, hub: f.Hub, sum: targets[i].SHA256}
		targets[i].tensors, _ = safetensors.ReadTensors(src, targets[i].Size) // a malformed file gets no patches
		return src.err
	}); err != nil {
		return nil, err
	}
	local := map[safetensors.Identity]patch.BaseTensor{}
	for _, t := range targets {
		for _, tensor := range t.tensors {
			local[tensor.Identity] = patch.BaseTensor{}
		}
	}
	f.paths = map[string]string{}
	for _, b := range bases {
		f.paths[b.ETag] = b.Path
		for _, tensor := range localTensors(b) {
			if h, needed := local[tensor.Identity]; needed && h.Base == "" {
				local[tensor.Identity] = patch.BaseTensor{Base: b.ETag, Tensor: tensor}
			}
		}
	}
	for _, t := range targets {
		t.plan = patch.NewPlan(t.tensors, t.Size, local)
	}
	return targets, nil
}

// localTensors returns nothing for a file that cannot be read as safetensors.
func localTensors(b folder.Base) []safetensors.Tensor {
	src, err := os.Open(b.Path)
	if err != nil {
		return nil
	}
	defer src.Close()
	tensors, _ := safetensors.ReadTensors(src, b.Size)
	return tensors
}

// hubFile reads ranges of a file on the hub, by asking for patches that have no base.
type hubFile struct {
	ctx context.Context
	hub Hub
	sum string
	err error // the first failure
}

func (h *hubFile) ReadAt(p []byte, offset int64) (int, error) {
	req := patch.Request{{Offset: offset, Len: len(p), Width: 1}}
	wire, err := h.hub.Patch(h.ctx, h.sum, req)
	if err == nil {
		err = patch.Decode(req, make([]byte, len(p)), p, wire)
	}
	h.err = cmp.Or(h.err, err)
	if err != nil {
		return 0, err
	}
	return len(p), nil
}
