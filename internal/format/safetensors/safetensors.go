// Package safetensors reads the header of a safetensors file, and the index of a checkpoint that is split into several
// such files.
//
// A file starts with the length of its header. The header is a JSON object that gives each tensor's dtype, its shape
// and the offsets of its bytes, which follow. No header is trusted. Each function checks the fields that it uses and
// ignores the others, so a file with bad offsets can still have its parameters counted.
package safetensors

import (
	"encoding/binary"

	"granary/internal/format/jsonobj"
)

// LengthSize is the size of the number that starts a file. The header follows it.
const LengthSize = 8

// metadataKey is the one member of a header that is no tensor.
const metadataKey = "__metadata__"

// HeaderLength decodes a file's first LengthSize bytes. The result is unchecked, and may be negative.
func HeaderLength(start []byte) int64 { return int64(binary.LittleEndian.Uint64(start)) }

// eachTensor calls visit with the name and the JSON of each tensor in a header.
func eachTensor(header []byte, visit func(name string, entry []byte) error) error {
	return jsonobj.EachMember(header, func(name string, entry []byte) error {
		if name == metadataKey {
			return nil
		}
		return visit(name, entry)
	})
}
