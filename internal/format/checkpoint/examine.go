package checkpoint

// This file finds what one file's own bytes say of the checkpoint that it belongs to.

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"path"
	"regexp"
	"slices"

	"granary/internal/format/safetensors"
	"granary/internal/must"
)

// Finding is what a file's bytes say.
type Finding struct {
	Cut     bool     // the file was not written to its end
	Shards  []string // the files that it names, if it is an index, relative to its folder
	Lengths []int64  `cbor:",omitzero"` // how long each of those must be, if it says
	// Size is that of a shard of torch.distributed, if Measured.
	Size     int64 `cbor:",omitzero"`
	Measured bool  `cbor:",omitzero"`
}

// Memory is about how many bytes the finding takes.
func (f Finding) Memory() (n int64) {
	const stringHeader = 16
	for _, name := range f.Shards {
		n += int64(stringHeader + len(name))
	}
	return n + 8*int64(len(f.Lengths))
}

// Kind is a format whose bytes can be examined.
type Kind uint8

// The kinds. Nodes send each other these numbers.
const (
	Opaque      Kind = iota // any other format, whose bytes say nothing
	Safetensors             // its header gives its length
	Archive                 // it may be a zip archive, as torch.save writes, which has its directory at its end
	Index                   // such as model.safetensors.index.json
	Metadata                // the index of a checkpoint of torch.distributed, which is a pickle
	Archives                // a shard of such a checkpoint, which is one zip archive after another
	State                   // a trainer's state in JSON
)

const (
	// MaxIndexSize is the size of the largest Index that is read.
	MaxIndexSize = 64 << 20
	// maxShardName and maxDistributedShards bound a Finding.
	maxShardName, maxDistributedShards = 255, 1 << 16

	distributedShard = ".distcp"
)

var (
	archiveEndings = []string{".pt", ".pth", ".ckpt", ".npz", ".zip", ".keras", ".tar", ".bin"}
	metadataName   = regexp.MustCompile(`^(__\d+)?\.metadata$`)
)

// KindOf returns the kind that a file has by its name.
func KindOf(name string) Kind {
	switch ending := path.Ext(name); {
	case ending == ".safetensors":
		return Safetensors
	case slices.Contains(archiveEndings, ending):
		return Archive
	case ending == ".metadata" && metadataName.MatchString(path.Base(name)):
		return Metadata
	case isIndex(name):
		return Index
	case ending == distributedShard:
		return Archives
	case ending == ".json" && ChangesAtEachStep(name):
		return State
	}
	return Opaque
}

// NamesShards reports whether files of this kind list others.
func (k Kind) NamesShards() bool { return k == Index || k == Metadata }

// Examine reads as little of a file of this kind as it needs. It fails only if a read does.
func (k Kind) Examine(file io.ReaderAt, size int64) (f Finding, err error) {
	if k == Archives {
		f.Size, f.Measured = size, true
	}
	switch {
	case k == Opaque:
	case size == 0:
		f.Cut = k != Archive && k != Archives // other files have an archive's endings too, and may well be empty
	case k == Safetensors:
		f.Cut, err = safetensors.IsCut(file, size)
	case k == Archive:
		f.Cut, err = isCutArchive(file, size)
	case k == Archives:
		f.Cut, err = isCutSeries(file, size)
	case k == State:
		f.Cut, err = isCutJSON(file, size)
	case k == Index && size <= MaxIndexSize:
		return examineIndex(file, size)
	case k == Metadata:
		return examineMetadata(file, size)
	}
	return f, err
}

// ExamineBytes is Examine for a file that is in memory.
func (k Kind) ExamineBytes(file []byte) Finding {
	return must.Get(k.Examine(bytes.NewReader(file), int64(len(file))))
}

func readRange(file io.ReaderAt, from, to int64) ([]byte, error) {
	part := make([]byte, to-from)
	_, err := file.ReadAt(part, from)
	return part, err
}

// isCutJSON reports whether a text ends inside a string or a pair of brackets. It is not parsed, since Python writes a loss
// of NaN in a way that JSON does not allow.
func isCutJSON(file io.ReaderAt, size int64) (bool, error) {
	text := inBlocks(file, size)
	var open int
	var inString, escaped bool
	for {
		switch c, err := text.ReadByte(); {
		case isEnd(err):
			return inString || open > 0, nil
		case err != nil:
			return false, err
		case escaped:
			escaped = false
		case c == '"':
			inString = !inString
		case inString:
			escaped = c == '\\'
		case c == '{' || c == '[':
			open++
		case c == '}' || c == ']':
			open--
		}
	}
}

// examineIndex finds no shards in JSON that only has the name of an index. The shards' numbers then decide.
func examineIndex(file io.ReaderAt, size int64) (Finding, error) {
	const sidecarStart = "\x00\x05\x16\x07" // see IsSidecar
	text, err := readRange(file, 0, size)
	if bytes.HasPrefix(text, []byte(sidecarStart)) {
		return Finding{}, err
	}
	shards, invalid := safetensors.ParseIndex(text, func(name string) error {
		if len(name) > maxShardName {
			return errors.New("a shard's name is too long")
		}
		return nil
	})
	return Finding{Cut: invalid != nil && !json.Valid(bytes.TrimPrefix(text, []byte("\ufeff"))), Shards: shards}, err
}

func inBlocks(file io.ReaderAt, size int64) *bufio.Reader {
	const blockSize = 1 << 20
	return bufio.NewReaderSize(io.NewSectionReader(failing{file}, 0, size), int(min(size, blockSize)))
}

// isEnd reports whether a reader from inBlocks has come to the file's end.
func isEnd(err error) bool { return errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) }

// failing keeps a broken connection from passing for the end of a file.
type failing struct{ io.ReaderAt }

// ReadAt implements io.ReaderAt, for ranges within the file.
func (f failing) ReadAt(into []byte, offset int64) (int, error) {
	n, err := f.ReaderAt.ReadAt(into, offset)
	if n == len(into) {
		return n, nil
	} else if err == nil || isEnd(err) {
		err = errors.New("a read of the file ended early")
	}
	return n, err
}
