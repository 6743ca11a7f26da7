package node

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"granary/internal/must"
	"granary/internal/rpc"
)

func TestAFileThatDoesNotFitChangesNothing(t *testing.T) {
	key, path := ClusterKey(rpc.NewSecret(), nil), filepath.Join(t.TempDir(), "key")
	for _, name := range []string{"host-0", "stager-0", "gateway-0"} {
		must.Do(key.For(name, 0).Replace(path))
		ring, good := must.Get(OpenKeyring(path, name)), must.Get(json.Marshal(key.Add().For(name, 0)))
		mixed := key.For(name, 0)
		mixed.Next = &Credentials{}
		for why, text := range map[string][]byte{
			"half written":         good[:len(good)/2],
			"another node's":       must.Get(json.Marshal(key.For(name+"1", 0))),
			"another cluster's":    must.Get(json.Marshal(ClusterKey(rpc.NewSecret(), nil).Add().For(name, 0))),
			"without its next key": must.Get(json.Marshal(mixed)),
		} {
			must.Do(os.WriteFile(path, text, 0o600))
			if _, err := ring.load(); err == nil || ring.loaded.Load().Uses != key.State().Uses || ring.Key().Rotating() {
				t.Errorf("%s took a file that is %s", name, why)
			}
		}
		must.Do(os.WriteFile(path, good, 0o600))
		if _, err := ring.load(); err != nil || !ring.Key().Rotating() {
			t.Errorf("%s did not take its next file: %v", name, err)
		}
	}
}

func TestNoFileHoldsASecretThatItDoesNotNeed(t *testing.T) {
	first := ClusterKey(rpc.NewSecret(), nil)
	switched := first.Add().Switch()
	retired := switched.Retire(time.Now(), 1)
	holds := func(key Key, secret []byte) bool {
		return bytes.Contains(must.Get(json.Marshal(key)), base64.StdEncoding.AppendEncode(nil, secret))
	}
	if !holds(switched, first.Secret) || holds(retired, first.Secret) || !holds(retired, first.Backups()[0].Key) {
		t.Error("a retired secret should leave only its key for backups")
	}
	for _, name := range []string{"host-0", "stager-0", "gateway-0"} {
		for _, key := range []Key{switched.For(name, 0), retired.For(name, 0)} {
			if slices.ContainsFunc([][]byte{first.Secret, retired.Secret, retired.Backups()[0].Key, retired.Backups()[1].Key}, func(s []byte) bool { return holds(key, s) }) {
				t.Errorf("the file of %s has a secret of the cluster", name)
			}
		}
	}
}
