package hub

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/bits"
	"slices"
	"sync"

	"granary/internal/catalog/repos/browsing"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/gateway/api"
	"granary/internal/parallel"
)

// checkpointNames lists the files in which libraries look for weights, in the order that they try
// them. Each may instead be split into several files, which NAME.index.json lists.
var checkpointNames = []string{"model.safetensors", "diffusion_pytorch_model.safetensors"}

// Limits of one checkpoint.
const (
	maxWeightFiles = 1024
	maxHeaderBytes = 128 << 20
	maxDtypes      = 64
	maxTensorEntry = 4 << 10
	headersAtOnce  = 8
)

// parameters counts tensors' elements by dtype.
type parameters map[string]uint64

// weightsHeader is the summary of one safetensors file.
type weightsHeader struct {
	Counts parameters
	Length int
}

// safetensors counts a revision's parameters. It returns nil if the revision has no checkpoint.
func (d *digests) safetensors(c Contents, at revisions.Commit) (json.RawMessage, error) {
	key := fmt.Sprintf("checkpoint %d %x", c.Repo, at.Root)
	if kept, ok := d.kept.LookUp(key); ok {
		return kept, nil
	}
	files, err := d.weightFiles(c, at)
	if len(files) == 0 {
		return nil, err
	}
	var out struct {
		Parameters  parameters `json:"parameters"`
		Total       uint64     `json:"total"`
		FileSize    int64      `json:"totalFileSize"`
		headerBytes int
	}
	out.Parameters = parameters{}
	var mu sync.Mutex
	err = parallel.For(c.Request.Context(), len(files), headersAtOnce, func(_ context.Context, i int) error {
		e := files[i]
		h, err := digest(d, c, e, "header", findHeader, func(text []byte) (weightsHeader, error) {
			counts, err := countParameters(text, e.Size)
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
	d.kept.Keep(key, body)
	return body, err
}

func (d *digests) weightFiles(c Contents, at revisions.Commit) ([]trees.TreeEntry, error) {
	for _, name := range checkpointNames {
		if e, err := c.Stat(at, name); err != nil {
			return nil, err
		} else if e.IsFile() {
			return []trees.TreeEntry{e}, nil
		}
		index, err := c.Stat(at, name+".index.json")
		if err != nil {
			return nil, err
		} else if !index.IsFile() {
			continue
		}
		paths, err := digest(d, c, index, "index", wholeFile, parseIndex)
		if err != nil {
			return nil, err
		}
		found, err := api.Fresh(c.Lookup, browsing.GetPaths{Repo: c.Repo, Rev: at.ID.String(), Paths: paths})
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

// parseIndex returns the files that an index names, once each.
func parseIndex(text []byte) ([]string, error) {
	paths := map[string]bool{}
	err := eachMember(text, func(name string, weightMap []byte) error {
		if name != "weight_map" {
			return nil
		}
		return eachMember(weightMap, func(_ string, value []byte) error {
			var path string
			if err := json.Unmarshal(value, &path); err != nil {
				return err
			}
			paths[path] = true
			if len(paths) > maxWeightFiles {
				return fmt.Errorf("it names more than %d files", maxWeightFiles)
			}
			return trees.CheckPath(path)
		})
	})
	if err != nil {
		return nil, err
	} else if len(paths) == 0 {
		return nil, errors.New("its weight_map names no file")
	}
	return slices.Sorted(maps.Keys(paths)), nil
}

// findHeader reads the number that starts a safetensors file, which is the length of the JSON after it.
func findHeader(e trees.TreeEntry, read content) (offset, length int64, _ error) {
	const prefix = 8
	if e.Size < prefix {
		return 0, 0, nil
	}
	var b bytes.Buffer
	if err := read(&b, 0, prefix); err != nil {
		return 0, 0, err
	}
	return prefix, int64(binary.LittleEndian.Uint64(b.Bytes())), nil
}

// countParameters refuses a header that claims more elements than the file has bits.
func countParameters(header []byte, fileSize int64) (parameters, error) {
	counts, room := parameters{}, 8*uint64(fileSize)
	err := eachMember(header, func(name string, value []byte) error {
		if name == "__metadata__" {
			return nil
		}
		var tensor struct {
			Dtype string
			Shape []uint64
		}
		if len(value) > maxTensorEntry || json.Unmarshal(value, &tensor) != nil || tensor.Dtype == "" || len(tensor.Dtype) > 32 || tensor.Shape == nil {
			return fmt.Errorf("the tensor %.100q has no valid dtype and shape", name)
		}
		n, overflow := uint64(1), false
		for _, length := range tensor.Shape {
			high, low := bits.Mul64(n, length)
			n, overflow = low, overflow || high != 0
		}
		if overflow || n > room {
			return fmt.Errorf("the tensor %.100q does not fit in the file", name)
		}
		room -= n
		counts[tensor.Dtype] += n
		if len(counts) > maxDtypes {
			return fmt.Errorf("it has more than %d dtypes", maxDtypes)
		}
		return nil
	})
	return counts, err
}
