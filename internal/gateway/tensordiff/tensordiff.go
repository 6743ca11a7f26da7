// Package tensordiff says which tensors differ between two versions of some safetensors files. It reads their headers, their
// bundles' chunk tables and the indexes of their patches. Of the weights it reads only what edges.go says.
package tensordiff

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"granary/internal/catalog/repos/trees"
	"granary/internal/format/bundle"
	"granary/internal/format/checkpoint"
	"granary/internal/format/pack"
	"granary/internal/format/safetensors"
	"granary/internal/gateway/api"
	"granary/internal/gateway/fileread"
	"granary/internal/gateway/memory"
	"granary/internal/gateway/reporead"
	"granary/internal/parallel"
)

// Verdict is what has happened to a tensor.
type Verdict string

// A tensor is Undecided if the only chunks of it that differ may do so because of its neighbours.
const (
	Added     Verdict = "added"
	Removed   Verdict = "removed"
	Reshaped  Verdict = "reshaped" // its shape, and perhaps its dtype
	Retyped   Verdict = "retyped"  // only its dtype
	Changed   Verdict = "changed"
	Undecided Verdict = "undecided"
	Unchanged Verdict = "unchanged"
)

// Verdicts lists all of them, the most notable first.
var Verdicts = []Verdict{Added, Removed, Reshaped, Retyped, Changed, Undecided, Unchanged}

// Version is a tensor in one file. It is zero on the side that lacks the tensor.
type Version struct {
	safetensors.Tensor
	Path string
	file *trees.TreeEntry
}

// Size is the tensor's length in bytes.
func (v Version) Size() int64 { return v.To - v.From }

// Tensor says how one tensor has changed.
type Tensor struct {
	Old, New Version
	Verdict  Verdict
	// Unmatched is how many of its bytes lie in chunks that differ. No others have changed.
	Unmatched int64
	// Patch is about how many bytes the hub stores for those, if it stores them all as a patch, and otherwise zero.
	Patch int64
	// OtherBase says that the patch is against another version than Old.
	OtherBase bool

	unmatched []span // where the Unmatched bytes lie, if it is Undecided
}

// Latest is the new version, or the old one if there is no other.
func (t Tensor) Latest() Version { return cmp.Or(t.New, t.Old) }

// Comparer compares files that are stored in a gateway's cluster.
type Comparer struct {
	Files *fileread.Reader
	// Index returns the index of a patched generation, and nil for a plain one.
	Index func(context.Context, bundle.Ref) (*pack.Index, error)

	viewer api.Viewer // is set by Compare
}

// Compare lists the tensors of the changed safetensors files, by Verdict and then in the files' order. It also says of each such
// file whether it was compared. It is not if one of its versions is malformed, and then no tensor of its set of shards is called added or removed.
func (c Comparer) Compare(repo reporead.Reader, viewer api.Viewer, changes []trees.Difference) (tensors []Tensor, compared map[string]bool, _ error) {
	c.viewer = viewer
	changes = slices.DeleteFunc(slices.Clone(changes), func(d trees.Difference) bool { return !checkpoint.IsSafetensors(d.Path) })
	const headersAtOnce = 8
	listed := make([][2][]Version, len(changes))
	valid := make([]bool, len(changes))
	err := parallel.For(repo.Request.Context(), len(changes), headersAtOnce, func(_ context.Context, i int) (err error) {
		d := &changes[i]
		if listed[i][0], err = list(repo, d.Path, &d.Old); err == nil {
			listed[i][1], err = list(repo, d.Path, &d.New)
		}
		valid[i] = err == nil
		if errors.Is(err, errMalformed) {
			return nil
		}
		return err
	})
	if err != nil {
		return nil, nil, err
	}
	var before, after []Version
	compared = map[string]bool{}
	incomplete := map[string]bool{}
	for i, d := range changes {
		compared[d.Path] = valid[i]
		if valid[i] {
			before, after = append(before, listed[i][0]...), append(after, listed[i][1]...)
		} else {
			incomplete[shardSet(d.Path)] = true
		}
	}
	tensors = slices.DeleteFunc(pair(before, after), func(t Tensor) bool {
		return (t.Old.file == nil || t.New.file == nil) && incomplete[shardSet(t.Latest().Path)]
	})
	if err := c.judge(repo, tensors); err != nil {
		return nil, nil, err
	}
	slices.SortStableFunc(tensors, func(a, b Tensor) int { return slices.Index(Verdicts, a.Verdict) - slices.Index(Verdicts, b.Verdict) })
	return tensors, compared, nil
}

