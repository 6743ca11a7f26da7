// Package examine reads what stored files' bytes say of their checkpoints, for releases and for the leader's retention.
package examine

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net/http"

	"golang.org/x/sync/semaphore"

	"granary/internal/catalog/files"
	"granary/internal/catalog/remote"
	"granary/internal/control/leaderapi"
	"granary/internal/format/checkpoint"
	"granary/internal/gateway/fileread"
	"granary/internal/parallel"
)

// AtOnce is how many files one caller should examine side by side.
const AtOnce = 16

// An examination that reads more than smallRead at once can hold an index of 64 MiB, so only one of those runs at a time.
const smallRead = 2 << 20

var largeReads = semaphore.NewWeighted(1)

// File examines a file, of which send writes any range.
func File(ctx context.Context, kind checkpoint.Kind, size int64, send func(w io.Writer, offset, length int64) error) (checkpoint.Finding, error) {
	file := ranges{ctx: ctx, send: send}
	defer func() {
		if file.hasTurn {
			largeReads.Release(1)
		}
	}()
	if kind == checkpoint.Index { // It is read whole, and must not wait with its buffer.
		if err := file.awaitTurn(size); err != nil {
			return checkpoint.Finding{}, err
		}
	}
	return kind.Examine(&file, size)
}

type ranges struct {
	ctx     context.Context
	send    func(w io.Writer, offset, length int64) error
	hasTurn bool // of largeReads
}

func (r *ranges) awaitTurn(length int64) (err error) {
	if length > smallRead && !r.hasTurn {
		err = largeReads.Acquire(r.ctx, 1)
		r.hasTurn = err == nil
	}
	return err
}

// ReadAt implements io.ReaderAt, for ranges within the file.
func (r *ranges) ReadAt(into []byte, offset int64) (int, error) {
	if err := r.awaitTurn(int64(len(into))); err != nil {
		return 0, err
	}
	filled := bytes.NewBuffer(into[:0])
	err := r.send(filled, offset, int64(len(into)))
	return filled.Len(), err
}

// Register serves leaderapi.ExamineMethod. It has the catalog keep what it finds.
func Register(mux *http.ServeMux, cluster *remote.Client, reader *fileread.Reader) {
	leaderapi.ExamineMethod.Handle(mux, func(ctx context.Context, in leaderapi.Examine) ([]*checkpoint.Finding, error) {
		reading, cancel := context.WithTimeout(ctx, in.Time)
		defer cancel()
		out := make([]*checkpoint.Finding, len(in.Files))
		err := parallel.For(ctx, len(in.Files), AtOnce, func(_ context.Context, i int) error {
			var found checkpoint.Finding
			file, err := remote.Read(reading, cluster, files.GetFile{Repo: in.Repo, SHA256: in.Files[i].SHA256})
			if err == nil {
				found, err = File(reading, in.Files[i].Kind, file.Size, func(w io.Writer, offset, length int64) error {
					return reader.Read(reading, w, file, offset, length)
				})
			}
			if err != nil {
				slog.Warn("retention could not examine a file", "repo", in.Repo, "sha256", in.Files[i].SHA256, "error", err)
			} else {
				out[i] = &found
			}
			return nil
		})
		note := files.NoteFindings{Repo: in.Repo}
		for i, found := range out {
			if found != nil && found.Memory() <= files.MaxFindingMemory {
				note.Files = append(note.Files, files.Examined{SHA256: in.Files[i].SHA256, Kind: in.Files[i].Kind, Finding: *found})
			}
		}
		if len(note.Files) > 0 {
			// If this fails, as it does until the cluster's version has risen, the files are only read again.
			_, _ = remote.Do(ctx, cluster, note)
		}
		return out, err
	})
}
