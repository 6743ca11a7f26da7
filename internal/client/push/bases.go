package push

// This file finds the local files of an earlier version, and what each new file is to be compared with. Nothing rests on
// them: the hub checks what it rebuilds from its own copies, so a base that is wrong only costs bytes.

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"granary/internal/client/xetupload"
	"granary/internal/format/likeness"
	"granary/internal/format/patch"
	"granary/internal/format/safetensors"
)

// leastPatched is the size of the smallest file that is worth a patch.
const leastPatched = 64 << 10

func patchable(files []*file) []*file {
	return slices.DeleteFunc(slices.Clone(files), func(f *file) bool { return f.inline || f.size() < leastPatched })
}

// bases are the earlier files. A plan names each by its local path.
type bases struct {
	ctx context.Context // of the push
	// versions are tried in turn: the last push or the folder that was named, and then the cache.
	versions []func() version
	refused  func(why error)
	known    map[stamp]string // the SHA-256 of each file of the last push
	// hasEarlier says that there is a base from outside this push, or that another has been of use.
	hasEarlier atomic.Bool
	unmatched  sync.Map // has each *file that has got no plan, and whether it is compressed
}

// version is some files that the hub probably has.
type version struct {
	*likeness.Matcher
	sha256 map[string]func() (string, error)
}

func newVersion(files []*file, pushing int64) version {
	v := version{&likeness.Matcher{Read: likeness.ReadFiles, Size: pushing}, map[string]func() (string, error){}}
	for _, f := range files {
		v.Bases = append(v.Bases, f.described())
		v.sha256[f.local] = sync.OnceValues(func() (string, error) {
			if f.sha256 != "" {
				return f.sha256, nil
			}
			return hashFile(f.local)
		})
	}
	return v
}

func (f *file) described() likeness.File {
	return likeness.File{ID: f.local, Path: f.path, Size: f.size()}
}

// findBases returns nil if the push has no file that is worth a patch.
func (p *Pusher) findBases(ctx context.Context, pushing []*file) *bases {
	size := sizeOf(patchable(pushing))
	if size == 0 {
		return nil
	}
	last := p.lastPush()
	earlier := last.files()
	if p.Base != "" {
		earlier = p.listBase()
	}
	known, pushed := map[stamp]string{}, map[stamp]bool{}
	for _, f := range last {
		known[f.Stamp] = f.SHA256
	}
	for _, f := range pushing {
		pushed[f.stamp()] = true
	}
	for _, f := range earlier {
		f.sha256 = known[f.stamp()]
	}
	// A file of this push can be a base only if the hub has it already, as it has the earlier steps in a run's folder.
	earlier = slices.DeleteFunc(patchable(earlier), func(f *file) bool { return pushed[f.stamp()] && f.sha256 == "" })
	slices.SortStableFunc(earlier, newestFirst)

	b := &bases{ctx: ctx, known: known, refused: p.sayRefusedOnce()}
	b.hasEarlier.Store(slices.ContainsFunc(earlier, func(f *file) bool { return !pushed[f.stamp()] && !dwarfs(f.size(), size) }))
	b.versions = []func() version{
		sync.OnceValue(func() version { return newVersion(earlier, size) }),
		sync.OnceValue(func() version { return newVersion(p.cachedBases(ctx, patchable(pushing)), size) }),
	}
	return b
}

func newestFirst(a, b *file) int { return cmp.Compare(b.stamp().Modified, a.stamp().Modified) }

func (p *Pusher) listBase() (files []*file) {
	root, err := realPath(p.Base)
	if err == nil {
		files, err = (&Pusher{Folder: p.Base, Say: func(string) {}}).list(root)
	}
	if err != nil {
		p.Say(fmt.Sprintf("The base cannot be used: %v.", err))
	}
	return files
}

// baseOf returns nil unless the file resembles an earlier one. count is told of the bytes that are read in place.
func (b *bases) baseOf(f *file, count func(n int)) *xetupload.Base {
	if b == nil || f.size() < leastPatched || b.known[f.stamp()] != "" {
		return nil
	}
	var found likeness.Result
	var v version
	for i := 0; i < len(b.versions) && found.Plan == nil && !found.IsCompressed; i++ {
		v = b.versions[i]()
		found, _ = v.Plan(b.ctx, f.described()) // What cannot be read only costs bytes.
	}
	if found.Plan == nil {
		b.unmatched.Store(f, found.IsCompressed)
		return nil
	}
	b.hasEarlier.Store(true)
	for _, base := range patch.Request(found.Plan).Bases() {
		go v.sha256[base]() //nolint:errcheck // this only starts the work early
	}
	return &xetupload.Base{Plan: withKinds(found.Plan, f.tensors()), Read: readAt, InPlace: f.inPlace(count), Refused: b.refused,
		ReadAgain: func(into []byte, offset int64) error { return readAt(f.local, into, offset) },
		SHA256:    func(base string) (string, error) { return v.sha256[base]() }}
}

// tensors lists none unless the file is valid safetensors.
func (f *file) tensors() (tensors []safetensors.Tensor) {
	if opened, err := os.Open(f.local); err == nil {
		defer opened.Close()
		tensors, _ = safetensors.ReadTensors(opened, f.size())
	}
	return tensors
}

// withKinds gives a whole file's plan the dtypes of its tensors. That spares every coder the guessing.
func withKinds(plan patch.Plan, tensors []safetensors.Tensor) patch.Plan {
	if len(tensors) == 0 {
		return plan
	}
	kinds := patch.Plan{{Len: int(tensors[0].From), Kind: patch.Bytes}}
	for _, t := range tensors {
		kinds = kinds.Append(patch.Segment{Offset: t.From, Len: int(t.To - t.From), Kind: patch.KindOf(t.Dtype)})
	}
	kinds = patch.Plan(kinds.Within(0, plan[len(plan)-1].End()))
	for i := range kinds {
		kinds[i].Base, kinds[i].BaseOffset = "itself", kinds[i].Offset
	}
	return kinds.Through(map[string]patch.Plan{"itself": plan})
}

func readAt(path string, into []byte, offset int64) error {
	return likeness.ReadFiles(context.Background(), patch.Request{{Base: path, BaseOffset: offset, Len: len(into)}}, into)
}

func hashFile(path string) (string, error) {
	f, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer f.Close()
	sum := sha256.New()
	_, err = io.Copy(sum, f)
	return hex.EncodeToString(sum.Sum(nil)), err
}
