package main

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"granary/internal/must"
)

func FuzzConfig(f *testing.F) {
	f.Add([]byte("{\n\"name\": \"host-7\", \"size\": 1e3,\n\"a\": [null, {}], \"name\": true}\n"))
	f.Fuzz(func(t *testing.T, text []byte) {
		path := filepath.Join(t.TempDir(), "config")
		must.Do(os.WriteFile(path, text, 0o600))
		file := must.Get(os.Open(path))
		defer file.Close()
		var want map[string]any
		loaded, err := loadConfig(file)
		text, _, _ = transform.Bytes(unicode.BOMOverride(transform.Nop), text)
		dec := json.NewDecoder(bytes.NewReader(text))
		dec.UseNumber()
		if valid := json.Valid(text) && dec.Decode(&want) == nil && want != nil; valid != (err == nil) || !valid && !strings.HasPrefix(err.Error(), path+":") {
			t.Fatalf("got %v", err)
		} else if !valid {
			return
		}
		got := map[string]any{}
		for _, s := range loaded.(*config).settings {
			got[s.name] = s.value
		}
		if !reflect.DeepEqual(got, want) {
			t.Fatalf("got %v, want %v", got, want)
		}
	})
}
