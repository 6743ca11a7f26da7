package web

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"

	"granary/internal/catalog/files"
	"granary/internal/control/leaderapi"
	"granary/internal/gateway/ingest/ingesttest"
	"granary/internal/must"
)

func noisy(name string, seed byte) tensor { return tensor{name, "U8", ingesttest.Noise(seed, 1<<20)} }

func TestLargeTensorsAreDecidedAtTheirEnds(t *testing.T) {
	b := newBrowser(t)
	ann := b.User("ann")
	a, c, d := noisy("a", 1), noisy("c", 2), noisy("d", 3)
	first := b.commitLarge(ann, map[string][]byte{"model.safetensors": safetensorsOf(a, c, d)})
	c.data = slices.Clone(c.data)
	c.data[len(c.data)-1]++
	b.commitLarge(ann, map[string][]byte{
		"model.safetensors":                nil,
		"model-00001-of-00002.safetensors": safetensorsOf(a, c),
		"model-00002-of-00002.safetensors": safetensorsOf(d),
	})
	page := b.visit(200, "ann", "/ann/model/compare?base="+first, "")
	b.says(page, "<p>1 changed, 2 unchanged.</p>")
	if rows := tensorRow.FindAllStringSubmatch(page.Body.String(), -1); len(rows) != 1 || rows[0][1] != "c" {
		t.Errorf("the page lists %q", rows)
	}
}

func TestAShardThatIsCutShortLosesNoTensors(t *testing.T) {
	b := newBrowser(t)
	ann := b.User("ann")
	a, c, d := noisy("a", 1), noisy("c", 2), noisy("d", 3)
	first := b.commitLarge(ann, map[string][]byte{"model.safetensors": safetensorsOf(a, c, d)})
	b.commitLarge(ann, map[string][]byte{
		"model.safetensors":                nil,
		"model-00001-of-00002.safetensors": safetensorsOf(a),
		"model-00002-of-00002.safetensors": safetensorsOf(c, d)[:3<<19],
	})
	for _, query := range []string{"base=" + first, "base=main&head=" + first} {
		page := b.visit(200, "ann", "/ann/model/compare?"+query, "")
		b.says(page, "is not valid safetensors")
		b.says(page, "<p>1 unchanged.</p>")
	}
}

// deadHosts fails every read with an error that names a host.
type deadHosts struct{}

const hostAddress = "192.0.2.7:7000"

func (deadHosts) Read(context.Context, io.Writer, files.Located, int64, int64) error {
	return errors.New("dial tcp " + hostAddress + ": connection refused")
}

func TestPagesShowUsersNoAddressOfAHost(t *testing.T) {
	r := ingesttest.New(t)
	b := browseWith(r, deadHosts{})
	ann := b.User("ann")
	id := b.commitLarge(ann, map[string][]byte{"model.safetensors": safetensorsOf(noisy("a", 1)), "README.md": []byte(strings.Repeat("text\n", 2000))})
	for path, status := range map[string]int{"/ann/model/commit/" + id: 200, "/ann/model": 503} {
		page := b.visit(status, "ann", path, "")
		b.says(page, "could not finish the request")
		b.omits(page, hostAddress)
	}
}

func TestATensorWithAnotherShapeIsReshaped(t *testing.T) {
	b := newBrowser(t)
	ann := b.User("ann")
	first := b.commitLarge(ann, map[string][]byte{"model.safetensors": safetensorsOf(noisy("a", 1))})
	b.commitLarge(ann, map[string][]byte{"model.safetensors": safetensorsOf(tensor{"a", "I8", []byte("short")})})
	b.says(b.visit(200, "ann", "/ann/model/compare?base="+first, ""), "<p>1 reshaped.</p>")
}

func TestAPatchsSizeIsSaidToBeItsBundles(t *testing.T) {
	var b leaderapi.BundleInfo
	must.Do(json.Unmarshal([]byte(`{"state":"placed","size":1000,"patch":{"size":49}}`), &b))
	lines, _ := describeStorage([]leaderapi.BundleInfo{b})
	if text := lines[len(lines)-1].Text; !strings.Contains(text, "4.9% of their size. That includes any other files") {
		t.Errorf("it says %q", text)
	}
}
