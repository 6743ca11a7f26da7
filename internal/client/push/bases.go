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
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"granary/internal/client/hubapi"
	"granary/internal/client/hubcall"
	"granary/internal/client/xetupload"
	"granary/internal/format/patch"
	"granary/internal/format/pushed"
	"granary/internal/format/safetensors"
	"granary/internal/parallel"
)

// leastPatched is the size of the smallest file that is worth a patch.
const leastPatched = 64 << 10

func mayBePatched(path string, size int64) bool {
	return size >= leastPatched && patch.HoldsTensors(path)
}

func patchable(files []*file) []*file {
	return slices.DeleteFunc(slices.Clone(files), func(f *file) bool { return f.inline || !mayBePatched(f.path, f.size()) })
}

// bases is an earlier version. A plan names each of its files by its local path.
type bases struct {
	matcher func() *patch.Matcher
	sha256  map[string]func() (string, error)
	refused func(why error)
	known   map[stamp]string // the SHA-256 of each file of the last push
	// hasEarlier says that there is a base from outside this push, or that one inside it has been of use.
	hasEarlier atomic.Bool
}

// findBases returns nil if there is no earlier version of any use.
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
	// A file of this push can be a base only if the hub has it already, as it has the earlier steps in a run's folder.
	earlier = slices.DeleteFunc(patchable(earlier), func(f *file) bool { return pushed[f.stamp()] && known[f.stamp()] == "" })
	slices.SortStableFunc(earlier, func(a, b *file) int { return cmp.Compare(b.stamp().Modified, a.stamp().Modified) }) // the newest is preferred
	if len(earlier) == 0 {
		return nil
	}

	var said sync.Once
	b := &bases{known: known, sha256: map[string]func() (string, error){}, refused: func(why error) {
		said.Do(func() {
			p.Say(fmt.Sprintf("Some bytes are sent in full, since the hub could not use their patches (%v).", why))
		})
	}}
	b.hasEarlier.Store(slices.ContainsFunc(earlier, func(f *file) bool { return !pushed[f.stamp()] && !f.dwarfs(size) }))
	for _, f := range earlier {
		b.sha256[f.local] = sync.OnceValues(func() (string, error) {
			if sum, ok := known[f.stamp()]; ok {
				return sum, nil
			}
			return hashFile(f.local)
		})
	}
	b.matcher = sync.OnceValue(func() *patch.Matcher {
		described := make([]patch.File, len(earlier))
		_ = parallel.For(ctx, len(earlier), runtime.GOMAXPROCS(0), func(_ context.Context, i int) error {
			described[i] = earlier[i].describe()
			return nil
		}) // It fails only if the push has been stopped.
		return patch.NewMatcher(described)
	})
	return b
}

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

// describe lists no tensors unless the file is valid safetensors. It is then matched by its offsets.
func (f *file) describe() patch.File {
	described := patch.File{ID: f.local, Path: f.path, Size: f.size()}
	if opened, err := os.Open(f.local); err == nil {
		defer opened.Close()
		described.Tensors, _ = safetensors.ReadTensors(opened, f.size())
	}
	return described
}

// baseOf returns nil unless a sample shows that patches are worth having for the file.
func (b *bases) baseOf(f *file) *xetupload.Base {
	if b == nil || !mayBePatched(f.path, f.size()) || b.known[f.stamp()] != "" {
		return nil
	}
	readAgain := func(into []byte, offset int64) error { return readAt(f.local, into, offset) }
	sampled := openFiles{}
	defer sampled.close()
	plan, _ := patch.Choose(b.matcher().Plans(f.describe()), func(sample patch.Request, base, data []byte) error {
		for _, s := range sample {
			if err := sampled.readAt(f.local, data[:s.Len], s.Offset); err != nil {
				return err
			}
			data = data[s.Len:]
		}
		return pushed.BaseReader(sampled.readAt).Fill(base, sample)
	})
	if plan == nil {
		return nil
	}
	b.hasEarlier.Store(true)
	for _, base := range patch.Request(plan).Bases() {
		go b.sha256[base]() //nolint:errcheck // this only starts the work early
	}
	return &xetupload.Base{Plan: plan, Read: readAt, ReadAgain: readAgain, Refused: b.refused,
		SHA256: func(base string) (string, error) { return b.sha256[base]() }}
}

// openFiles has the files that one goroutine has read from, by their paths.
type openFiles map[string]*os.File

func (o openFiles) readAt(path string, into []byte, offset int64) (err error) {
	if o[path] == nil {
		if o[path], err = os.Open(path); err != nil {
			return err
		}
	}
	_, err = o[path].ReadAt(into, offset)
	return err
}

func (o openFiles) close() {
	for _, f := range o {
		f.Close()
	}
}

func readAt(path string, into []byte, offset int64) error {
	once := openFiles{}
	defer once.close()
	return once.readAt(path, into, offset)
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

// adviseBase is for a push that had no base. It says so if the push sent much of its weights, and the branch had weights before.
func (p *Pusher) adviseBase(ctx context.Context) {
	size := sizeOf(patchable(p.pushed))
	if size == 0 || p.Hub.Sent() < size/4 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, hubcall.Brief)
	defer cancel()
	before, _ := p.Hub.Files(ctx, p.head) // without the listing there is no advice
	if slices.ContainsFunc(before, func(f hubapi.File) bool { return mayBePatched(f.Path, f.Size) }) {
		p.Say("This push had no base, so it sent no patches. Keep the folder that was pushed last, or use --keep-base or --base.")
	}
}
