package main

import (
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"strings"
	"testing"

	"github.com/alecthomas/kong"

	"granary/internal/must"
)

// The flags are found by their names, so that one which is not marked as a path fails here.
func TestEveryFlagForAFileOrFolderRefusesAURLAndExpandsATilde(t *testing.T) {
	home := t.TempDir()
	t.Setenv("HOME", home)
	namesPath, found := regexp.MustCompile(`(^|-)(dir|folder|file|out|key|cert|config)$`), 0
	must.Do(kong.Visit(newParser(t.Context()).Model, func(n kong.Visitable, next kong.Next) error {
		if f, ok := n.(*kong.Flag); ok && namesPath.MatchString(f.Name) {
			found++
			f.Active = true // or kong leaves an existingdir alone
			if target := reflect.New(f.Target.Type()).Elem(); f.Parse(kong.Scan("~/"), target) != nil || filepath.Clean(target.String()) != home {
				t.Errorf("--%s=~/ (%s) is %q", f.Name, f.Help, target)
			}
			for _, url := range []string{"s3a://bucket/x", "GS://bucket", "file:///srv/x"} {
				err := f.Parse(kong.Scan(url), reflect.New(f.Target.Type()).Elem())
				if err == nil || !strings.Contains(err.Error(), "is a URL") {
					t.Errorf("--%s %s (%s) gave %v", f.Name, url, f.Help, err)
				}
			}
		}
		return next(nil)
	}))
	if found < 20 {
		t.Errorf("only %d such flags were found", found)
	}
}

func TestAURLIsRefusedWhereverAFlagIsSet(t *testing.T) {
	config := filepath.Join(t.TempDir(), "node.json")
	must.Do(os.WriteFile(config, []byte("{\n\"dir\": \"s3://bucket/x\"}"), 0o600))
	refuses := func(want string, args ...string) {
		t.Helper()
		if _, err := newParser(t.Context()).Parse(args); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%v gave %v, want %q", args, err, want)
		}
	}
	refuses(`--local-dir: "s3://bucket/x" is a URL`, "pull", "admin/model", "--local-dir", "s3://bucket/x")
	refuses(config+`:2: "s3://bucket/x" is a URL`, "node", "--config", config, "stager", "--name=stager-0", "--key=key")
	t.Setenv("GRANARY_KEY", "s3://bucket/key")
	refuses(`"s3://bucket/key" is a URL`, "control", "status")
}

func TestALocalPathMayHaveAColon(t *testing.T) {
	for _, dir := range []string{"run:3", "s3:/bucket/x", "./s3://bucket/x", "/srv/http://x"} {
		if _, err := newParser(t.Context()).Parse([]string{"pull", "admin/model", "--local-dir", dir}); err != nil {
			t.Errorf("%s: %v", dir, err)
		}
	}
}

func TestATildeIsRefusedIfAFolderOfThatNameHasThePath(t *testing.T) {
	t.Chdir(t.TempDir())
	must.Do(os.MkdirAll("~/data", 0o700))
	for dir, refused := range map[string]bool{"~/data": true, "./~/data": false, "~/other": false} {
		_, err := newParser(t.Context()).Parse([]string{"node", "stager", "--name=stager-0", "--key=key", "--dir=" + dir})
		if refused != (err != nil && strings.Contains(err.Error(), "which exists")) {
			t.Errorf("--dir=%s gave %v", dir, err)
		}
	}
}
