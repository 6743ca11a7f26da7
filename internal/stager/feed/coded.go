package feed

// This file keeps what a stager has coded itself. Only that stager looks for it. Its key has a hash of the order in place of a
// bundle's, so it goes at the next cleanup pass, if not before.

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"time"
)

// Remember keeps some bytes, if there is room. seen is the latest command that the caller has heard of.
func (s *Store) Remember(k Key, coded []byte, seen uint64) {
	sum := binary.LittleEndian.AppendUint32(nil, k.checksum(coded))
	_ = s.put(k, int64(len(sum)+len(coded)), time.Now(), io.MultiReader(bytes.NewReader(sum), bytes.NewReader(coded)), func() uint64 { return seen })
}

// Recall returns what Remember has kept, or nil if that is gone or damaged.
func (s *Store) Recall(ctx context.Context, k Key) []byte {
	f, err := s.open(ctx, k)
	if err != nil {
		return nil
	}
	defer f.Close()
	kept, err := io.ReadAll(io.LimitReader(f, maxRecordLen))
	if err != nil || len(kept) < 4 || binary.LittleEndian.Uint32(kept) != k.checksum(kept[4:]) {
		return nil
	}
	return kept[4:]
}
