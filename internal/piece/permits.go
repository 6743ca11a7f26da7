package piece

import (
	"bytes"
	"crypto/sha256"
	"io"
	"net/http"

	"granary/internal/rpc"
)

// Reserved is the bit that is set in both Gen and Attempt for the pieces of the catalog's backups. The catalog's
// own numbers never get that high, so it never condemns those pieces as strays.
const Reserved = 1 << 63

// permit refuses a GET or PUT that the caller's role does not allow: only a caller with the cluster's key may touch a
// backup's pieces, and gateways may write no shards. There is one further rule, which servePut enforces: only a caller
// with that key can replace a piece.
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
