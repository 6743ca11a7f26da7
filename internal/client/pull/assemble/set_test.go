package assemble

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"granary/internal/client/hubcall"
	"granary/internal/client/pull/parts"
	"granary/internal/format/bundle"
	"granary/internal/format/peering"
	"granary/internal/format/recipe"
	"granary/internal/format/xet"
	"granary/internal/must"
)

// oneBundle is a hub whose files all lie in one bundle.
type oneBundle struct {
	Hub
	data, body []byte
	table      bundle.Table
	sent       atomic.Int64
}

func newBundle(size int) *oneBundle {
	b := &oneBundle{data: make([]byte, size)}
	rand.NewChaCha8([32]byte{}).Read(b.data)
	for i := 1; i < size; i += 2 {
		b.data[i] &= 1 // so that it compresses
	}
	var encoder xet.Encoder
	for rest := b.data; len(rest) > 0; {
		chunk := rest[:xet.Cut(rest)]
		frame := encoder.Append(nil, chunk, xet.GroupedLZ4)
		b.table, b.body, rest = b.table.Append(xet.ChunkHash(chunk), frame, chunk), append(b.body, frame...), rest[len(chunk):]
	}
	return b
}

func (b *oneBundle) Frames(_ context.Context, s hubcall.Span, read func(io.Reader) error) error {
	var out bytes.Buffer
	for i := range b.table.Chunks() {
		if chunk := (recipe.Run{From: b.table.DecodedOffset(i), To: b.table.DecodedOffset(i + 1)}); s.Runs.Covers(chunk) {
			out.Write(b.body[b.table.Offset(i):b.table.Offset(i+1)])
			b.sent.Add(int64(chunk.Len()))
		}
	}
	return read(&out)
}

// file returns the file that is made of these runs of chunks.
func (b *oneBundle) file(chunks ...recipe.Run) (data []byte, r recipe.Recipe) {
	for _, run := range chunks {
		from, to := b.table.DecodedOffset(run.From), b.table.DecodedOffset(run.To)
		data, r.Terms = append(data, b.data[from:to]...), append(r.Terms, recipe.Term{From: uint32(from), Len: uint32(to - from)})
	}
	r.Bundles, r.Parts = make([]recipe.BundleID, 1), recipe.Cut(0, b.table, recipe.Merge(chunks))
	return data, r
}

func (b *oneBundle) someRuns(rng *rand.Rand) (chunks []recipe.Run) {
	for range 1 + rng.IntN(6) {
		from := rng.IntN(b.table.Chunks())
		chunks = append(chunks, recipe.Run{From: from, To: from + 1 + rng.IntN(b.table.Chunks()-from)})
	}
	return chunks
}

func setFor(t testing.TB, hub Hub, data []byte, r recipe.Recipe, prepare ...func(*File)) (*Set, *File) {
	dir := t.TempDir()
	f := &File{Name: "f", SHA256: fmt.Sprintf("%x", sha256.Sum256(data)), Size: int64(len(data)), Final: filepath.Join(dir, "final"), Root: must.Get(os.OpenRoot(dir)), Draft: "draft"}
	for _, do := range prepare {
		do(f)
	}
	return must.Get(New(t.Context(), hub, []*File{f}, []recipe.Recipe{r}, new(atomic.Int64))), f
}

// fromPeer fetches everything from another server's set.
type fromPeer struct{ parts.Set }

func (peer fromPeer) Fetch(_ context.Context, s parts.Set) (none parts.Received, _ error) {
	for _, i := range s.Wanted() {
		var wire bytes.Buffer
		if err := peer.Read(i, &wire); err != nil || wire.Len() > s.Size(i) || peer.ID() != s.ID() {
			return none, fmt.Errorf("part %d has %d bytes of at most %d: %w", i, wire.Len(), s.Size(i), err)
		}
		if err := s.Put(i, wire.Bytes()); err != nil {
			return none, err
		}
	}
	return none, nil
}

