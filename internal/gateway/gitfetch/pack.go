package gitfetch

import (
	"bytes"
	"context"
	"io"
	"sync"

	"github.com/go-git/go-git/v5/plumbing"
	"github.com/go-git/go-git/v5/plumbing/format/packfile"
	"github.com/go-git/go-git/v5/plumbing/storer"

	"granary/internal/catalog/repos/trees"
	"granary/internal/format/gitobj"
	"granary/internal/gateway/memory"
)

const (
	// Objects of up to smallObject bytes are read this many ahead, so that the waits for them overlap.
	readAhead   = 16
	smallObject = 256 << 10
	// objectMemory is for an object that is listed for the pack, apart from its path.
	objectMemory = 768
	// WorkingMemory is for the objects that are read ahead, and for the catalog's answers.
	WorkingMemory = 24 << 20
)

// pack lists objects and how to make each. It is the store that go-git's encoder reads them from.
type pack struct {
	storer.EncodedObjectStorer // the encoder calls only the one method that pack has

	ctx     context.Context
	repo    Repo
	objects []*object
	byID    map[gitobj.Oid]*object // an object that the client has already is listed here as nil, and is not sent
	working sync.WaitGroup
}

func newPack(ctx context.Context, repo Repo, chosen choice) (*pack, error) {
	p := &pack{ctx: ctx, repo: repo, byID: map[gitobj.Oid]*object{}}
	if len(chosen.send) == 0 {
		return p, nil
	}
	for _, c := range chosen.had {
		if err := p.addFolder(c.Root, "", c.Tree); err != nil {
			return nil, err
		}
	}
	for _, o := range p.objects {
		p.byID[o.id] = nil
	}
	p.objects = nil
	for _, c := range chosen.send {
		if err := p.add(c.ID, plumbing.CommitObject, "", c.GitObject); err != nil {
			return nil, err
		}
		if err := p.addFolder(c.Root, "", c.Tree); err != nil {
			return nil, err
		}
	}
	return p, nil
}

func (p *pack) listed(id gitobj.Oid) bool {
	_, ok := p.byID[id]
	return ok
}

// addStream lists an object whose content write produces when the encoder asks for it.
func (p *pack) addStream(id gitobj.Oid, kind plumbing.ObjectType, path string, size int64, write func(io.Writer) error) error {
	o := &object{pack: p, index: len(p.objects), id: id, kind: kind, size: size, write: write}
	p.objects, p.byID[id] = append(p.objects, o), o
	return memory.Use(p.ctx, int64(objectMemory+len(path)))
}

// add is addStream for an object that takes no lookup to make.
func (p *pack) add(id gitobj.Oid, kind plumbing.ObjectType, path string, body func() []byte) error {
	return p.addStream(id, kind, path, int64(len(body())), func(w io.Writer) error {
		_, err := w.Write(body())
		return err
	})
}

// addFolder adds a folder and all below it, unless they are listed already.
func (p *pack) addFolder(root trees.PageID, path string, id gitobj.Oid) error {
	if p.listed(id) {
		return nil
	}
	var size int64
	var folders []trees.TreeEntry
	err := eachEntry(p.repo, root, path, func(e trees.TreeEntry) error {
		switch size += int64(len(e.GitEntry())); {
		case p.listed(e.Oid):
			return nil
		case e.Kind == trees.Folder:
			folders = append(folders, e)
			return memory.Use(p.ctx, int64(objectMemory+len(e.Name)))
		case e.Kind == trees.Large:
			return p.add(e.Oid, plumbing.BlobObject, e.Name, func() []byte { return gitobj.Pointer(e.SHA256, e.Size) })
		}
		return p.addStream(e.Oid, plumbing.BlobObject, e.Name, e.Size, func(w io.Writer) error { return p.repo.Send(w, e) })
	})
	for i := 0; i < len(folders) && err == nil; i++ {
		err = p.addFolder(root, folders[i].Name, folders[i].Oid)
	}
	if err != nil {
		return err
	}
	return p.addStream(id, plumbing.TreeObject, path, size, func(w io.Writer) error {
		return eachEntry(p.repo, root, path, func(e trees.TreeEntry) error {
			_, err := w.Write(e.GitEntry())
			return err
		})
	})
}

func eachEntry(repo Repo, root trees.PageID, folder string, visit func(trees.TreeEntry) error) error {
	for after := ""; ; {
		page, err := repo.List(root, folder, after)
		for i := 0; i < len(page.Entries) && err == nil; i++ {
			err = visit(page.Entries[i])
		}
		if after = page.Next; after == "" || err != nil {
			return err
		}
	}
}

func (p *pack) write(w io.Writer) error {
	defer p.working.Wait()
	ids := make([]plumbing.Hash, len(p.objects))
	for i, o := range p.objects {
		ids[i] = o.Hash()
	}
	const noDeltas = 0
	_, err := packfile.NewEncoder(w, p, false).Encode(ids, noDeltas)
	return err
}

func (p *pack) EncodedObject(_ plumbing.ObjectType, id plumbing.Hash) (plumbing.EncodedObject, error) {
	return p.byID[gitobj.Oid(id)], nil
}

// object is one git object of a pack. Its content is made only when the encoder is about to need it.
type object struct {
	plumbing.EncodedObject // the encoder calls only the methods that read

	pack  *pack
	index int
	id    gitobj.Oid
	kind  plumbing.ObjectType
	size  int64
	write func(io.Writer) error
	ahead func() ([]byte, error) // set while it is being read ahead
}

func (o *object) Hash() plumbing.Hash       { return plumbing.Hash(o.id) }
func (o *object) Type() plumbing.ObjectType { return o.kind }
func (o *object) Size() int64               { return o.size }

// Reader is called once for each object, in the pack's order.
func (o *object) Reader() (io.ReadCloser, error) {
	p := o.pack
	for _, next := range p.objects[o.index:min(o.index+readAhead, len(p.objects))] {
		if next.ahead == nil && next.size <= smallObject {
			read := sync.OnceValues(func() ([]byte, error) {
				body := bytes.NewBuffer(make([]byte, 0, next.size))
				err := next.write(body)
				return body.Bytes(), err
			})
			next.ahead = read
			p.working.Go(func() { _, _ = read() }) // the object's own turn reports a failure
		}
	}
	if o.ahead != nil {
		body, err := o.ahead()
		o.ahead = nil
		return io.NopCloser(bytes.NewReader(body)), err
	}
	r, w := io.Pipe()
	p.working.Go(func() { w.CloseWithError(o.write(w)) })
	return r, nil
}
