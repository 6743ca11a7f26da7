package hubclient

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"net/http"

	"granary/internal/format/xet"
)

// Bundle is chunks that the caller has cut itself, for uploads that no chunker would make.
type Bundle [][]byte

// Hash is the bundle's hash.
func (b Bundle) Hash() xet.Hash {
	var tree xet.Tree
	for _, chunk := range b {
		tree.Add(xet.ChunkHash(chunk), len(chunk))
	}
	return tree.BundleHash()
}

// File returns the file that is made of the listed chunks, with a term for each, and its content.
func (b Bundle) File(listed ...int) (file xet.File, data []byte) {
	var tree xet.Tree
	bundle := b.Hash()
	for _, i := range listed {
		hash := xet.ChunkHash(b[i])
		tree.Add(hash, len(b[i]))
		data = append(data, b[i]...)
		file.Terms = append(file.Terms, xet.Term{Bundle: bundle, Start: uint32(i), End: uint32(i + 1), Size: uint32(len(b[i])),
			Verification: xet.VerificationHash(0, 1, func(int) xet.Hash { return hash })})
	}
	file.Hash, file.SHA256 = tree.FileHash(), sha256.Sum256(data)
	return file, data
}

// SendBundle uploads the bundle.
func (c *Client) SendBundle(ctx context.Context, repo string, b Bundle, scheme xet.Scheme) error {
	var body []byte
	var encoder xet.Encoder
	for _, chunk := range b {
		body = encoder.Append(body, chunk, scheme)
	}
	s := &session{client: c, repo: repo, scope: "write", rev: "main"}
	return s.do(ctx, Request{Step: StepBundle, Method: http.MethodPost, URL: "/v1/xorbs/default/" + b.Hash().String(), Body: body}, JSON(&struct{}{}))
}

// CommitFile sends a manifest of one file, and commits that under the path.
func (c *Client) CommitFile(ctx context.Context, repo, path string, file xet.File) error {
	s := &session{client: c, repo: repo, scope: "write", rev: "main"}
	err := s.do(ctx, Request{Step: StepManifest, Method: http.MethodPost, URL: "/v2/shards", Body: xet.AppendManifest(nil, []xet.File{file}, nil)}, ManifestResult)
	if err != nil {
		return err
	}
	added := Added{Path: path, SHA256: hex.EncodeToString(file.SHA256[:])}
	for _, t := range file.Terms {
		added.Size += int64(t.Size)
	}
	_, err = c.Commit(ctx, repo, Commit{Summary: "Push", Add: []Added{added}})
	return err
}
