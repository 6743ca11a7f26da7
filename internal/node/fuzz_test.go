package node

import (
	"cmp"
	"encoding/json"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"strconv"
	"strings"
	"testing"

	"granary/internal/must"
	"granary/internal/rpc"
)

func FuzzSize(f *testing.F) {
	for _, seed := range []string{"512MiB", "1.5 TB", "7", "8EiB", "9223372036854775807", "1,5GB", "1.500GB", "4Gb"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var got Size
		if got.UnmarshalText([]byte(text)) != nil {
			return
		}
		text = strings.ToLower(text)
		digits := strings.TrimRight(text, " kmgtpeib")
		want, base := must.Get(strconv.ParseFloat(digits, 64)), 1000.0
		if strings.Contains(text, "i") {
			base = 1024
		}
		for range strings.IndexAny("kmgtpe", text) + 1 {
			want *= base
		}
		if math.Abs(float64(got)-want) > 1+want/1e12 {
			t.Fatalf("got %d, want %f", got, want)
		}
	})
}

// A running node finds its key file changed to anything.
func FuzzKeyFile(f *testing.F) {
	cluster, names := ClusterKey(rpc.Secret{1}, nil), []string{"control-0", "stager-0", "gateway-0", "host-0"}
	keyOf := func(k Key, name string) []byte {
		if name != names[0] {
			k = k.For(name, 0)
		}
		return must.Get(json.Marshal(k))
	}
	var first [][]byte
	for i, name := range names {
		first = append(first, keyOf(cluster, name))
		for _, k := range []Key{cluster.Add(), cluster.Add().Switch(), ClusterKey(rpc.Secret{2}, nil)} {
			f.Add(keyOf(k, name), uint8(i))
		}
		f.Add(keyOf(cluster, names[(i+1)%len(names)]), uint8(i))
	}
	stamp := cluster.State().Uses
	f.Fuzz(func(t *testing.T, text []byte, which uint8) {
		i, path := int(which)%len(names), filepath.Join(t.TempDir(), "key")
		must.Do(os.WriteFile(path, first[i], 0o600))
		ring := must.Get(OpenKeyring(path, names[i]))
		before := ring.Key()
		must.Do(os.WriteFile(path, text, 0o600))
		if _, err := ring.load(); err != nil && !reflect.DeepEqual(ring.Key(), before) {
			t.Fatalf("the file is in use, though %v", err)
		}
		if key := ring.Key(); cmp.Or(key.Cluster, ring.loaded.Load().Uses) != stamp || rpc.RoleOf(names[i]) == rpc.Host && key.Secret != nil {
			t.Fatalf("%s took up %+v", names[i], key)
		}
		// Whatever an operator's command accepts must give each node a key.
		if key, _, err := (Access{Key: path, Controls: Peers{}}).Read(); err == nil {
			must.Do(os.WriteFile(path, keyOf(key, names[i]), 0o600))
			if ring, err := OpenKeyring(path, names[i]); err != nil || !reflect.DeepEqual(ring.loaded.Load().KeyState, key.State()) {
				t.Fatalf("the key that it gives to %s does not fit: %v", names[i], err)
			}
		}
	})
}
