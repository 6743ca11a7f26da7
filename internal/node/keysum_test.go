package node

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"granary/internal/must"
	"granary/internal/rpc"
)

func TestOneWrongCharacterNeverGivesAnotherKey(t *testing.T) {
	path := filepath.Join(t.TempDir(), "key")
	read := func(text []byte) (Key, error) {
		must.Do(os.WriteFile(path, text, 0o600))
		return readKey(path)
	}
	cluster := ClusterKey(rpc.NewSecret(), nil).Add().Switch().Retire(time.Now(), 7).Add()
	for _, key := range []Key{cluster, cluster.For("host-0", 3), cluster.For("gateway-0", 0)} {
		text := must.Get(json.Marshal(key))
		want := must.Get(read(text))
		for i := range text {
			damaged := bytes.Clone(text)
			damaged[i] ^= 1
			if got, err := read(damaged); err == nil && !reflect.DeepEqual(got, want) {
				t.Fatalf("a wrong character at %d was accepted in %s", i, damaged)
			}
		}

		fields := fieldsOf(text)
		fields["controls"] = "control-9=example:1"
		if _, err := read(must.Get(json.MarshalIndent(fields, "", "\t"))); err != nil {
			t.Errorf("after an edit of the controls, in another order: %v", err)
		}
		delete(fields, "checksum")
		if _, err := read(must.Get(json.Marshal(fields))); err != nil {
			t.Errorf("as an earlier release wrote it: %v", err)
		}
	}
}
