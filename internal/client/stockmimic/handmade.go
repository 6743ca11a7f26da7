package stockmimic

import (
	"context"
	"crypto/sha256"
	"encoding/hex"

	"granary/internal/client/hubapi"
	"granary/internal/format/xet"
)

// Bundle is a list of chunks that the caller has cut itself. With it, a test can lay out files in ways that no real client would.
type Bundle [][]byte

// Hash is the bundle's hash.
func (b Bundle) Hash() xet.Hash {
	var tree xet.Tree
	for _, chunk := range b {
		tree.Add(xet.ChunkHash(chunk), len(chunk))
	}
	return tree.BundleHash()
}

// File returns the description and the content of the file that is made of the chunks with these indexes. Each chunk
// gets its own term.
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
	return c.writeSession(repo).SendBundle(ctx, b.Hash(), [][]byte{body})
}

// CommitFile sends a manifest of one file, and commits that under the path.
func (c *Client) CommitFile(ctx context.Context, repo, path string, file xet.File) error {
	err := c.writeSession(repo).SendManifest(ctx, xet.AppendManifest(nil, []xet.File{file}, nil))
	if err != nil {
		return err
	}
	added := hubapi.Added{Path: path, SHA256: hex.EncodeToString(file.SHA256[:])}
	for _, t := range file.Terms {
		added.Size += int64(t.Size)
	}
	_, err = c.Commit(ctx, repo, Commit{Summary: "Push", Add: []hubapi.Added{added}})
	return err
}
