package weights

// This file says which of a commit's files are its model.

import (
	"context"
	"crypto/sha256"
	"fmt"
	"path"
	"slices"

	"granary/internal/client/hubapi"
	"granary/internal/client/pull/folder"
	"granary/internal/format/checkpoint"
)

// The names that loaders look for.
const (
	singleName = "model.safetensors"
	indexName  = singleName + ".index.json"
)

// Include and Exclude are the patterns that a pull into a Copy must have.
var Include, Exclude = []string{"*.safetensors", indexName}, []string{"*/*"}

// index is the shards that the index with this SHA-256 names.
type index struct {
	sum    string
	shards []string
}

// choose returns the files that a loader would open, which are all of them unless the commit has one of the usual names. An upload
// may leave an earlier form of the model behind, so of the single file and the index's shards it takes those that were written last.
func (c *Copy) choose(ctx context.Context, rev folder.Revision) ([]hubapi.File, error) {
	only := func(names ...string) []hubapi.File {
		return slices.DeleteFunc(slices.Clone(rev.Chosen), func(e hubapi.File) bool { return !slices.Contains(names, e.Path) })
	}
	single, indexes := only(singleName), only(indexName)
	if len(indexes) > 0 {
		if err := c.readIndex(ctx, rev.Commit, indexes[0]); err != nil {
			return nil, err
		}
		shards := only(c.index.shards...)
		if len(single) == 0 || slices.ContainsFunc(shards, func(e hubapi.File) bool { return e.Written > single[0].Written }) {
			return append(shards, indexes...), nil
		}
	}
	if len(single) > 0 {
		return single, nil
	}
	return slices.DeleteFunc(slices.Clone(rev.Chosen), func(e hubapi.File) bool { return checkpoint.IsSidecar(e.Path) }), nil
}

func (c *Copy) readIndex(ctx context.Context, commit string, e hubapi.File) error {
	if c.index.sum == e.SHA256 {
		return nil
	} else if e.Size > checkpoint.MaxIndexSize {
		return fmt.Errorf("%q has %d bytes, and the most is %d", e.Path, e.Size, checkpoint.MaxIndexSize)
	}
	text, err := c.hub.ReadFile(ctx, commit, e)
	if err != nil {
		return err
	} else if fmt.Sprintf("%x", sha256.Sum256(text)) != e.SHA256 {
		return fmt.Errorf("%q does not have the SHA-256 that the hub lists for it", e.Path)
	}
	shards := checkpoint.Index.ExamineBytes(text).Shards
	if len(shards) == 0 || slices.ContainsFunc(shards, func(name string) bool { return path.Base(name) != name || path.Ext(name) != ".safetensors" }) {
		return fmt.Errorf("%q must name safetensors files that lie beside it", e.Path)
	}
	c.index = index{e.SHA256, shards}
	return nil
}
