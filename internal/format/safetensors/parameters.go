package safetensors

import (
	"encoding/json"
	"fmt"
	"math/bits"
)

// Limits of a header whose parameters are counted.
const (
	maxDtypes      = 64
	maxTensorEntry = 4 << 10
)

// Parameters counts tensors' elements by dtype.
type Parameters map[string]uint64

// CountParameters counts the elements of a header's tensors. It refuses a header that claims more elements than the
// file has bits.
func CountParameters(header []byte, fileSize int64) (Parameters, error) {
	counts, room := Parameters{}, 8*uint64(fileSize)
	err := eachTensor(header, func(name string, value []byte) error {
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
