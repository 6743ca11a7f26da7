package weights

// This file reads the tensors of checked files, and finds what has changed since the version before.

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"runtime"
	"slices"

	"granary/internal/client/follow/changes"
	"granary/internal/client/pull/folder"
	"granary/internal/format/safetensors"
	"granary/internal/parallel"
)

// version is a commit's tensors.
type version struct {
	commit, step string
	targets      []folder.Target
	published    *folder.Published
	files        []*file
	tensors      []tensor          // by name
	aliases      map[string]string // the name under which each tied tensor is stored
	after        *backlog          // what has changed since
}

type tensor struct {
	safetensors.Entry
	file *file
}

func (t tensor) bytes() []byte { return t.file.bytes[t.From:t.To] }

// width returns the bytes of an element, or 1 if several share a byte.
func (t tensor) width() int {
	elements := int64(1)
	for _, n := range t.Shape {
		elements *= n
	}
	for _, width := range []int{2, 4, 8} {
		if size := t.To - t.From; size%int64(width) == 0 && size/int64(width) == elements {
			return width
		}
	}
	return 1
}

// onAllCores calls do for each i from 0 to n-1.
func onAllCores(n int, do func(i int) error) error {
	return parallel.For(context.Background(), n, runtime.GOMAXPROCS(0), func(_ context.Context, i int) error { return do(i) })
}

// read maps the files that a pull has checked for the targets, and lists their tensors.
func (c *Copy) read(commit string, targets []folder.Target) (*version, error) {
	v := &version{commit: commit, targets: targets, published: &folder.Published{}, aliases: map[string]string{}, after: &backlog{commit: commit}}
	c.mu.Lock()
	for _, t := range targets {
		v.files = append(v.files, c.fileOf(t))
	}
	c.mu.Unlock()
	entries, metadata := make([][]safetensors.Entry, len(targets)), make([]map[string]string, len(targets))
	if err := onAllCores(len(targets), func(i int) (err error) {
		if targets[i].Path != indexName {
			if entries[i], metadata[i], err = safetensors.ReadEntries(v.files[i], targets[i].Size); err != nil {
				return fmt.Errorf("%q: %w", targets[i].Path, err)
			}
		}
		if f := v.files[i]; f.bytes == nil {
			if err = f.mapAll(targets[i].Size); err == nil {
				f.populated(0, targets[i].Size)
			}
		}
		return err
	}); err != nil {
		return nil, err
	}
	homes := map[string]string{}
	for i, f := range v.files {
		for _, e := range entries[i] {
			if other, isTaken := homes[e.Name]; isTaken {
				return nil, fmt.Errorf("both %q and %q have the tensor %.100q", other, targets[i].Path, e.Name)
			}
			v.tensors, homes[e.Name] = append(v.tensors, tensor{e, f}), targets[i].Path
		}
		maps.Copy(v.aliases, metadata[i])
	}
	// safetensors' save_model, like the Publisher, puts the other names of a tied tensor into the metadata.
	maps.DeleteFunc(v.aliases, func(alias, name string) bool { return homes[name] == "" || homes[alias] != "" })
	slices.SortFunc(v.tensors, func(a, b tensor) int { return cmp.Compare(a.Name, b.Name) })
	return v, nil
}

// since returns the changed elements of each tensor. It returns nil if the tensors are not the same by name, type and shape, since a
// reader may then have to build its model anew.
func (v *version) since(old *version) []changes.Set {
	if old == nil || !maps.Equal(v.aliases, old.aliases) || !slices.EqualFunc(v.tensors, old.tensors, func(a, b tensor) bool {
		return a.Name == b.Name && a.Dtype == b.Dtype && slices.Equal(a.Shape, b.Shape) && a.To-a.From == b.To-b.From
	}) {
		return nil
	}
	logged := map[*file]changes.Summary{}
	for _, f := range v.files {
		if f.log != nil {
			logged[f] = f.log.Summary()
		}
	}
	changed := make([]changes.Set, len(v.tensors))
	_ = onAllCores(len(changed), func(i int) error {
		switch now, before := v.tensors[i], old.tensors[i]; {
		case now.file == before.file && now.From == before.From:
			changed[i] = logged[now.file].Within(now.From, now.To, now.width())
		case before.file.log == nil && !before.file.isDropped:
			changed[i] = changes.Between(before.bytes(), now.bytes(), now.width())
		default:
			changed[i] = changes.All()
		}
		return nil
	})
	return changed
}
