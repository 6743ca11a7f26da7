package push

// This file pushes files that lie in memory, while later ones are still being written.

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"iter"
	"net/http"
	"strings"
	"sync"

	"granary/internal/client/hubapi"
	"granary/internal/client/hubcall"
	"granary/internal/client/xetupload"
	"granary/internal/format/safetensors"
)

// InMemory is a whole file. Its bytes must not change during its push, nor during one that has it among the Earlier.
type InMemory struct {
	Path  string
	Bytes []byte

	sha256  string // is set once it has been uploaded
	parse   sync.Once
	inOrder []safetensors.Tensor
	byName  map[string]safetensors.Tensor
}

func (m *InMemory) asFile() *file {
	f := &file{path: m.Path, memory: m}
	f.listed.Size = int64(len(m.Bytes))
	return f
}

// tensors finds none unless the file is valid safetensors.
func (m *InMemory) tensors() (inOrder []safetensors.Tensor, byName map[string]safetensors.Tensor) {
	m.parse.Do(func() {
		m.inOrder, _ = safetensors.ReadTensors(bytes.NewReader(m.Bytes), int64(len(m.Bytes)))
		m.byName = make(map[string]safetensors.Tensor, len(m.inOrder))
		for _, t := range m.inOrder {
			m.byName[t.Name] = t
		}
	})
	return m.inOrder, m.byName
}

// PushMemory makes one commit of the files that arrive until the channel is closed. To call that off, cancel the context
// and leave the channel open. Each safetensors file is sent as soon as it arrives, and the others after the last.
func (p *Pusher) PushMemory(ctx context.Context, arriving <-chan *InMemory) (r Result, _ error) {
	p.times = newTimeline()
	in := &arrivals{from: arriving}
	upload, err := p.prepareFor(ctx, in)
	if err != nil {
		return r, err
	}
	p.times.reach("prepared")
	var earlier earlierVersion = newHeldVersion(p.Earlier)
	if p.Earlier == nil {
		earlier = p.versionOnHub(ctx)
	}
	defer earlier.release()
	return p.deliver(ctx, upload, func(to *hubcall.Upload) error { return p.uploadArrivals(ctx, to, in, earlier) })
}

// prepareFor takes one request, and waits for no file, if the repository of the last commit is still there.
func (p *Pusher) prepareFor(ctx context.Context, in *arrivals) (*hubcall.Upload, error) {
	if p.Earlier != nil {
		p.start = p.Branch
		if upload, err := p.beginUpload(ctx); hubapi.Status(err) != http.StatusNotFound {
			return upload, err
		}
	}
	if !in.await(ctx) {
		return nil, cmp.Or(context.Cause(ctx), errors.New("there are no files to push"))
	}
	_, upload, err := p.prepare(ctx, in.files)
	return upload, err
}

// arrivals remembers the files, since a push may have to send them again.
type arrivals struct {
	from  <-chan *InMemory
	files []*file
}

// await reports whether one more file has come.
func (a *arrivals) await(ctx context.Context) bool {
	select {
	case m, ok := <-a.from:
		if ok {
			a.files = append(a.files, m.asFile())
		}
		return ok
	case <-ctx.Done():
		return false
	}
}

func isSafetensors(f *file) bool { return strings.HasSuffix(f.path, ".safetensors") }

// toUpload yields the files that do not go inside the commit. It sets p.pushed, or calls fail.
func (p *Pusher) toUpload(ctx context.Context, in *arrivals, fail func(error)) iter.Seq[*file] {
	return func(yield func(*file) bool) {
		for i := 0; i < len(in.files) || in.await(ctx); i++ {
			if isSafetensors(in.files[i]) && !yield(in.files[i]) {
				return
			}
		}
		wanted, err := p.announce(ctx, in.files)
		if hubapi.Status(err) == http.StatusNotFound { // The branch has gone since the last commit.
			wanted, _, err = p.prepare(ctx, in.files)
		}
		if err == nil && len(wanted) < len(in.files) {
			err = errors.New(".gitignore leaves out some of the files")
		}
		if err := cmp.Or(err, p.checkCard(wanted), checkLimits(wanted)); err != nil {
			fail(err)
			return
		}
		p.pushed = wanted
		for _, f := range wanted {
			if !isSafetensors(f) && !f.inline && !yield(f) {
				return
			}
		}
	}
}

func (p *Pusher) uploadArrivals(ctx context.Context, to *hubcall.Upload, in *arrivals, earlier earlierVersion) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	refused := p.sayRefusedOnce()
	var uploading sync.Map // has each file by its number
	contents := func(yield func(int, xetupload.Content) bool) {
		i := 0
		for f := range p.toUpload(ctx, in, fail) {
			uploading.Store(i, f)
			base := func() *xetupload.Base { return f.memory.baseIn(earlier, refused) }
			if !yield(i, xetupload.Content{Size: f.size(), Data: bytes.NewReader(f.memory.Bytes), Base: base}) {
				return
			}
			i++
		}
	}
	defer p.times.reach("checked")
	return xetupload.PushEach(ctx, timedHub{to, p.times}, nil, contents, func(i int, sum [32]byte) {
		p.times.reach("read")
		stored, _ := uploading.Load(i)
		f := stored.(*file)
		f.sha256 = hex.EncodeToString(sum[:])
		f.memory.sha256 = f.sha256
	})
}
