package checkpoint

// This file finds what one file's own bytes say of the checkpoint that it belongs to.

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"path"
	"regexp"
	"slices"

	"granary/internal/format/safetensors"
	"granary/internal/must"
)

// Finding is what a file's bytes say.
type Finding struct {
	Cut    bool     // the file was not written to its end
	Shards []string // the files that it names, if it is an index, relative to its folder
}

// Memory is about how many bytes the finding takes.
func (f Finding) Memory() (n int64) {
	const stringHeader = 16
	for _, name := range f.Shards {
		n += int64(stringHeader + len(name))
	}
	return n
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
	pickledShard   = regexp.MustCompile(`__\d{1,9}_\d{1,9}\.distcp`)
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
	}
	return Opaque
}

// NamesShards reports whether files of this kind list others.
func (k Kind) NamesShards() bool { return k == Index || k == Metadata }

// Examine reads as little of a file of this kind as it needs. It fails only if a read does.
func (k Kind) Examine(file io.ReaderAt, size int64) (f Finding, err error) {
	switch {
	case k == Opaque:
	case size == 0:
		f.Cut = k != Archive // other files have an archive's endings too, and may well be empty
	case k == Safetensors:
		f.Cut, err = safetensors.IsCut(file, size)
	case k == Archive:
		f.Cut, err = isCutArchive(file, size)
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

// isCutArchive reports whether a file starts as a zip archive, and lacks the record that ends one.
func isCutArchive(file io.ReaderAt, size int64) (bool, error) {
	const firstRecord, lastRecord, lastRecordSize, maxComment = "PK\x03\x04", "PK\x05\x06", 22, 1<<16 - 1
	if start, err := readRange(file, 0, min(size, int64(len(firstRecord)))); err != nil || string(start) != firstRecord {
		return false, err
	}
	end, err := readRange(file, max(size-lastRecordSize-maxComment, 0), size)
	for at := len(end) - lastRecordSize; at >= 0; at-- {
		record, comment := end[at:at+lastRecordSize], end[at+lastRecordSize:]
		if bytes.HasPrefix(record, []byte(lastRecord)) && int(binary.LittleEndian.Uint16(record[lastRecordSize-2:])) <= len(comment) {
			return false, err
		}
	}
	return true, err
}

// examineIndex finds no shards in JSON that only has the name of an index. The shards' numbers then decide.
func examineIndex(file io.ReaderAt, size int64) (Finding, error) {
	text, err := readRange(file, 0, size)
	shards, invalid := safetensors.ParseIndex(text, func(name string) error {
		if len(name) > maxShardName {
			return errors.New("a shard's name is too long")
		}
		return nil
	})
	return Finding{invalid != nil && !json.Valid(bytes.TrimPrefix(text, []byte("\ufeff"))), shards}, err
}

// examineMetadata only searches the pickle for names, and never runs it. It can have gigabytes, so it is read in blocks.
func examineMetadata(file io.ReaderAt, size int64) (f Finding, _ error) {
	const blockSize, overlap = 1 << 20, 64
	const protocol, stop = 0x80, '.' // a pickle's first and last instruction
	shards, isPickle := map[string]bool{}, false
	for at := int64(0); at < size; at += blockSize {
		block, err := readRange(file, at, min(at+blockSize+overlap, size))
		if err != nil {
			return f, err
		}
		if at == 0 {
			isPickle = len(block) > 1 && block[0] == protocol && 2 <= block[1] && block[1] <= 5
		}
		f.Cut = isPickle && block[len(block)-1] != stop
		for _, name := range pickledShard.FindAll(block, -1) {
			if len(shards) < maxDistributedShards {
				shards[string(name)] = true
			}
		}
	}
	f.Shards = slices.Sorted(maps.Keys(shards))
	return f, nil
}