var errMalformed = errors.New("not a safetensors file")

// list reads a file's header.
func list(repo reporead.Reader, path string, e *trees.TreeEntry) (out []Version, _ error) {
	if !e.IsFile() {
		return nil, nil
	}
	read, err := repo.Open(*e)
	if err != nil {
		return nil, err
	} else if e.Size <= safetensors.LengthSize {
		return nil, errMalformed
	}
	header := &headerReader{ctx: repo.Request.Context(), read: read}
	tensors, err := safetensors.ReadTensors(header, e.Size)
	if err != nil {
		return nil, cmp.Or(header.err, errMalformed)
	}
	for _, t := range tensors {
		out = append(out, Version{t, path, e})
	}
	return out, nil
}

// headerReader reserves memory for what is made of the bytes that it reads, and tells a failure to read from a bad header.
type headerReader struct {
	ctx  context.Context
	read reporead.Content
	err  error
}

func (h *headerReader) ReadAt(p []byte, offset int64) (int, error) {
	const memoryPerByte = 12
	h.err = memory.Use(h.ctx, memoryPerByte*int64(len(p)))
	if h.err == nil {
		h.err = h.read(bytes.NewBuffer(p[:0]), offset, int64(len(p)))
	}
	return len(p), h.err
}

// pair finds each tensor's old version by its name: in the same file, or else in another shard of the same set.
func pair(before, after []Version) []Tensor {
	tensors := make([]Tensor, len(after))
	for i, v := range after {
		tensors[i].New = v
	}
	taken := make([]bool, len(before))
	for _, place := range []func(string) string{func(path string) string { return path }, shardSet} {
		free := map[[2]string]int{}
		for i, v := range before {
			if !taken[i] {
				free[[2]string{place(v.Path), v.Name}] = i
			}
		}
		for i, t := range tensors {
			if j, ok := free[[2]string{place(t.New.Path), t.New.Name}]; ok && !taken[j] && t.Old.file == nil {
				tensors[i].Old, taken[j] = before[j], true
			}
		}
	}
	for i, v := range before {
		if !taken[i] {
			tensors = append(tensors, Tensor{Old: v})
		}
	}
	return tensors
}

// shardSet is the same for model.safetensors and all of model-00001-of-00002.safetensors and its like.
func shardSet(path string) string { return strings.ReplaceAll(checkpoint.ShardSet(path), "-of-", "") }

// judge gives each tensor its verdict. It has the chunks of only one old and one new file in memory at a time.
func (c Comparer) judge(repo reporead.Reader, tensors []Tensor) error {
	var versions []*Tensor
	for i := range tensors {
		switch t := &tensors[i]; {
		case t.Old.file == nil:
			t.Verdict = Added
		case t.New.file == nil:
			t.Verdict = Removed
		case t.Old.Dtype != t.New.Dtype && t.Old.Shape == t.New.Shape:
			t.Verdict = Retyped
		case t.Old.Identity != t.New.Identity || t.Old.Size() != t.New.Size():
			t.Verdict = Reshaped
		default:
			versions = append(versions, t)
		}
	}
	slices.SortStableFunc(versions, func(a, b *Tensor) int {
		return cmp.Or(strings.Compare(a.New.Path, b.New.Path), strings.Compare(a.Old.Path, b.Old.Path))
	})
	var old, now chunkList
	for _, t := range versions {
		if err := c.load(repo, &old, t.Old.file, false); err != nil {
			return err
		} else if err := c.load(repo, &now, t.New.file, true); err != nil {
			return err
		}
		t.judge(&old, &now)
	}
	readEdges(repo, tensors)
	for _, t := range versions {
		if t.Verdict != Changed {
			t.Patch, t.OtherBase = 0, false
		}
	}
	return nil
}
