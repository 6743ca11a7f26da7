package modelinfo

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"sync"

	"granary/internal/catalog/repos/browsing"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/safetensors"
	"granary/internal/gateway/api"
	"granary/internal/gateway/reporead"
	"granary/internal/parallel"
)

// checkpointNames lists the files in which libraries look for weights, in the order that they try
// them. Each may instead be split into several files, which NAME.index.json lists.
var checkpointNames = []string{"model.safetensors", "diffusion_pytorch_model.safetensors"}

const (
	maxHeaderBytes = 128 << 20 // of all the files of one checkpoint
	headersAtOnce  = 8
)

// weightsHeader is the summary of one safetensors file.
type weightsHeader struct {
	Counts safetensors.Parameters
	Length int
}

// Parameters counts a revision's parameters, and returns the Hub API's field `safetensors`. It returns nil if the
// revision has no checkpoint.
func (c *Cache) Parameters(repo reporead.Reader, at revisions.Commit) (json.RawMessage, error) {
	key := fmt.Sprintf("checkpoint %d %x", repo.Repo, at.Root)
	if cached, ok := c.summaries.LookUp(key); ok {
		return cached, nil
	}
	files, err := c.weightFiles(repo, at)
	if len(files) == 0 {
		return nil, err
	}
	var out struct {
		Parameters  safetensors.Parameters `json:"parameters"`
		Total       uint64                 `json:"total"`
		FileSize    int64                  `json:"totalFileSize"`
		headerBytes int
	}
	out.Parameters = safetensors.Parameters{}
	var mu sync.Mutex
	err = parallel.For(repo.Request.Context(), len(files), headersAtOnce, func(_ context.Context, i int) error {
		e := files[i]
		h, err := summarise(c, repo, e, "header", findHeader, func(text []byte) (weightsHeader, error) {
			counts, err := safetensors.CountParameters(text, e.Size)
			return weightsHeader{counts, len(text)}, err
		})
		mu.Lock()
		defer mu.Unlock()
		for dtype, n := range h.Counts {
			out.Parameters[dtype] += n
			out.Total += n
		}
		out.FileSize += e.Size
		out.headerBytes += h.Length
		if out.headerBytes > maxHeaderBytes {
			return malformed("the checkpoint", fmt.Sprintf("its headers are longer than %d bytes", maxHeaderBytes))
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	body, err := json.Marshal(out)
	c.summaries.Keep(key, body)
	return body, err
}

// weightFiles finds the files of a revision's checkpoint, if it has one.
func (c *Cache) weightFiles(repo reporead.Reader, at revisions.Commit) ([]trees.TreeEntry, error) {
	for _, name := range checkpointNames {
		if e, err := repo.Stat(at, name); err != nil {
			return nil, err
		} else if e.IsFile() {
			return []trees.TreeEntry{e}, nil
		}
		index, err := repo.Stat(at, name+".index.json")
		if err != nil {
			return nil, err
		} else if !index.IsFile() {
			continue
		}
		paths, err := summarise(c, repo, index, "index", wholeFile, func(text []byte) ([]string, error) {
			return safetensors.ParseIndex(text, trees.CheckPath)
		})
		if err != nil {
			return nil, err
		}
		found, err := api.Fresh(repo.Lookup, browsing.GetPaths{Repo: repo.Repo, Rev: at.ID.String(), Paths: paths})
		files := make([]trees.TreeEntry, len(found))
		for i, info := range found {
			files[i] = info.Entry
			if !info.Entry.IsFile() {
				return nil, malformed(index.Name, fmt.Sprintf("it names %q, which this revision lacks", paths[i]))
			}
		}
		return files, err
	}
	return nil, nil
}

// findHeader is the partFinder of a safetensors file's header.
func findHeader(e trees.TreeEntry, read reporead.Content) (offset, length int64, _ error) {
	if e.Size < safetensors.LengthSize {
		return 0, 0, nil
	}
	var start bytes.Buffer
	if err := read(&start, 0, safetensors.LengthSize); err != nil {
		return 0, 0, err
	}
	return safetensors.LengthSize, safetensors.HeaderLength(start.Bytes()), nil
}
