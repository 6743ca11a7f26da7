package examine

// This file tells whether safetensors and archives of torch hold one model. An archive has each tensor's bytes as a record of its
// own, and names them only in a pickle. So tensors are compared by their size and by a sample from their middle.

import (
	"archive/zip"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"path"
	"sync"

	"granary/internal/format/safetensors"
	"granary/internal/gateway/memory"
	"granary/internal/parallel"
)

const (
	// mostTensors is how many are compared of each format, and mostListed how many bytes of a file are read to find them.
	mostTensors, mostListed = 4096, 1 << 20
	// listingMemory covers what one list of mostListed bytes is decoded into.
	listingMemory = 16 * mostListed
	sampleSize    = 4 << 10
)

var errLongList = errors.New("the list of tensors is too long")

// Weights is a stored file, of which Send writes any range.
type Weights struct {
	Size int64
	Send func(w io.Writer, offset, length int64) error
}

// tensor is where one lies. Finding its start may take a read.
type tensor struct {
	file  io.ReaderAt
	size  int64
	start func() (int64, error)
}

// SameModel reports whether the safetensors and the archives have the same tensors. It is false for files that it cannot compare,
// and fails only if a read does.
func SameModel(ctx context.Context, safe, archives []Weights) (bool, error) {
	if err := memory.Use(ctx, listingMemory); err != nil {
		return false, err
	}
	defer memory.Done(ctx, listingMemory)
	ours, err := listTensors(ctx, safe, inSafetensors)
	if err != nil || len(ours) == 0 {
		return false, err
	}
	theirs, err := listTensors(ctx, archives, inArchive)
	if err != nil || len(theirs) == 0 {
		return false, err
	}
	wanted, err := sampleAll(ctx, ours)
	if err != nil {
		return false, err
	}
	found, err := sampleAll(ctx, theirs)
	return maps.Equal(wanted, found), err
}

// listTensors returns none if a file is in another format, or if there are too many.
func listTensors(ctx context.Context, files []Weights, list func(io.ReaderAt, int64) ([]tensor, error)) (all []tensor, _ error) {
	for _, f := range files {
		file := &listed{ranges: ranges{ctx: ctx, send: f.Send}, size: f.Size, left: mostListed, isListing: true}
		some, invalid := list(file, f.Size)
		file.isListing = false
		all = append(all, some...)
		if file.failure != nil || invalid != nil || len(all) > mostTensors {
			return nil, file.failure
		}
	}
	return all, nil
}

// listed is a file that a parser reads. While that lists its tensors, it limits the reads, and keeps a failed one apart from bad contents.
type listed struct {
	ranges
	size, left int64
	isListing  bool
	failure    error
}

// ReadAt implements io.ReaderAt.
func (l *listed) ReadAt(into []byte, offset int64) (int, error) {
	within := min(int64(len(into)), l.size-offset)
	if offset < 0 || within <= 0 {
		return 0, io.EOF
	}
	if l.isListing {
		l.left -= within
		if l.left < 0 {
			return 0, errLongList
		}
	}
	n, err := l.ranges.ReadAt(into[:within], offset)
	if err != nil && l.isListing {
		l.failure = err
	} else if err == nil && n < len(into) {
		err = io.EOF
	}
	return n, err
}

func inSafetensors(file io.ReaderAt, size int64) (all []tensor, _ error) {
	found, err := safetensors.ReadTensors(file, size)
	for _, t := range found {
		all = append(all, tensor{file, t.To - t.From, func() (int64, error) { return t.From, nil }})
	}
	return all, err
}

func inArchive(file io.ReaderAt, size int64) (all []tensor, _ error) {
	archive, err := zip.NewReader(file, size)
	if err != nil {
		return nil, err
	}
	for _, record := range archive.File {
		if path.Base(path.Dir(record.Name)) != "data" || record.UncompressedSize64 == 0 {
			continue
		} else if record.Method != zip.Store || record.UncompressedSize64 > uint64(size) {
			return nil, zip.ErrAlgorithm
		}
		all = append(all, tensor{file, int64(record.UncompressedSize64), record.DataOffset})
	}
	return all, nil
}

// sampleAll returns the tensors' digests as a set, since one format may have tied weights twice, and the other once.
func sampleAll(ctx context.Context, tensors []tensor) (map[string]bool, error) {
	var mu sync.Mutex
	digests := map[string]bool{}
	return digests, parallel.For(ctx, len(tensors), AtOnce, func(_ context.Context, i int) error {
		t := tensors[i]
		sample := make([]byte, min(t.size, sampleSize))
		start, err := t.start()
		if err == nil {
			_, err = t.file.ReadAt(sample, start+(t.size-int64(len(sample)))/2)
		}
		if errors.Is(err, zip.ErrFormat) || err == io.EOF { //nolint:errorlint // A failed read may wrap an EOF, and the file's end does not.
			sample, err = nil, nil // The record is damaged, and equals no tensor.
		}
		mu.Lock()
		defer mu.Unlock()
		digests[fmt.Sprint(t.size, sha256.Sum256(sample))] = true
		return err
	})
}
