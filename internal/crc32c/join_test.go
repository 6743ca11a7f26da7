package crc32c

import (
	"math/rand/v2"
	"testing"
)

func TestJoinedChecksumsAreThatOfTheWhole(t *testing.T) {
	data := make([]byte, 300_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	for _, cut := range []int{0, 1, 777, 1 << 16, len(data) - 1, len(data)} {
		if Join(Update(0, data[:cut]), Update(0, data[cut:]), int64(len(data)-cut)) != Update(0, data) {
			t.Errorf("a cut at %d gives another checksum", cut)
		}
	}
}