func TestAnyFileFromAnyBaseAndThenToAPeer(t *testing.T) {
	hub := newBundle(10 << 20)
	for seed := range uint64(16) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			rng := rand.New(rand.NewPCG(seed, 0))
			want, r := hub.file(hub.someRuns(rng)...)
			local, localRecipe := hub.file(hub.someRuns(rng)...)
			altered := seed%2 == 1
			for i := 0; altered && i < 3; i++ {
				local[rng.IntN(len(local))]++
			}
			base := filepath.Join(t.TempDir(), "base")
			must.Do(os.WriteFile(base, local, 0o600))

			hub.sent.Store(0)
			s, f := setFor(t, hub, want, r)
			s.Offer(base, localRecipe)
			must.Get(s.Fill(t.Context(), parts.HubOnly{}))
			if lacking := used(r, localRecipe) - used(localRecipe); !altered && hub.sent.Load() != lacking {
				t.Errorf("%d bytes were fetched, and %d were lacking", hub.sent.Load(), lacking)
			}
			must.Do(os.Rename(f.DraftPath(), f.Final))
			second, copied := setFor(t, nil, want, r)
			must.Get(second.Fill(t.Context(), fromPeer{s}))
			if !bytes.Equal(must.Get(os.ReadFile(f.Final)), want) || !bytes.Equal(must.Get(os.ReadFile(copied.DraftPath())), want) {
				t.Error("wrong bytes")
			}

			must.Do(os.WriteFile(f.Final, make([]byte, len(want)), 0o600))
			third, fromMemory := setFor(t, nil, want, r)
			must.Get(third.Fill(t.Context(), fromPeer{s}))
			if !bytes.Equal(must.Get(os.ReadFile(fromMemory.DraftPath())), want) {
				t.Error("wrong bytes from the parts that were kept")
			}
			for range recentParts {
				recentWires.keep(new(part), nil)
			}
			var wire bytes.Buffer
			if err := s.Read(0, &wire); !errors.Is(err, parts.ErrWrong) || wire.Len() > 0 {
				t.Errorf("a file that has changed gave %d bytes to a peer (%v)", wire.Len(), err)
			}
		})
	}
}

// used is how many of the bundle's bytes the files use.
func used(files ...recipe.Recipe) int64 {
	var runs []recipe.Run
	for _, r := range files {
		for _, t := range r.Terms {
			runs = append(runs, recipe.Run{From: int(t.From), To: int(t.From + t.Len)})
		}
	}
	return int64(recipe.Merge(runs).Len())
}

func TestRightPartsOfAWrongFileAreRefused(t *testing.T) {
	hub := newBundle(1 << 20)
	data, r := hub.file(recipe.Run{From: 0, To: 3})
	data[0]++
	s, _ := setFor(t, hub, data, r)
	if _, err := s.Fill(t.Context(), parts.HubOnly{}); err == nil {
		t.Error("a file with another SHA-256 was accepted")
	}
}

// Linux reports a failed write to one sync. The bytes can still be read, and later syncs succeed without them.
func TestBytesThatFailedToSyncAreWrittenAgain(t *testing.T) {
	hub := newBundle(1 << 20)
	want, r := hub.file(recipe.Run{From: 0, To: 3})
	defer func() { syncFile = (*os.File).Sync }()
	for _, inPlace := range []bool{false, true} {
		syncFile = func(*os.File) error {
			syncFile = (*os.File).Sync
			return syscall.EIO
		}
		_, f := setFor(t, hub, want, r)
		must.Do(os.WriteFile(f.Final, want, 0o600))
		pull := func() error {
			hub.sent.Store(0)
			f.InPlace.Store(inPlace)
			_, err := must.Get(New(t.Context(), hub, []*File{f}, []recipe.Recipe{r}, new(atomic.Int64))).Fill(t.Context(), parts.HubOnly{})
			return err
		}
		if pull() != nil {
			must.Do(pull())
		}
		if f.InPlace.Load() || !inPlace && hub.sent.Load() != f.Size || !bytes.Equal(must.Get(f.Root.(*os.Root).ReadFile(f.Draft)), want) {
			t.Errorf("in place %t: the pull ends with the bytes that the disk did not take", inPlace)
		}
	}
}

