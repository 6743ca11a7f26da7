package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"

	"granary/internal/must"
	"granary/internal/node"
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
		"{\n\"stop-wait\": 300}":              `:2: expected duration but got "300"`,
		"{\n\"stop-wait\": \"-5m\"}":          ":2: -5m is negative",
		"{\n\"staging-size\": \"1TB\"}":       `:2: the configuration file sets "staging-size", which is not a flag of ` + "`granary node gateway`",
	} {
		must.Do(os.WriteFile(path, []byte(text), 0o600))
		if _, err := newParser(t.Context()).Parse([]string{"node", "--config", path, "gateway"}); err == nil || !strings.Contains(err.Error(), path+want) {
			t.Errorf("%q gave %v, want %q", text, err, want)
		}
	}
}

func TestAConfigurationMayStartWithAByteOrderMark(t *testing.T) {
	const text = `{"name": "gateway-0", "dir": "d", "key": "k", "stop-wait": "7m", "memory": 1000000000}`
	path := filepath.Join(t.TempDir(), "node.json")
	for _, saved := range []encoding.Encoding{unicode.UTF8, unicode.UTF8BOM, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM)} {
		must.Do(os.WriteFile(path, must.Get(saved.NewEncoder().Bytes([]byte(text))), 0o600))
		command, err := newParser(t.Context()).Parse([]string{"node", "--config", path, "gateway"})
		if err != nil {
			t.Fatalf("%v: %v", saved, err)
		}
		if got := command.Selected().Target.Interface().(node.Gateway); got.StopWait != 7*time.Minute || got.Memory != 1e9 {
			t.Errorf("%v gave a wait of %v and %d bytes of memory", saved, got.StopWait, got.Memory)
		}
	}
}

func TestOnlyAClockMayBeSetBack(t *testing.T) {
	for line, refused := range map[string]bool{
		"up --dir d --gc-grace=-1h":          true,
		"retain lab/model --within=-720h":    true,
		"token create ann --expires=-1h":     true,
		"sim --dir . set host-0 --clock=-1h": false,
		"up --dir d --gc-grace=0s":           false,
	} {
		_, err := newParser(t.Context()).Parse(strings.Fields(line))
		if got := err != nil && strings.Contains(err.Error(), "is negative"); got != refused || !refused && err != nil {
			t.Errorf("granary %s: %v", line, err)
		}
	}
}

func TestANodeNeverPassesOverTheFolderThatItsFileNames(t *testing.T) {
	const bucket = "s3://lab/host-0?endpoint=http://127.0.0.1:1"
	path, state := filepath.Join(t.TempDir(), "host.json"), t.TempDir()
	t.Setenv("GRANARY_DIR", state)
	folder := func(settings string, flags ...string) string {
		must.Do(os.WriteFile(path, []byte(`{"name": "host-0", "key": "k", "capacity": "1TB"`+settings+`}`), 0o600))
		command, err := newParser(t.Context()).Parse(append([]string{"node", "host", "--config", path}, flags...))
		if err != nil {
			return err.Error()
		}
		return command.Selected().Target.Interface().(node.Host).Dir
	}
	inBucket := `, "dir": "` + bucket + `"`
	if plain, named := folder(""), folder(inBucket); plain != state || named != bucket {
		t.Errorf("the folder is %q by default, and %q if the file names a bucket", plain, named)
	}
	if got := folder(inBucket, "--dir", state); !strings.Contains(got, "--dir names another") {
		t.Errorf("two folders gave %q", got)
	}
	must.Do(os.WriteFile(filepath.Join(state, "shard"), nil, 0o600))
	if got := folder(inBucket); !strings.Contains(got, "is not empty") {
		t.Errorf("leaving a folder with data behind gave %q", got)
	}
	link := filepath.Join(t.TempDir(), "link")
	must.Do(os.Symlink(state, link))
	if got := folder(`, "dir": "` + link + `"`); got != link {
		t.Errorf("a link to the default folder gave %q", got)
	}
}
