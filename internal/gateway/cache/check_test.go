package cache

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"granary/internal/format/bundle"
	"granary/internal/must"
)

// spots are a byte of page 1 in each of the frames that it cuts, and one in between.
var spots = []int{0, PageLen / 2, PageLen - 1}

func TestPagesOfTheFirstReleaseAreNotServed(t *testing.T) {
	r := newRig(t)
	s, dir := r.store(PageLen), t.TempDir()
	wrong, k := slices.Clone(s.body), keyOf(s.ref, 0)
	wrong[5] ^= 1
	path := filepath.Join(dir, "pages-v1", fmt.Sprintf("%016x_%016x_0_%08x", k.gen, k.digest, bundle.Checksum(wrong)))
	must.Do(os.Mkdir(filepath.Dir(path), 0o700))
	must.Do(os.WriteFile(path, wrong, 0o600))
	r.joinAt(dir, MinSize).pull(s)
	r.await("the old folder is gone", func() bool { _, err := os.Stat(filepath.Dir(path)); return err != nil })
}

func TestPageThatChangesInMemoryIsNotServedAgain(t *testing.T) {
	r := newRig(t)
	n, s := r.join(256*mib), r.store(3*PageLen)
	for _, at := range spots {
		n.pullSlowly(s)
		n.locked(func() bool {
			for _, p := range n.memory.pages {
				p.checked = time.Now().Add(-trustedFor)
			}
			n.memory.pages[keyOf(s.ref, 1)].data[at] ^= 1
			n.memory.pages[keyOf(s.ref, tableIndex)].data[44] ^= 1
			return true
		})()
		n.pull(s)
	}
	r.wantSent(int64(len(s.body))) // the disk had the right bytes
}

func TestOwnerThatKnowsNoRouteIsPassedOver(t *testing.T) {
	r := newRig(t)
	nodes := r.joinMany(3, 256*mib)
	s := r.ownedBy(nodes[0], 4*PageLen)
	ignorant := func(w http.ResponseWriter, req *http.Request) http.ResponseWriter {
		if strings.HasPrefix(req.URL.Path, "/v1/") {
			t.Errorf("it was asked for %s", req.URL.Path)
		}
		req.URL.Path = "/unknown"
		return w
	}
	nodes[0].fault.Store(&ignorant)
	stampede(nodes[1:], s)
	r.wantSent(4 * PageLen)
}
