package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"granary/internal/must"
)

func TestAConfigurationErrorNamesItsLine(t *testing.T) {
	path := filepath.Join(t.TempDir(), "node.json")
	for text, want := range map[string]string{
		"":                                    ":1: unexpected end",
		"{\n\"name\": \"gateway-0\",\n":       ":2: unexpected end",
		"{\n\"name\": \"gateway-0\",\n}\n":    ":3: invalid character '}'",
		"{}\n{\"tls-cert\": \"a\"}":           ":2: invalid character '{'",
		"\n[]":                                ":2: the file must hold a JSON object",
		"{\n\n\"tls-crt\": \"a\"}":            `:3: the configuration file sets "tls-crt"`,
		"{\n\"memory\": \"1,5GB\"\n}":         `:2: "1,5GB" is not a plain size`,
		"{\n\n\n\"stop-wait\": \"a week\"\n}": ":4: expected duration",
	} {
		must.Do(os.WriteFile(path, []byte(text), 0o600))
		if _, err := newParser(t.Context()).Parse([]string{"node", "--config", path, "gateway"}); err == nil || !strings.Contains(err.Error(), path+want) {
			t.Errorf("%q gave %v, want %q", text, err, want)
		}
	}
}
