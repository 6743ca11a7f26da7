// Package jsonobj walks the members of a JSON object that may be too large to decode as a whole.
package jsonobj

import (
	"bytes"
	"encoding/json"
	"errors"
)

// EachMember calls visit for each member of a JSON object. It goes one member at a time and copies no value, so
// millions of members take no more memory than one. It does not read what follows the object.
func EachMember(text []byte, visit func(name string, value []byte) error) error {
	dec := json.NewDecoder(bytes.NewReader(text))
	if first, err := dec.Token(); err != nil || first != json.Delim('{') {
		return errors.New("it does not hold a JSON object")
	}
	for dec.More() {
		name, err := dec.Token()
		if err != nil {
			return err
		}
		start := dec.InputOffset()
		if err := dec.Decode(new(skipped)); err != nil {
			return err
		}
		if err := visit(name.(string), bytes.TrimLeft(text[start:dec.InputOffset()], ": \t\r\n")); err != nil {
			return err
		}
	}
	_, err := dec.Token()
	return err
}

// skipped takes any JSON value and keeps none of it.
type skipped struct{}

func (*skipped) UnmarshalJSON([]byte) error { return nil }
