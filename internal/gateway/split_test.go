package gateway

import "testing"

func TestMemoryIsSplitWithinItsLimit(t *testing.T) {
	for memory := int64(768 << 20); memory < 1<<40; memory += memory / 7 {
		for _, cacheSize := range []int64{1 << 20, memory / 3, 100 * memory} {
			cache, uploads, heap := SplitMemory(memory, cacheSize)
			if cache <= 0 || cache > cacheSize || heap < leastHeap || cache+uploads+heap+programSize != memory {
				t.Errorf("%d bytes with a cache of %d: %d, %d and %d", memory, cacheSize, cache, uploads, heap)
			}
		}
	}
}
