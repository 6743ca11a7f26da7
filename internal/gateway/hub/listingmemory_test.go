package hub

import (
	"bytes"
	"encoding/json"
	"testing"

	"granary/internal/must"
)

func TestAListIsEncodedAsPackageJSONWould(t *testing.T) {
	entries := []entryJSON{{Path: "<a>"}, {Path: "é\n", LFS: &lfsJSON{Size: 1}}, {}}
	for n := range len(entries) + 1 {
		if got, want := must.Get(marshalList(entries[:n])), must.Get(json.Marshal(entries[:n])); !bytes.Equal(got, want) {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}