func FuzzPut(f *testing.F) {
	hub := newBundle(600)
	want, r := hub.file(recipe.Run{From: 0, To: 1})
	plain, packed := new(xet.Encoder).Append(nil, want, xet.Uncompressed), peering.Pack(nil, want, []int32{int32(len(want))})
	for _, seed := range [][]byte{hub.body, plain, packed, hub.body[:100], append(bytes.Clone(hub.body), 0), nil} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, wire []byte) {
		s, file := setFor(t, nil, want, r)
		err := s.Put(0, wire)
		got := must.Get(os.ReadFile(file.DraftPath()))
		accepted := err == nil && s.Has(0) && bytes.Equal(got, want)
		refused := errors.Is(err, parts.ErrWrong) && !s.Has(0) && bytes.Equal(got, make([]byte, len(want)))
		if !accepted && (!refused || bytes.Equal(wire, hub.body)) {
			t.Fatalf("Put gave %v, and Has %t", err, s.Has(0))
		}
	})
}

func TestTheSetOfALargeCheckpointIsSmall(t *testing.T) {
	// 140 GB in 28 files, with a row edited in every part.
	const files, bundles, partsEach, edited = 28, 75, 16, 64 << 10
	var r recipe.Recipe
	r.Bundles = make([]recipe.BundleID, bundles+2)
	for i := range uint32(bundles * partsEach) {
		from := i % partsEach * recipe.PartLen
		r.Terms = append(r.Terms, recipe.Term{Bundle: i / partsEach, From: from, Len: recipe.PartLen - edited},
			recipe.Term{Bundle: bundles + i/1024, From: i % 1024 * edited, Len: edited})
		r.Parts = append(r.Parts, recipe.Part{Bundle: i / partsEach, End: from + recipe.PartLen, Chunks: 63})
	}
	for i := uint32(0); i < bundles*partsEach; i += 64 {
		r.Parts = append(r.Parts, recipe.Part{Bundle: bundles + i/1024, End: (i%1024 + 64) * edited, Chunks: 64})
	}
	heap := func() int64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int64(m.HeapAlloc)
	}
	before, dir := heap(), t.TempDir()
	var targets []*File
	var recipes []recipe.Recipe
	for i := range files {
		r.Bundles = slices.Clone(r.Bundles)
		for b := range r.Bundles {
			r.Bundles[b] = recipe.BundleID{byte(i), byte(b)}
		}
		targets, recipes = append(targets, &File{Size: r.Size(), Root: must.Get(os.OpenRoot(dir)), Draft: fmt.Sprint(i)}), append(recipes, r)
	}
	s := must.Get(New(t.Context(), nil, targets, recipes, new(atomic.Int64)))
	for _, r := range recipes {
		s.Offer("base", r)
	}
	lacking, took, wire := s.Lacking(), heap()-before, files*len(r.Marshal())
	t.Logf("%d parts take %d bytes of memory, and %d as recipes", s.Len(), took, wire)
	if lacking != 0 || took > 64<<20 || wire > 80*s.Len() {
		t.Errorf("%d bytes are lacking, or the set is too large", lacking)
	}
}

func TestADraftIsFilledInItsOwnFolderAfterARename(t *testing.T) {
	hub := newBundle(1 << 20)
	want, r := hub.file(recipe.Run{From: 0, To: hub.table.Chunks()})
	s, f := setFor(t, hub, want, r)
	dir := f.Root.Name()
	must.Do(os.Rename(dir, dir+".bak"))
	must.Do(os.CopyFS(dir, os.DirFS(dir+".bak")))
	must.Get(s.Fill(t.Context(), parts.HubOnly{}))
	if !bytes.Equal(must.Get(f.Root.(*os.Root).ReadFile(f.Draft)), want) {
		t.Error("the draft that would be published was not filled")
	}
}
