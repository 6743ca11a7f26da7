package trees

import (
	"slices"
	"testing"

	"granary/internal/catalog"
	"granary/internal/format/gitobj"
)

func FuzzTreeEntries(f *testing.F) {
	seed, _ := TreeEntries{
		{Name: "a", Kind: Inline, Oid: gitobj.Oid{1}, SHA256: catalog.SHA256{2}, Size: 3, Seq: 4},
		{Name: "b", Kind: Large, Xet: [32]byte{5}, Size: 1 << 40},
		{Name: "c/", Kind: Folder, Page: PageID{6}, Count: 7},
		{Name: "d", Kind: link, Page: PageID{8}},
	}.MarshalBinary()
	for _, n := range []int{0, 1, 4, 40, len(seed) - 1, len(seed)} {
		f.Add(seed[:n])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second TreeEntries
		if first.UnmarshalBinary(data) != nil {
			return
		}
		again, _ := first.MarshalBinary()
		if err := second.UnmarshalBinary(again); err != nil || !slices.Equal(first, second) {
			t.Fatalf("%v came back as %v (%v)", first, second, err)
		}
	})
}
