// Package backup keeps copies of the catalog on the hosts, and restores one when
// every control node is gone. The catalog holds the keys of all shards, so
// without it the hosts' contents are noise.
//
// A backup is the catalog's state cut into segments, each coded and encrypted
// like a bundle, and an index of the segments that every host gets. The index is
// sealed with a key derived from the cluster's, and is written last.
package backup

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"errors"
	"fmt"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/piece"
	"granary/internal/rpc"
)

const (
	format      = 1
	segmentSize = 32 << 20
	maxIndex    = 32 << 20

	// Reserved is the bit that marks a backup's pieces, in both Gen and Attempt.
	// The catalog never counts that high, so no sweep condemns them.
	Reserved = 1 << 63
)

// Pieces are named for their backup and their segment, which counts from 1.
func indexName(id uint64) piece.Name { return piece.Name{Gen: Reserved | id, Attempt: Reserved} }

func segmentAttempt(i int) uint64 { return Reserved | uint64(i+1) }

// index is all that is needed to read a backup.
type index struct {
	storage.Backup
	Hosts    []storage.Node
	Segments []storage.Generation
	Sums     [][sha256.Size]byte // of the segments; the first release wrote none
	// LastCommand is Meta.LastCommand as it stands in the backup. The first release wrote none.
	LastCommand uint64
}

func sealer(secret rpc.Secret) cipher.AEAD {
	key := secret.Derive("catalog backup")
	block, _ := aes.NewCipher(key[:])
	aead, _ := cipher.NewGCMWithRandomNonce(block)
	return aead
}

func (x index) seal(secret rpc.Secret) []byte {
	return sealer(secret).Seal([]byte{format}, nil, catalog.Marshal(x), []byte{format})
}

var errBadIndex = errors.New("the backup's index is damaged")

func openIndex(secret rpc.Secret, sealed []byte) (x index, err error) {
	if len(sealed) == 0 || sealed[0] != format {
		return x, fmt.Errorf("%w, or in an unknown format", errBadIndex)
	}
	plain, err := sealer(secret).Open(nil, nil, sealed[1:], sealed[:1])
	if err != nil {
		return x, fmt.Errorf("%w: %w", errBadIndex, err)
	}
	err = catalog.Unmarshal(plain, &x)
	return x, err
}
