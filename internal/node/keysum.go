package node

// A key file has a checksum, since most of its values are random, and would be taken for good with a wrong character.

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"maps"

	"granary/internal/must"
)

// MarshalJSON gives the text of the key's file.
func (k Key) MarshalJSON() ([]byte, error) {
	type plain Key
	text, err := json.Marshal(plain(k))
	if err != nil {
		return nil, err
	}
	return json.Marshal(struct {
		plain
		Checksum string `json:"checksum"`
	}{plain(k), checksumOf(fieldsOf(text))})
}

// isIntact reports whether the text of a key file matches its checksum. Earlier releases wrote none.
func isIntact(text []byte) bool {
	fields := fieldsOf(text)
	stated, has := fields["checksum"]
	return !has || stated == checksumOf(fields)
}

// fieldsOf parses a JSON object, so that its spacing and its order do not matter.
func fieldsOf(object []byte) (fields map[string]any) {
	must.Do(json.Unmarshal(object, &fields))
	return fields
}

// checksumOf leaves out the field that operators edit.
func checksumOf(fields map[string]any) string {
	fields = maps.Clone(fields)
	delete(fields, "controls")
	delete(fields, "checksum")
	sum := sha256.Sum256(must.Get(json.Marshal(fields)))
	return hex.EncodeToString(sum[:8])
}
