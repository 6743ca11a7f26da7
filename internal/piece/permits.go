package piece

import (
	"bytes"
	"crypto/sha256"
	"io"
	"net/http"

	"granary/internal/rpc"
)

// Reserved is the bit that marks the pieces of the catalog's backups, in both Gen and Attempt.
// The catalog never counts that high, so no sweep condemns them.
const Reserved = 1 << 63

// permit refuses a piece that is not for the caller's role. Besides, only the cluster's key can replace a piece.
func permit(r *http.Request, name Name) error {
	switch from := rpc.From(r.Context()); {
	case from.Role == rpc.Control:
	case name.Gen&Reserved != 0:
		return from.Forbid("touch a backup")
	case from.Role == rpc.Gateway && r.Method == http.MethodPut && name.Index != Copy:
		return from.Forbid("write a shard")
	}
	return nil
}

var errTaken = rpc.Errorf(http.StatusConflict, "a piece of that name has other bytes")

// sameBytes reports whether both files can be read, and are equal.
func (s *Store) sameBytes(a, b string) bool {
	var sums [2][]byte
	for i, path := range []string{a, b} {
		f, err := s.fs.Open(path)
		if err != nil {
			return false
		}
		h := sha256.New()
		_, err = io.Copy(h, f)
		f.Close()
		if err != nil {
			return false
		}
		sums[i] = h.Sum(nil)
	}
	return bytes.Equal(sums[0], sums[1])
}
