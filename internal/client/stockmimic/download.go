package stockmimic

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"hash"
	"io"
	"net/http"

	"granary/internal/client/hubapi"
	"granary/internal/format/gitobj"
)

// Snapshot is one commit of a repository, open for downloads.
type Snapshot struct {
	Commit string
	Files  []hubapi.Entry

	*session
}

// Snapshot resolves rev and lists its files, which is how the stock client begins to download a folder.
func (c *Client) Snapshot(ctx context.Context, repo, rev string) (*Snapshot, error) {
	commit, err := c.Revision(ctx, repo, rev)
	if err != nil {
		return nil, err
	}
	return c.SnapshotAt(ctx, repo, commit)
}

// SnapshotAt lists the files of a commit.
func (c *Client) SnapshotAt(ctx context.Context, repo, commit string) (*Snapshot, error) {
	files, err := c.Tree(ctx, repo, commit)
	return &Snapshot{commit, files, &session{client: c, repo: repo, scope: "read", rev: commit}}, err
}

// Download writes a file to w and checks it against its entry: a large file by
// SHA-256, an inline one by git's blob id. It returns a Trace, which a correct Skim of the file matches.
func (s *Snapshot) Download(ctx context.Context, e hubapi.Entry, w io.Writer) (Trace, error) {
	if e.XetHash == "" {
		return Trace{}, s.DownloadPlain(ctx, e, w)
	}
	sum := newCheck(e)
	trace, err := s.reconstruct(ctx, e, io.MultiWriter(sum, w))
	if err != nil {
		return Trace{}, err
	}
	return trace, sum.verify()
}

// Skim makes the same requests as Download but neither decodes nor keeps the
// bytes, so that one machine can be thousands of pullers. The caller checks them
// by comparing the Trace with that of one Download.
func (s *Snapshot) Skim(ctx context.Context, e hubapi.Entry) (Trace, error) {
	if e.XetHash == "" {
		return Trace{}, s.downloadPlain(ctx, e, io.Discard, python)
	}
	return s.reconstruct(ctx, e, nil)
}

// DownloadPlain is Download without Xet: one GET, tried once.
func (s *Snapshot) DownloadPlain(ctx context.Context, e hubapi.Entry, w io.Writer) error {
	return s.downloadPlain(ctx, e, w, nil)
}

// downloadPlain does not resume. Each try writes the whole file to w, after whatever an earlier try wrote.
func (s *Snapshot) downloadPlain(ctx context.Context, e hubapi.Entry, w io.Writer, retry policy) error {
	return s.client.Do(ctx, s.client.fileRequest(s.repo, s.Commit, e.Path).with(retry), func(resp *http.Response) error {
		sum := newCheck(e)
		if _, err := io.Copy(io.MultiWriter(sum, w), resp.Body); err != nil {
			return err
		}
		return sum.verify()
	})
}

// Read returns n bytes from offset off of a file, or all of it if n is 0, by one
// plain GET. It also returns the commit that rev named. The caller checks the bytes.
func (c *Client) Read(ctx context.Context, repo, rev, path string, off, n int64) (data []byte, commit string, err error) {
	r := c.fileRequest(repo, rev, path)
	if n > 0 {
		r.Range = hubapi.ByteRange(off, off+n)
	}
	var body bytes.Buffer
	err = c.Do(ctx, r, func(resp *http.Response) error {
		commit = resp.Header.Get("X-Repo-Commit")
		_, err := body.ReadFrom(resp.Body)
		return err
	})
	return body.Bytes(), commit, err
}

func (c *Client) fileRequest(repo, rev, path string) Request {
	return c.API(StepResolve, http.MethodGet, model(repo).FilePath(rev, path), nil)
}

// check computes the kind of hash that a file's entry lists, to compare the two.
type check struct {
	hash.Hash
	path, want string
}

func newCheck(e hubapi.Entry) check {
	if e.LFS.OID != "" {
		return check{sha256.New(), e.Path, e.LFS.OID}
	}
	return check{gitobj.NewBlobHash(e.Size), e.Path, e.OID}
}

// BlobID returns the id under which the hub lists a small file with this content.
func BlobID(content []byte) string { return gitobj.BlobOid(content).String() }

func (c check) verify() error {
	if got := hex.EncodeToString(c.Sum(nil)); got != c.want {
		return fmt.Errorf("%w: %s hashes to %s, not %s", ErrWrongBytes, c.path, got, c.want)
	}
	return nil
}
