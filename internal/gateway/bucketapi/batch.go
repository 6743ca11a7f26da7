package bucketapi

import (
	"crypto/sha256"
	"fmt"
	"io"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/buckets"
	"granary/internal/catalog/repos/committing"
	"granary/internal/format/xet"
	"granary/internal/gateway/api"
	"granary/internal/gateway/ingest"
	"granary/internal/gateway/repowrite"
)

// Writer changes one bucket for one request.
type Writer struct {
	repowrite.Writer
	// OpenSource finds a repository that is to be copied from, and refuses unless the caller may read it.
	OpenSource func(repos.RepoType, string) (repos.Repo, error)
	// CheckCopied may refuse the files that a batch copies and uploads. The client uploads the small files of a copy from a repository.
	CheckCopied func(copied, uploaded []catalog.SHA256) error
}

// Batch is the operations of one request.
type Batch []operation

// Digest identifies a batch by its paths and their files.
func (b Batch) Digest() catalog.SHA256 {
	sum := sha256.New()
	for _, op := range b {
		fmt.Fprintf(sum, "%q %s\n", op.change.Path, op.hash)
	}
	return catalog.SHA256(sum.Sum(nil))
}

// OnlyCopies reports whether the batch neither uploads nor deletes a file.
func (b Batch) OnlyCopies() bool {
	return !slices.ContainsFunc(b, func(op operation) bool { return op.from == source{} })
}

// Read reads the batch in a request's body, which the caller limits to MaxBody.
func (w Writer) Read(body io.Reader) (Batch, error) {
	all, err := readBatch(w.Request.Context(), body, w.Request.ContentLength)
	const mostSeconds = 1e11 // in milliseconds, that is the year 1973
	for i := range all {
		if modified := &all[i].change.Modified; api.IsRust(w.Request) && 0 < *modified && *modified < mostSeconds {
			*modified *= 1000 // that client sends seconds
		}
	}
	return all, err
}

// Apply applies a batch, unless the outcome says that it has come twice or late. See buckets.FirstTry for firstTry.
//
// If any operation fails, none is applied, and the error is the whole request's. The API would allow an answer that lists the
// failures. But after that `hf sync --delete` goes on, and deletes the old checkpoint although the new one is not there.
func (w Writer) Apply(all Batch, sender *committing.Sender, firstTry bool) (out committing.Outcome, _ error) {
	large, err := w.findFiles(all)
	if err != nil {
		return out, err
	}
	cmd := buckets.Batch{User: w.User, Repo: w.Repo, Changes: make([]buckets.Change, len(all)), Sender: sender}
	var copied, uploaded []catalog.SHA256
	for i, op := range all {
		cmd.Changes[i] = op.change
		if op.from != (source{}) {
			copied = append(copied, op.change.SHA256)
		} else if op.hash != (xet.Hash{}) {
			uploaded = append(uploaded, op.change.SHA256)
		}
	}
	if err := w.CheckCopied(copied, uploaded); err != nil {
		return out, err
	}
	if firstTry {
		cmd.FirstTry = &buckets.FirstTry{}
		if len(uploaded) > 0 {
			cmd.FirstTry.Uploaded = uploaded[len(uploaded)-1]
		}
	}
	if out, err = repowrite.CommitFiles(w.Writer, cmd, cmd.Sums(), large); err != nil || !out.Lands() {
		return out, err
	}
	ingest.Index(w.Cluster, w.Repo, large)
	return out, nil
}

// findFiles gives each operation the SHA-256 of the file that it names. It returns the files that are worth preparing.
func (w Writer) findFiles(all []operation) (large []catalog.SHA256, _ error) {
	var sources []source
	bySource := map[source][]*operation{}
	for i := range all {
		if op := &all[i]; op.hash != (xet.Hash{}) {
			if bySource[op.from] == nil {
				sources = append(sources, op.from)
			}
			bySource[op.from] = append(bySource[op.from], op)
		}
	}
	for _, from := range sources {
		hashes := make([]xet.Hash, len(bySource[from]))
		for i, op := range bySource[from] {
			hashes[i] = op.hash
		}
		found, err := w.bringFrom(from, hashes)
		if err != nil {
			return nil, err
		}
		for i, op := range bySource[from] {
			op.change.SHA256 = found[i].SHA256
			if op.change.SHA256 == (catalog.SHA256{}) {
				return nil, op.missing()
			} else if found[i].Size >= files.PrepareFrom && !slices.Contains(large, found[i].SHA256) {
				large = append(large, found[i].SHA256)
			}
		}
	}
	return large, nil
}

// bringFrom finds files in their source, and makes them the user's to put in the bucket. One that is not there is left zero.
func (w Writer) bringFrom(from source, hashes []xet.Hash) ([]files.FileInfo, error) {
	if from == (source{}) {
		return w.FindByHash(hashes)
	}
	repo, err := w.OpenSource(from.kind, from.name)
	if catalog.CodeOf(err) == repos.RepoNotFound { // with that code, the client would say that this bucket is missing
		return nil, catalog.Refuse(catalog.NotFound, "there is no %.20s %.200q to copy from, and nothing was changed", from.kind, from.name)
	} else if err != nil {
		return nil, err
	}
	wanted := make([]files.GetFile, len(hashes))
	for i, hash := range hashes {
		wanted[i] = files.GetFile{Repo: repo.ID, Hash: hash}
	}
	return w.CopyIn(wanted)
}

// missing is the refusal of a hash that leads to no file. It is the same whether or not somebody else has that file.
func (op operation) missing() error {
	if op.from == (source{}) {
		return api.Invalid("%q: you have not uploaded a file with the Xet hash %s to this bucket, and nothing was changed", op.change.Path, op.hash)
	}
	return api.Invalid("%q: %s has no file with the Xet hash %s, and nothing was changed", op.change.Path, op.from.name, op.hash)
}
