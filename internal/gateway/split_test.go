package gateway

import "testing"

func TestMemoryIsSplitWithinItsLimit(t *testing.T) {
	for memory := int64(768 << 20); memory < 1<<40; memory += memory / 7 {
		for _, cacheSize := range []int64{1 << 20, memory / 3, 100 * memory} {
			cache, uploads, patches, heap := SplitMemory(memory, cacheSize)
			if cache <= 0 || cache > cacheSize || patches < 0 || heap < leastHeap || cache+uploads+patches+heap+programSize != memory {
				t.Errorf("%d bytes with a cache of %d: %d, %d, %d and %d", memory, cacheSize, cache, uploads, patches, heap)
			}
		}
	}
}

// A step's patch is about a hundredth of its weights, and a quarter of the room is for borrowed blocks.
func TestTwoDefaultGatewaysHoldThePatchesOf140GB(t *testing.T) {
	if _, _, patches, _ := SplitMemory(8<<30, 100<<30); 2*(patches-patches/4) < 140e9/100 {
		t.Errorf("each has %d bytes", patches)
	}
}
