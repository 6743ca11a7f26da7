package cluster

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"syscall"
)

// Binary returns $GRANARY_BIN, or else builds the checkout's binary, once.
var Binary = sync.OnceValues(func() (string, error) {
	if path := os.Getenv("GRANARY_BIN"); path != "" {
		return filepath.Abs(path)
	}
	return buildAlone("granary", func(root, path string) error { return compile(root, path, "CGO_ENABLED=0", "-trimpath") })
})

// RaceBinary builds the checkout's binary with the race detector, once. Report finds the races in the nodes' logs.
var RaceBinary = sync.OnceValues(func() (string, error) {
	return buildAlone("granary-race", func(root, path string) error { return compile(root, path, "CGO_ENABLED=1", "-race") })
})

// Released returns the binary of a commit in the checkout's history, and builds it unless an earlier test has.
func Released(commit string) (string, error) {
	return buildAlone("granary-"+commit, func(root, path string) error {
		if _, err := os.Stat(path); err == nil {
			return nil
		}
		source, err := os.MkdirTemp("", "granary-released-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(source)
		if _, err := run("sh", []string{"-c", `git -C "$1" archive "$2" | tar -xC "$3"`, "sh", root, commit, source}, nil); err != nil {
			return fmt.Errorf("this test builds the released commit %.8s: if the checkout lacks it, run `git fetch --depth=1 origin %[1]s`, or `make test`: %w", commit, err)
		}
		if err := compile(source, path+".part", "CGO_ENABLED=0", "-trimpath"); err != nil {
			return err
		}
		return os.Rename(path+".part", path)
	})
}

// buildAlone has build write bin/test/NAME. Test binaries run side by side, and must not write the file at once.
func buildAlone(name string, build func(root, path string) error) (string, error) {
	root, err := Root()
	if err != nil {
		return "", err
	}
	path := filepath.Join(root, "bin", "test", name)
	if err := os.MkdirAll(filepath.Dir(path), 0o750); err != nil {
		return "", err
	}
	lock, err := os.Create(path + ".lock")
	if err != nil {
		return "", err
	}
	defer lock.Close()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return "", err
	}
	return path, build(root, path)
}

func compile(source, path, variable, flag string) error {
	_, err := run("go", []string{"build", "-C", source, "-buildvcs=false", flag, "-o", path, "./cmd/granary"}, append(os.Environ(), variable))
	return err
}
