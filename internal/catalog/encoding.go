package catalog

import (
	"fmt"

	"github.com/fxamacker/cbor/v2"
)

var (
	encMode, _ = cbor.EncOptions{Sort: cbor.SortCoreDeterministic, Time: cbor.TimeRFC3339Nano}.EncMode()
	decMode    = newDecMode(cbor.ExtraDecErrorNone)
	strictMode = newDecMode(cbor.ExtraDecErrorUnknownField)
)

func newDecMode(refused cbor.ExtraDecErrorCond) cbor.DecMode {
	mode, err := cbor.DecOptions{MaxArrayElements: 1 << 24, MaxMapPairs: 1 << 24, UTF8: cbor.UTF8DecodeInvalid, ExtraReturnErrors: refused}.DecMode()
	check(err)
	return mode
}

// Marshal encodes a row, request or result.
func Marshal(v any) []byte {
	b, err := encMode.Marshal(v)
	check(err)
	return b
}

// Unmarshal is the reverse of Marshal.
func Unmarshal(b []byte, v any) error { return decMode.Unmarshal(b, v) }

// UnmarshalFirst decodes the first of several values, and returns the bytes after it.
func UnmarshalFirst(b []byte, v any) ([]byte, error) { return decMode.UnmarshalFirst(b, v) }

// check panics on an error that a replica cannot carry on from, such as a failed disk or a row that cannot be decoded.
func check(err error) {
	if err != nil {
		panic(fmt.Errorf("catalog: %w", err))
	}
}
