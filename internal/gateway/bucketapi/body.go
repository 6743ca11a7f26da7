package bucketapi

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"time"
	"unicode/utf8"

	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/buckets"
	"granary/internal/catalog/repos/trees"
	"granary/internal/clock"
	"granary/internal/format/xet"
	"granary/internal/gateway/api"
	"granary/internal/gateway/memory"
	"granary/internal/gateway/repowrite"
)

// The limits of a batch's body.
const (
	MaxBody = 16 << 20
	maxLine = 16 << 10
)

// A batch is charged this much memory for each operation and for each byte of its body. That covers the command too.
const memoryPerOperation, memoryPerByte = 1 << 10, 4

// The types of operation.
const addFile, copyFile, deleteFile = "addFile", "copyFile", "deleteFile"

// line is one line of a batch's body. A content type is not kept, since the hub serves no user's file as a page.
type line struct {
	Type, Path, XetHash          string
	Mtime                        *float64
	Mode                         uint32
	SourceRepoType, SourceRepoID string
}

// source is a repository that files are copied from. It is zero for the files that the caller has uploaded.
type source struct {
	kind repos.RepoType
	name string
}

// operation is a line that has been checked. Its change has no SHA-256 until the file has been found.
type operation struct {
	change buckets.Change
	hash   xet.Hash // zero for a deletion, and for an empty file
	from   source
}

// readBatch reads a body of the given length, or of an unknown one if that is negative. It reserves memory as the lines arrive.
func readBatch(ctx context.Context, body io.Reader, length int64) (all []operation, _ error) {
	if length < 0 || length > MaxBody {
		length = MaxBody
	}
	const shortestLine = 32
	most, used, reserved := memoryPerByte*length+memoryPerOperation*min(length/shortestLine+1, buckets.MaxChanges), int64(0), int64(0)
	lines := bufio.NewScanner(body)
	lines.Buffer(nil, maxLine)
	for lines.Scan() {
		text := bytes.TrimSpace(bytes.TrimPrefix(lines.Bytes(), []byte("\ufeff")))
		if len(text) == 0 {
			continue
		}
		if len(all) == buckets.MaxChanges {
			return nil, api.Errorf(http.StatusRequestEntityTooLarge, "a batch can have at most %d operations: split it", buckets.MaxChanges)
		}
		used += memoryPerOperation + memoryPerByte*int64(len(text))
		if used > reserved {
			reserved = min(2*used, most)
			if err := memory.Grow(ctx, reserved, most); err != nil {
				return nil, api.BadBody(err)
			}
		}
		var l line
		if !utf8.Valid(text) {
			return nil, api.BadBody(cmp.Or(lines.Err(), errors.New("a line is not UTF-8")))
		} else if err := json.Unmarshal(text, &l); err != nil {
			return nil, api.BadBody(cmp.Or(lines.Err(), err))
		}
		op, err := l.check()
		if err != nil {
			return nil, err
		}
		all = append(all, op)
	}
	if err := lines.Err(); errors.Is(err, bufio.ErrTooLong) {
		return nil, api.Errorf(http.StatusRequestEntityTooLarge, "a line of a batch can have at most %d bytes", maxLine)
	} else if err != nil {
		return nil, api.BadBody(err)
	}
	defer memory.Trim(ctx)
	return all, memory.Use(ctx, used)
}

// A file's time must lie in the years that clients can parse.
var earliest, latest = time.Date(1000, 1, 1, 0, 0, 0, 0, time.UTC).UnixMilli(), time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC).UnixMilli()

func (l line) check() (op operation, err error) {
	if l.Type != addFile && l.Type != copyFile && l.Type != deleteFile {
		return op, api.Invalid("a batch has no operation of type %.40q", l.Type)
	}
	op.change.Path = l.Path
	if err := trees.CheckPlainPath(l.Path); err != nil || l.Type == deleteFile {
		return op, err
	}
	if err := repowrite.RefuseDrive(l.Path); err != nil { // one such path would keep `hf sync` from listing the bucket
		return op, err
	}
	if op.hash, err = xet.ParseHash(l.XetHash); err != nil {
		return op, api.Invalid("%q has no valid xetHash", l.Path)
	} else if op.hash == (xet.Hash{}) {
		op.change.SHA256 = buckets.Empty
	}
	op.change.Modified, op.change.Mode = clock.Now().UnixMilli(), l.Mode
	if l.Mtime != nil {
		if *l.Mtime < float64(earliest) || *l.Mtime > float64(latest) {
			return op, api.Invalid("the mtime of %q must be in milliseconds since 1970, and between the years 1000 and 9999", l.Path)
		}
		op.change.Modified = int64(*l.Mtime)
	}
	if l.Type == copyFile {
		if l.SourceRepoType == "" || l.SourceRepoID == "" {
			return op, api.Invalid("the copy to %q needs a sourceRepoType and a sourceRepoId", l.Path)
		}
		op.from = source{repos.RepoType(l.SourceRepoType), l.SourceRepoID}
	}
	return op, nil
}
