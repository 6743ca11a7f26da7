package web

import (
	"encoding/binary"
	"fmt"
	"regexp"
	"strings"
	"testing"

	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/trees"
	"granary/internal/gateway/ingest/ingesttest"
	"granary/internal/upload"
)

type tensor struct {
	name, dtype string
	data        []byte
}

func safetensorsOf(tensors ...tensor) []byte {
	var entries []string
	var body []byte
	for _, t := range tensors {
		entries = append(entries, fmt.Sprintf(`%q:{"dtype":%q,"shape":[%d],"data_offsets":[%d,%d]}`, t.name, t.dtype, len(t.data), len(body), len(body)+len(t.data)))
		body = append(body, t.data...)
	}
	header := "{" + strings.Join(entries, ",") + "}"
	return append(append(binary.LittleEndian.AppendUint64(nil, uint64(len(header))), header...), body...)
}

// commitLarge commits large files, and deletes those that are nil.
func (b browser) commitLarge(to upload.Target, contents map[string][]byte) string {
	commit := committing.MakeCommit{User: to.User, Repo: to.Repo, Summary: "weights"}
	for path, data := range contents {
		change := trees.Change{Path: path}
		if data != nil {
			change.Kind, change.SHA256, change.Size = trees.Large, b.Push(to, data).SHA256, -1
		}
		commit.Changes = append(commit.Changes, change)
	}
	return ingesttest.Do(b.Rig, commit).ID.String()
}

var tensorRow = regexp.MustCompile(`(?s)<td class="name">(\S+) <small.*?class="badge[^>]*>(\w+)<`)

func TestTensorsAreFollowedAcrossShardsBetweenAnyTwoRevisions(t *testing.T) {
	b := newBrowser(t)
	ann := b.User("ann")
	b.User("bob")
	noise := func(name string, seed byte) tensor { return tensor{name, "U8", ingesttest.Noise(seed, 1<<20)} }
	first := b.commitLarge(ann, map[string][]byte{
		"model.safetensors": safetensorsOf(noise("trained", 1), noise("dropped", 2), noise("cast", 3), noise("frozen", 4), noise("last", 5)),
	})
	cast := noise("cast", 3)
	cast.dtype = "I8"
	b.commitLarge(ann, map[string][]byte{
		"model.safetensors":                nil,
		"model-00001-of-00002.safetensors": safetensorsOf(noise("<b>", 6), noise("trained", 7)),
		"model-00002-of-00002.safetensors": safetensorsOf(cast, noise("frozen", 4), noise("last", 5)),
		"broken.safetensors":               ingesttest.Noise(8, 2<<20),
	})
	b.write(ann, "main", "notes.txt", "later")

	page := b.visit(200, "ann", "/ann/model/compare?base="+first, "")
	var rows []string
	for _, row := range tensorRow.FindAllStringSubmatch(page.Body.String(), -1) {
		rows = append(rows, row[1]+" "+row[2])
	}
	if got := strings.Join(rows, ", "); got != "&lt;b&gt; added, dropped removed, cast retyped, trained changed" {
		t.Errorf("the page lists %s", got)
	}
	for _, text := range []string{"1 added, 1 removed, 1 retyped, 1 changed, 2 unchanged", "are not compared", "notes.txt"} {
		b.says(page, text)
	}
	b.says(b.visit(200, "ann", "/ann/model/compare?base=main&head=main", ""), "the same files")
	b.says(b.visit(404, "ann", "/ann/model/compare?base=mian", ""), `value="mian"`)
	b.omits(b.visit(404, "bob", "/ann/model/compare?base="+first, ""), "trained")
}
