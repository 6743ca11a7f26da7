package weights

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"testing"
	"time"

	"granary/internal/client/hubapi"
	"granary/internal/client/pull/assemble"
	"granary/internal/client/pull/folder"
	"granary/internal/must"
)

const tensorLen = 200_000

// checkpointOf returns a file with one tensor of 16-bit elements. A longer padding moves the tensor.
func checkpointOf(tensor []byte, padding int) []byte {
	header := fmt.Sprintf(`{"w":{"dtype":"BF16","shape":[%d],"data_offsets":[0,%d]}}%*s`, len(tensor)/2, len(tensor), padding, "")
	return slices.Concat(binary.LittleEndian.AppendUint64(nil, uint64(len(header))), []byte(header), tensor)
}

func sumOf(content []byte) string { return fmt.Sprintf("%x", sha256.Sum256(content)) }

// puller does to a copy what a pull does.
type puller struct {
	*Copy
	live string // the SHA-256 of the last file that it has published
}

func newPuller(t *testing.T) *puller {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has anonymous files")
	}
	return &puller{Copy: New(nil)}
}

// fetch makes the file's draft, and returns the way to publish it.
func (p *puller) fetch(ctx context.Context, content []byte) (publish func()) {
	sum := sumOf(content)
	rev := folder.Revision{Commit: sum, Chosen: []hubapi.File{{Path: singleName, SHA256: sum, Size: int64(len(content))}}}
	targets := must.Get(p.Plan(ctx, rev))
	f := &assemble.File{SHA256: sum, Size: int64(len(content))}
	if !targets[0].InPlace {
		p.Reuse(ctx, f, p.live)
	}
	if f.Reused != nil {
		f.Reused.Change(0, len(content), func(data []byte) { copy(data, content) })
	} else if !targets[0].InPlace {
		must.Do(targets[0].Root.WriteFile(targets[0].Draft, content, 0))
	}
	return func() {
		must.Get(p.Publish(ctx, rev, targets))
		p.Announce("")
		p.live = sum
	}
}

func (p *puller) pull(ctx context.Context, content []byte) {
	p.fetch(ctx, content)()
	p.Close()
}

// model is a reader with its own tensor.
type model struct {
	*Reader
	tensor []byte
}

// take applies the first so many elements of the next update, and returns its commit.
func (m *model) take(ctx context.Context, most int) (commit string, _ error) {
	err := m.Next(ctx, func(u *Update) error {
		commit = u.Commit
		for _, c := range u.Changes {
			file := must.Get(os.ReadFile(fmt.Sprintf("%s/%d", descriptors, u.Files[c.File].Fd())))
			for i := range min(int(c.Size/2), most) {
				at := i
				if c.Indices != nil {
					at = int(binary.NativeEndian.Uint32(file[int(c.Indices.Offset)+4*i:]))
				}
				copy(m.tensor[2*at:][:2], file[int(c.Offset)+2*i:])
			}
		}
		return nil
	})
	return commit, err
}

func stepFrom(random *rand.Rand, tensor []byte, changes int) []byte {
	next := slices.Clone(tensor)
	for range changes {
		next[random.IntN(len(next))]++
	}
	return next
}

func TestEachReaderEndsWithTheLiveVersionWhateverItHasMissed(t *testing.T) {
	for seed := range uint64(8) {
		random, p := rand.New(rand.NewPCG(seed, 1)), newPuller(t)
		var models []*model
		for range 3 {
			models = append(models, &model{p.NewReader(), make([]byte, tensorLen)})
		}
		versions, padding := [][]byte{stepFrom(random, make([]byte, tensorLen), tensorLen)}, 0
		for range 25 {
			changes := []int{100, 1000, 1000, tensorLen}[random.IntN(4)]
			tensor := stepFrom(random, versions[len(versions)-1], changes)
			switch random.IntN(6) {
			case 0: // a rollback
				tensor = versions[random.IntN(len(versions))]
			case 1:
				padding = random.IntN(9)
			case 2: // a pull that fails
				p.fetch(t.Context(), checkpointOf(stepFrom(random, tensor, changes), padding))
				p.Close()
			}
			versions = append(versions, tensor)
			p.pull(t.Context(), checkpointOf(tensor, padding))
			for _, m := range models {
				if m.offered.commit == p.live || random.IntN(3) == 0 {
					continue
				} else if random.IntN(3) == 0 {
					must.Get(m.take(t.Context(), 50))
					m.change(m.endLoan)
					continue
				}
				if commit := must.Get(m.take(t.Context(), tensorLen)); commit != p.live || !slices.Equal(m.tensor, tensor) {
					t.Fatalf("seed %d: after %d versions, a model differs from the live one", seed, len(versions))
				}
				m.Applied()
			}
		}
		if len(p.checked) != 1 || len(p.drafts) != 0 {
			t.Errorf("seed %d: %d files and %d drafts are left", seed, len(p.checked), len(p.drafts))
		}
	}
}

