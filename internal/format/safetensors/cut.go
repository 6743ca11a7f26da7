package safetensors

import (
	"encoding/json"
	"io"
)

// maxHeader is the longest header that the format allows.
const maxHeader = 100_000_000

// IsCut reports whether a file of the given size was never written to its end: it ends before its header or one of its
// tensors does, or it starts with zeros. A file that starts as no safetensors file does is in another format, and is not cut.
func IsCut(file io.ReaderAt, size int64) (bool, error) {
	var start [LengthSize + 1]byte
	if size < int64(len(start)) {
		return true, nil
	} else if _, err := file.ReadAt(start[:], 0); err != nil {
		return false, err
	}
	length := HeaderLength(start[:])
	room := size - LengthSize - length
	if start[LengthSize] != '{' || length <= 0 || length > maxHeader {
		return length == 0, nil
	} else if room < 0 || length > maxListedHeader {
		return room < 0, nil
	}
	header, err := readHeader(file, size)
	if err != nil {
		return false, err
	}
	return eachTensor(header, func(_ string, entry []byte) error {
		var tensor struct {
			Offsets [2]int64 `json:"data_offsets"`
		}
		if json.Unmarshal(entry, &tensor) == nil && tensor.Offsets[1] > room {
			return io.ErrUnexpectedEOF
		}
		return nil
	}) != nil, nil
}
