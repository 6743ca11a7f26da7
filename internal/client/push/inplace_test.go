package push

import (
	"bytes"
	"context"
	"crypto/sha256"
	"io"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"granary/internal/client/xetupload"
	"granary/internal/format/xet"
	"granary/internal/must"
)

// notingHub keeps the files of the manifests.
type notingHub struct {
	idleHub
	files []xet.File
}

func (h *notingHub) SendManifest(_ context.Context, manifest []byte) error {
	h.files = append(h.files, must.Get(xet.ReadManifest(bytes.NewReader(manifest)))...)
	return nil
}

// meddled calls meddle once the middle of the file, or of its base, has been viewed.
type meddled struct {
	xetupload.InPlace
	meddle func()
}

const meddledLen, meddledName = 3 * leastMapped, "0.safetensors"

func (m meddled) View(from, to int64) ([]byte, error) {
	if to > meddledLen/2 {
		defer m.meddle()
	}
	return m.InPlace.View(from, to)
}

func (m meddled) ViewBase(base string, from, to int64) ([]byte, error) {
	if to > meddledLen/2 {
		defer m.meddle()
	}
	return m.InPlace.ViewBase(base, from, to)
}

// pushMeddled returns the file as it was at first, and what the hub was told.
func pushMeddled(t *testing.T, meddle func(base, next string)) ([]byte, []xet.File, error) {
	baseDir, nextDir := saveStep(t, 1, 3, meddledLen/3)
	base, next := filepath.Join(baseDir, meddledName), filepath.Join(nextDir, meddledName)
	data, contents := must.Get(os.ReadFile(next)), stepOf(t, baseDir, nextDir)
	found := contents[0].Base()
	if found.InPlace == nil {
		t.Skip("files are not mapped on this file system")
	}
	found.InPlace = meddled{found.InPlace, sync.OnceFunc(func() { meddle(base, next) })}
	contents[0].Base, contents[0].Data = func() *xetupload.Base { return found }, nil
	hub := new(notingHub)
	_, err := xetupload.Push(t.Context(), hub, nil, contents)
	return data, hub.files, err
}

func TestAFileInPlaceHasTheChunksOfOnePassWhateverBecomesOfItsBase(t *testing.T) {
	for name, meddle := range map[string]func(base, next string){
		"untouched": func(string, string) {},
		"cut short": func(base, _ string) { must.Do(os.Truncate(base, 5000)) },
		"removed":   func(base, _ string) { must.Do(os.Remove(base)) },
	} {
		data, files, err := pushMeddled(t, meddle)
		var tree xet.Tree
		for rest := data; len(rest) > 0; {
			n := xet.Cut(rest)
			tree.Add(xet.ChunkHash(rest[:n]), n)
			rest = rest[n:]
		}
		if err != nil || len(files) != 1 || files[0].Hash != tree.FileHash() || files[0].SHA256 != sha256.Sum256(data) {
			t.Errorf("with its base %s, the file did not arrive as it is: %v", name, err)
		}
	}
}

func TestAFileThatChangesInPlaceIsNeverDescribedToTheHub(t *testing.T) {
	for name, meddle := range map[string]func(base, next string){
		"emptied":              func(_, next string) { must.Do(os.Truncate(next, 0)) },
		"cut in its last page": func(_, next string) { must.Do(os.Truncate(next, must.Get(os.Stat(next)).Size()-1)) },
		"saved again":          func(base, next string) { must.Do(os.WriteFile(next, must.Get(os.ReadFile(base)), 0o600)) },
		"overwritten": func(base, next string) {
			f := must.Get(os.OpenFile(next, os.O_WRONLY, 0))
			defer f.Close()
			must.Get(io.Copy(f, bytes.NewReader(must.Get(os.ReadFile(base)))))
		},
	} {
		if _, files, err := pushMeddled(t, meddle); err == nil || len(files) > 0 {
			t.Errorf("a file that was %s gave %v, and the hub was told of %d", name, err, len(files))
		}
	}
}
