package files

// This file has the form in which a long list of terms is stored in bundles.

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"granary/internal/catalog"
)

// termListVersion is the first byte of a term list that is stored in bundles. The list follows in
// the catalog's encoding.
const termListVersion = 1

// EncodeTerms returns the bytes under which a long term list is stored.
func EncodeTerms(terms []Term) []byte {
	return append([]byte{termListVersion}, catalog.Marshal(terms)...)
}

// DecodeTerms is the reverse of EncodeTerms.
func DecodeTerms(raw []byte) (terms []Term, _ error) {
	list, err := skipVersion(raw)
	if err == nil {
		err = catalog.Unmarshal(list, &terms)
	}
	return terms, err
}

func skipVersion(raw []byte) ([]byte, error) {
	list, ok := bytes.CutPrefix(raw, []byte{termListVersion})
	if !ok {
		return nil, fmt.Errorf("the term list has version %v, which this release cannot read", raw[:min(len(raw), 1)])
	}
	return list, nil
}

// DecodeSomeTerms decodes the whole terms in a part of a stored list, and says how many bytes it has used. The part must
// begin at the start of the list, or where an earlier call left off.
func DecodeSomeTerms(part []byte, atStart bool) (terms []Term, used int, err error) {
	rest := part
	if atStart {
		if rest, err = skipListHead(part); err != nil {
			return nil, 0, err
		}
	}
	for len(rest) > 0 {
		var t Term
		after, err := catalog.UnmarshalFirst(rest, &t)
		if errors.Is(err, io.ErrUnexpectedEOF) && len(terms) > 0 {
			break
		} else if err != nil {
			return nil, 0, err
		}
		terms, rest = append(terms, t), after
	}
	return terms, len(part) - len(rest), nil
}

// skipListHead drops the version, and the head of the CBOR array.
func skipListHead(raw []byte) ([]byte, error) {
	const array, inOneByte, inEightBytes = 0x80, 0x98, 0x9b // the head's first byte says where the length is
	list, err := skipVersion(raw)
	if err != nil {
		return nil, err
	}
	if len(list) == 0 || list[0] < array || list[0] > inEightBytes {
		return nil, errors.New("the term list is not an array")
	}
	head := 1
	if list[0] >= inOneByte {
		head += 1 << (list[0] - inOneByte)
	}
	return list[min(head, len(list)):], nil
}