func briefly(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	t.Cleanup(cancel)
	return ctx
}

func TestNothingIsHandedOverUntilItIsPublished(t *testing.T) {
	random, p := rand.New(rand.NewPCG(1, 2)), newPuller(t)
	first := make([]byte, tensorLen)
	second, m := stepFrom(random, first, 100), &model{p.NewReader(), make([]byte, tensorLen)}
	p.pull(t.Context(), checkpointOf(first, 0))
	publish := p.fetch(t.Context(), checkpointOf(second, 0))
	if _, err := m.take(briefly(t), tensorLen); !errors.Is(err, context.DeadlineExceeded) || p.Copy.live.published.Check() == nil {
		t.Fatalf("a copy that is being patched was handed over, or passes for whole (%v)", err)
	}
	publish()
	must.Get(m.take(t.Context(), tensorLen))
	if !slices.Equal(m.tensor, second) {
		t.Error("the model differs")
	}
}

func TestAFailedPullLeavesTheBaseForTheNext(t *testing.T) {
	p, tensor := newPuller(t), make([]byte, tensorLen)
	p.pull(t.Context(), checkpointOf(tensor, 0))
	p.fetch(t.Context(), checkpointOf(stepFrom(rand.New(rand.NewPCG(1, 3)), tensor, 1000), 0))
	p.Close()
	if bases := p.Bases(folder.Revision{}); len(bases) != 1 || bases[0].ETag != p.live || sumOf(must.Get(os.ReadFile(bases[0].Path))) != p.live {
		t.Errorf("the bases are %v", bases)
	}
}

func TestAWriteThatEscapesTheLogMakesTheTensorsWhole(t *testing.T) {
	p, m := newPuller(t), &model{tensor: make([]byte, tensorLen)}
	m.Reader = p.NewReader()
	p.pull(t.Context(), checkpointOf(m.tensor, 0))
	must.Get(m.take(t.Context(), tensorLen))
	m.Applied()
	next := checkpointOf(append([]byte{1}, m.tensor[1:]...), 0)
	publish := p.fetch(t.Context(), next)
	draft := must.Get(drafts{p.Copy}.OpenFile(sumOf(next), os.O_WRONLY, 0))
	must.Get(draft.WriteAt([]byte{7}, int64(len(next)-1)))
	draft.Close()
	publish()
	must.Get(m.take(t.Context(), tensorLen))
	if m.tensor[0] != 1 || m.tensor[tensorLen-1] != 7 {
		t.Error("the model lacks a change")
	}
}

func TestAFileOnLoanIsNotPatched(t *testing.T) {
	p, tensor := newPuller(t), make([]byte, tensorLen)
	m := &model{p.NewReader(), make([]byte, tensorLen)}
	p.pull(t.Context(), checkpointOf(tensor, 0))
	must.Get(m.take(t.Context(), 0))
	lent, sum := m.loan[0], p.live
	p.pull(briefly(t), checkpointOf(append([]byte{1}, tensor[1:]...), 0))
	if sumOf(lent.bytes) != sum {
		t.Error("it has changed")
	}
	m.Applied()
	if lent.bytes != nil || m.BorrowAgain() {
		t.Error("it is kept after its loan")
	}
}

type indexHub string

func (h indexHub) ReadFile(context.Context, string, hubapi.File) ([]byte, error) {
	return []byte(h), nil
}

func TestTheFilesAreThoseThatALoaderWouldOpen(t *testing.T) {
	const index = `{"weight_map": {"a": "a.safetensors", "b": "b.safetensors"}}`
	for _, c := range []struct{ byAge, want []string }{
		{[]string{"a.safetensors", "._a.safetensors", "adapter.safetensors"}, []string{"a.safetensors", "adapter.safetensors"}},
		{[]string{singleName, "consolidated.safetensors"}, []string{singleName}},
		{[]string{indexName, "a.safetensors", "b.safetensors", "old.safetensors"}, []string{"a.safetensors", "b.safetensors", indexName}},
		{[]string{indexName, singleName, "a.safetensors", "b.safetensors"}, []string{"a.safetensors", "b.safetensors", indexName}},
		{[]string{"a.safetensors", "b.safetensors", indexName, singleName}, []string{singleName}},
	} {
		var rev folder.Revision
		for i, name := range c.byAge {
			rev.Chosen = append(rev.Chosen, hubapi.File{Path: name, Written: uint64(i + 1), SHA256: sumOf([]byte(index))})
		}
		chosen := must.Get(New(indexHub(index)).choose(t.Context(), rev))
		if !slices.EqualFunc(chosen, c.want, func(e hubapi.File, name string) bool { return e.Path == name }) {
			t.Errorf("of %q it has chosen %v", c.byAge, chosen)
		}
	}
}
