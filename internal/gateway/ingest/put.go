package ingest

import (
	"bytes"
	"context"
	"errors"
	"hash"
	"io"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/format/xet"
	"granary/internal/gateway/memory"
	"granary/internal/upload"
)

// Input is a file to be chunked by the hub.
type Input struct {
	Body io.Reader
	Size int64 // Body must yield exactly this much
	// SHA256 is the hash that the bytes must have. If it is zero, any bytes are accepted.
	SHA256 catalog.SHA256
	// Offset is where the bytes lie in a larger file, if they are a part of one.
	Offset int64

	whole hash.Hash // if set, the SHA-256 of that larger file, which is fed these bytes too
}

// Put chunks the inputs and records them as files, ready for a commit. Chunks that the user can
// already read are reused, and the others are packed into bundles that the inputs share.
func (s *Store) Put(ctx context.Context, to upload.Target, inputs ...Input) ([]files.FileInfo, error) {
	var total int64
	for _, in := range inputs {
		total += in.Size
		if in.Size < 0 || in.Size > upload.MaxFileSize {
			return nil, invalid("a file may have at most %d bytes", upload.MaxFileSize)
		}
	}
	return s.put(ctx, to, inputs, (*fileWriter).readBody, total)
}

// put is Put, except that fill supplies each file's chunks. No bundle gets more than total bytes, which bounds the
// memory.
func (s *Store) put(ctx context.Context, to upload.Target, inputs []Input, fill filler, total int64) ([]files.FileInfo, error) {
	if !memory.CouldRunTwo(ctx, PutMemory(total)) {
		total = min(total, xet.MaxBundleLen/2) // or one slow upload would hold up all the others on a small gateway
	}
	err := memory.Use(ctx, PutMemory(total))
	if err != nil {
		return nil, err
	}
	defer memory.Done(ctx, PutMemory(total))

	w := &writer{index: s.newIndex(to, total), packer: &packer{store: s, to: to, most: int(min(total, xet.MaxBundleDecoded))}, guessed: -1}
	if total > smallBody && total <= xet.MaxBundleLen/2 {
		// Allocate just enough, or the packer would take a buffer for the largest bundle.
		w.packer.body = make([]byte, 0, total+xet.FrameHeaderLen*xet.MaxBundleChunks)
	}
	fileList, runs := make([]*files.Located, len(inputs)), make([]pendingTerms, len(inputs))
	for i, in := range inputs {
		if fileList[i], runs[i], err = w.write(ctx, in, fill); err != nil {
			return nil, err
		}
	}
	if err := w.packer.finish(ctx); err != nil {
		return nil, err
	}
	infos := make([]files.FileInfo, len(fileList))
	for i, d := range fileList {
		d.Bundles, d.Terms = runs[i].terms(nil)
		for b := range d.Bundles {
			d.Sent.Add(b) // the client has sent every byte, also of the chunks that were reused
		}
		infos[i] = d.FileInfo
	}
	if err = s.record(ctx, to, fileList); catalog.CodeOf(err) == files.BundleMissing {
		// The client's next try will store those chunks instead of reusing them. So the catalog's refusal, which would
		// be final, is replaced by a plain error, which the client is told to retry.
		err = errors.New("cleanup took chunks that the upload meant to reuse")
	}
	return infos, err
}

// PutMemory is the memory that Put needs for inputs of this total size. It covers one bundle, the windows of bytes
// on their way into it, and the index of reusable chunks.
func PutMemory(total int64) int64 {
	body, buffers := total, int64(2*windowLen)
	if total <= smallBody {
		buffers = 2 * total
	}
	if total > xet.MaxBundleLen/2 {
		body = xet.MaxBundleLen
	}
	return body + min(3*total, 3*windowLen) + buffers + indexMemory/indexDivisor(total)
}

// PutBytes is Put for files that are in memory.
func (s *Store) PutBytes(ctx context.Context, to upload.Target, contents ...[]byte) ([]files.FileInfo, error) {
	inputs := make([]Input, len(contents))
	for i, b := range contents {
		inputs[i] = Input{Body: bytes.NewReader(b), Size: int64(len(b))}
	}
	return s.Put(ctx, to, inputs...)
}

func wrongSize(size int64) error {
	return invalid("the file changed during upload: it was announced with %d bytes, but a different number was sent; upload it again", size)
}
