package e2e

import (
	"fmt"
	"testing"

	"granary/bench/checkpoint"
	"granary/internal/gateway/admin"
	"granary/test/cluster"
)

func TestAQuotaOnStoredBytesChargesAStepItsPatch(t *testing.T) {
	const size = 8 * mib
	c := start(t)
	granary(t, c, "quota", "admin", fmt.Sprint(2*size), "--stored")
	stored := func() int64 {
		var space admin.Space
		must(t, c.JSON(&space, "space", "admin", "--json"))
		return *space.Owners[0].StoredBytes
	}
	cp := newCheckpoint(t, size, 1)
	for range 4 {
		granary(t, c, "push", repo, contentsOf(t, cp).inFolder(t))
		cp = cp.Next(checkpoint.Step)
	}
	eventually(t, "four steps count as about one", func() bool { return stored() > size/2 && stored() < size*5/4 })

	granary(t, c, "push", "admin/other", contents{"a.bin": noise(1, size*3/2)}.inFolder(t))
	eventually(t, "the quota is full", func() bool { return stored() > 2*size })
	next := contentsOf(t, cp).inFolder(t)
	_, err := c.Granary("push", repo, next)
	refused(t, err, "of stored bytes is full")

	_, err = c.Client(cluster.Current).Python("import huggingface_hub as h; h.delete_repo('admin/other')")
	must(t, err)
	eventually(t, "there is room again", func() bool { return stored() < 2*size })
	granary(t, c, "push", repo, next)
}
