package safetensors

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"

	"granary/internal/format/jsonobj"
)

// maxListedHeader is the longest header that ReadTensors accepts, since it keeps every tensor in memory. That is
// about 300,000 tensors.
const maxListedHeader = 32 << 20

// Identity is what makes a tensor in one file a version of a tensor in another.
type Identity struct{ Name, Dtype, Shape string }

// Tensor is the bytes [From, To) of a file.
type Tensor struct {
	Identity
	From, To int64
}

// Entry is what a header says of a tensor, which is the bytes [From, To) of the file.
type Entry struct {
	Name, Dtype string
	Shape       []int64
	From, To    int64
}

// ReadTensors lists the tensors of a file of the given size in the file's order, without the empty ones. It refuses
// what ReadEntries does.
func ReadTensors(file io.ReaderAt, size int64) (tensors []Tensor, _ error) {
	entries, _, err := ReadEntries(file, size)
	for _, e := range entries {
		if e.From < e.To {
			tensors = append(tensors, Tensor{Identity{e.Name, e.Dtype, fmt.Sprint(e.Shape)}, e.From, e.To})
		}
	}
	return tensors, err
}

// ReadEntries lists all the tensors of a file of the given size in the file's order, and returns the texts of its metadata. It
// refuses tensors that overlap or lie outside the file.
func ReadEntries(file io.ReaderAt, size int64) (all []Entry, metadata map[string]string, _ error) {
	header, err := readHeader(file, size)
	if err != nil {
		return nil, nil, err
	}
	entries := map[string][]byte{} // of two tensors with one name, the later counts
	err = jsonobj.EachMember(header, func(name string, entry []byte) error {
		entries[name] = entry
		return nil
	})
	if err != nil || !json.Valid(header) {
		return nil, nil, errors.New("the safetensors header is not a JSON object")
	}
	_ = json.Unmarshal(entries[metadataKey], &metadata) // There may be none, and the tensors are of use whatever it is.
	delete(entries, metadataKey)
	start := int64(LengthSize + len(header))
	for name, entry := range entries {
		var e struct {
			Dtype   string   `json:"dtype"`
			Shape   []int64  `json:"shape"`
			Offsets [2]int64 `json:"data_offsets"`
		}
		if json.Unmarshal(entry, &e) != nil || e.Offsets[0] < 0 || e.Offsets[0] > e.Offsets[1] || e.Offsets[1] > size-start {
			return nil, nil, fmt.Errorf("the tensor %.100q does not lie in its file", name)
		}
		all = append(all, Entry{name, e.Dtype, e.Shape, start + e.Offsets[0], start + e.Offsets[1]})
	}
	slices.SortFunc(all, func(a, b Entry) int { return cmp.Compare(a.From, b.From) })
	end := start
	for _, e := range all {
		if e.From == e.To {
			continue
		} else if e.From < end {
			return nil, nil, fmt.Errorf("the tensor %.100q overlaps another", e.Name)
		}
		end = e.To
	}
	return all, metadata, nil
}

func readHeader(file io.ReaderAt, size int64) ([]byte, error) {
	var start [LengthSize]byte
	if _, err := file.ReadAt(start[:], 0); err != nil {
		return nil, err
	}
	length := HeaderLength(start[:])
	if length <= 0 || length > min(maxListedHeader, size-LengthSize) {
		return nil, errors.New("the file has no safetensors header")
	}
	header := make([]byte, length)
	_, err := file.ReadAt(header, LengthSize)
	return header, err
}
