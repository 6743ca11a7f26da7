// Command image packs the granary binary and CA certificates as an OCI archive. `make image` runs it.
package main

import (
	"archive/tar"
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"testing/fstest"

	"github.com/alecthomas/kong"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/layout"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"github.com/google/go-containerregistry/pkg/v1/types"
)

type command struct {
	Binary       []byte `required:"" type:"filecontent" help:"A static build for Linux."`
	Certificates []byte `required:"" type:"filecontent" help:"The authorities that the image trusts, in PEM."`
	Arch         string `required:"" help:"The binary's GOARCH."`
	Tag          string `required:"" help:"The image's tag within the archive."`
	Out          string `arg:"" help:"The archive to write."`
}

func main() {
	program := kong.Parse(&command{})
	program.FatalIfErrorf(program.Run())
}

func (c *command) Run() error {
	image, err := c.image()
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "granary-image-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	folder, err := layout.Write(dir, empty.Index)
	if err != nil {
		return err
	}
	err = folder.AppendImage(image, layout.WithPlatform(v1.Platform{OS: "linux", Architecture: c.Arch}),
		layout.WithAnnotations(map[string]string{"org.opencontainers.image.ref.name": c.Tag}))
	if err != nil {
		return err
	}
	archive, err := pack(os.DirFS(dir))
	if err != nil {
		return err
	}
	return os.WriteFile(c.Out, archive, 0o644)
}

func (c *command) image() (v1.Image, error) {
	files, err := pack(fstest.MapFS{
		"usr/local/bin/granary":             {Data: c.Binary, Mode: 0o755},
		"etc/ssl/certs/ca-certificates.crt": {Data: c.Certificates, Mode: 0o644},
	})
	if err != nil {
		return nil, err
	}
	layer, err := tarball.LayerFromOpener(func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(files)), nil },
		tarball.WithMediaType(types.OCILayer))
	if err != nil {
		return nil, err
	}
	base, err := mutate.ConfigFile(mutate.ConfigMediaType(mutate.MediaType(empty.Image, types.OCIManifestSchema1), types.OCIConfigJSON),
		&v1.ConfigFile{OS: "linux", Architecture: c.Arch, RootFS: v1.RootFS{Type: "layers"},
			Config: v1.Config{User: "7411:7411", Entrypoint: []string{"/usr/local/bin/granary"}}})
	if err != nil {
		return nil, err
	}
	return mutate.AppendLayers(base, layer)
}

func pack(files fs.FS) ([]byte, error) {
	var out bytes.Buffer
	archive := tar.NewWriter(&out)
	err := errors.Join(archive.AddFS(files), archive.Close())
	return out.Bytes(), err
}
