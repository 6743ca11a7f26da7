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
	"slices"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/piece"
	"granary/internal/rpc"
)

const (
	format      = 1
	segmentSize = 32 << 20
	maxIndex    = 32 << 20

	// Reserved is the bit that is set in the generation number of each piece of a backup.
	Reserved = piece.Reserved
)

// indexName names a backup's index. Each piece of a backup has the backup's id in place of a generation. In place of an
// attempt, the index has 0 and a shard has the number of its segment, counted from 1. Reserved is set in both.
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

// Key seals indexes. It comes from one of the cluster's secrets, and opens no node.
type Key struct {
	Key []byte `json:"key"`
	// Once its secret is retired, a key opens only the backups that there were then. Whoever has stolen it
	// can seal an index too, which must not be taken for the newest.
	Retired time.Time `json:"retired,omitzero"`
	LastID  uint64    `json:"last_id,omitempty"`
	// Others lists those of the backups whose ids are above LastID. They are of other histories, which number theirs apart.
	Others []Other `json:"others,omitempty"`
}

// KeyOf derives a secret's Key.
func KeyOf(secret rpc.Secret) Key {
	key := secret.Derive("catalog backup")
	return Key{Key: key[:]}
}

// Keys gives every Key that the cluster has had, starting with the one that seals.
type Keys func() []Key

func (k Key) sealer() cipher.AEAD {
	var key [32]byte
	copy(key[:], k.Key)
	block, _ := aes.NewCipher(key[:])
	aead, _ := cipher.NewGCMWithRandomNonce(block)
	return aead
}

func (x index) seal(keys Keys) []byte { return seal(keys, format, x) }

// seal encodes and encrypts an index or a note, after a byte that says which format it has.
func seal(keys Keys, first byte, content any) []byte {
	return keys()[0].sealer().Seal([]byte{first}, nil, catalog.Marshal(content), []byte{first})
}

var (
	errBadIndex   = errors.New("the backup's index is damaged")
	errRetiredKey = errors.New("sealed with a key that was retired before it")
)

// open is the reverse of seal. It returns the key that fitted.
func open(keys Keys, first byte, sealed []byte, content any) (Key, error) {
	if len(sealed) == 0 || sealed[0] != first {
		return Key{}, fmt.Errorf("%w, or in an unknown format", errBadIndex)
	}
	for _, key := range keys() {
		if plain, err := key.sealer().Open(nil, nil, sealed[1:], sealed[:1]); err == nil {
			return key, catalog.Unmarshal(plain, content)
		}
	}
	return Key{}, fmt.Errorf("%w, or sealed with another key", errBadIndex)
}

func openIndex(keys Keys, sealed []byte) (x index, _ error) {
	key, err := open(keys, format, sealed, &x)
	if err != nil || key.Retired.IsZero() {
		return x, err
	}
	if x.ID > key.LastID && !slices.Contains(key.Others, Other{x.ID, x.EarlierIDs}) {
		return index{}, fmt.Errorf("backup %d is %w", x.ID, errRetiredKey)
	}
	if x.Time.After(key.Retired) {
		x.Time = key.Retired
	}
	return x, nil
}
