package importer

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"time"

	"granary/internal/client/hubcall"
	"granary/internal/format/gitobj"
	"granary/internal/must"
	"granary/internal/parallel"
)

const (
	// One commit has at most this many changes, and about this many bytes of regular files.
	commitChanges, commitBytes = 1000, 32 << 20
	// mostAtOnce bounds the goroutines of a commit, and of a file. Job.Transfers bounds those that hold bytes.
	mostAtOnce = 64
	// mostHeld refuses a file or part that a hub should never ask to have sent in one request.
	mostHeld = 1 << 30
	// uploadPatience outlasts a hub that holds uploads back while its staging is full.
	uploadPatience = 30 * time.Minute
)

// difference is a file to add or replace, or to delete.
type difference struct {
	hubcall.Entry
	gone bool
}

// differences puts deletions first, so that a file can take a folder's place.
func differences(present, wanted []hubcall.Entry) (out []difference) {
	tags, stays := map[string]string{}, map[string]bool{}
	for _, e := range wanted {
		stays[e.Path] = true
	}
	for _, e := range present {
		tags[e.Path] = e.ETag()
		if !stays[e.Path] {
			out = append(out, difference{e, true})
		}
	}
	for _, e := range wanted {
		if tags[e.Path] != e.ETag() {
			out = append(out, difference{Entry: e})
		}
	}
	return out
}

type object = map[string]any

func commitLine(key string, value object) []byte {
	return append(must.Get(json.Marshal(object{"key": key, "value": value})), '\n')
}

// apply commits the changes on top of parent, and returns the last commit. Naming the parent makes it safe to send one twice.
func (j *Job) apply(ctx context.Context, source, parent, summary string, changes []difference) (string, error) {
	for len(changes) > 0 {
		n := 0
		for inside := int64(0); n < min(len(changes), commitChanges) && inside < commitBytes; n++ {
			if c := changes[n]; !c.gone && !c.Large {
				inside += c.Size
			}
		}
		lines := make([][]byte, 1+n)
		lines[0] = commitLine("header", object{"summary": summary, "parentCommit": parent})
		if err := parallel.For(ctx, n, mostAtOnce, func(ctx context.Context, i int) (err error) {
			if lines[1+i], err = j.prepare(ctx, source, changes[i]); err != nil {
				return fmt.Errorf("%q: %w", changes[i].Path, err)
			}
			return nil
		}); err != nil {
			return "", err
		}
		var made struct{ CommitOid string }
		commit := hubcall.Request{Method: http.MethodPost, Path: j.To.HubPath("/commit/" + workBranch + "?verbatim=1"), Body: slices.Concat(lines...),
			Header: http.Header{"Content-Type": {"application/x-ndjson"}}}
		if err := j.To.Send(ctx, uploadPatience, commit, hubcall.Decode(&made)); err != nil {
			return "", err
		}
		parent, changes = made.CommitOid, changes[n:]
	}
	return parent, nil
}

// prepare returns a change's line in a commit. It first sends a large file.
func (j *Job) prepare(ctx context.Context, source string, c difference) (line []byte, _ error) {
	if c.gone {
		return commitLine("deletedFile", object{"path": c.Path}), nil
	} else if c.Large {
		return commitLine("lfsFile", object{"path": c.Path, "algo": "sha256", "oid": c.SHA256, "size": c.Size}), j.copyLarge(ctx, source, c.Entry)
	}
	err := j.withBytes(ctx, source, c.Entry, 0, c.Size, func(content []byte) error {
		if gitobj.BlobOid(content).String() != c.Oid {
			return errors.New("the source sent other bytes than it lists")
		}
		line = commitLine("file", object{"path": c.Path, "encoding": "base64", "content": content})
		return nil
	})
	return line, err
}

// withBytes fetches bytes [from, to) of a file, and counts as a transfer until use has returned.
func (j *Job) withBytes(ctx context.Context, source string, e hubcall.Entry, from, to int64, use func([]byte) error) error {
	if to-from > mostHeld {
		return fmt.Errorf("%d bytes are too many for one request", to-from)
	}
	if err := j.Transfers.Acquire(ctx, 1); err != nil {
		return err
	}
	defer j.Transfers.Release(1)
	get, want, data := hubcall.Request{Method: http.MethodGet, Path: j.From.FilePath(source, e.Path)}, http.StatusOK, make([]byte, to-from)
	if to-from < e.Size {
		get.Header, want = http.Header{"Range": {fmt.Sprintf("bytes=%d-%d", from, to-1)}}, http.StatusPartialContent
	}
	if err := j.From.Send(ctx, hubcall.Long, get, func(resp *http.Response) error {
		if resp.StatusCode != want {
			return &hubcall.Error{Status: resp.StatusCode, Message: "the source does not serve ranges of files"}
		}
		_, err := io.ReadFull(resp.Body, data)
		return err
	}); err != nil {
		return fmt.Errorf("from the source: %w", err)
	}
	j.copied.Add(to - from)
	return use(data)
}

// copyLarge sends a file by LFS, unless the hub has it. The hub deduplicates it, and refuses it if its SHA-256 is wrong.
func (j *Job) copyLarge(ctx context.Context, source string, e hubcall.Entry) error {
	var batch struct {
		Objects [1]struct {
			Actions struct {
				Upload *struct {
					Href   string
					Header map[string]string
				}
			}
			Error *struct{ Message string }
		}
	}
	ask := hubcall.WithJSON(http.MethodPost, j.To.Page(".git/info/lfs/objects/batch"), object{"operation": "upload", "hash_algo": "sha256",
		"transfers": []string{"basic", "multipart"}, "ref": object{"name": workBranch}, "objects": []object{{"oid": e.SHA256, "size": e.Size}}})
	if err := j.To.Send(ctx, hubcall.Long, ask, hubcall.Decode(&batch)); err != nil {
		return err
	}
	upload := batch.Objects[0].Actions.Upload
	if refusal := batch.Objects[0].Error; refusal != nil {
		return errors.New(refusal.Message)
	} else if upload == nil {
		return nil
	}
	put := func(ctx context.Context, url string, from, to int64) (etag string, _ error) {
		err := j.withBytes(ctx, source, e, from, to, func(data []byte) error {
			return j.To.Send(ctx, uploadPatience, hubcall.Request{Method: http.MethodPut, SignedURL: url, Body: data}, func(resp *http.Response) error {
				etag = resp.Header.Get("ETag")
				return nil
			})
		})
		return etag, err
	}
	partSize, _ := strconv.ParseInt(upload.Header["chunk_size"], 10, 64)
	if partSize <= 0 {
		_, err := put(ctx, upload.Href, 0, e.Size)
		return err
	}
	parts := make([]object, (e.Size+partSize-1)/partSize)
	if err := parallel.For(ctx, len(parts), mostAtOnce, func(ctx context.Context, i int) error {
		etag, err := put(ctx, upload.Header[strconv.Itoa(i+1)], int64(i)*partSize, min(int64(i+1)*partSize, e.Size))
		parts[i] = object{"partNumber": i + 1, "etag": etag}
		return err
	}); err != nil {
		return err
	}
	complete := hubcall.WithJSON(http.MethodPost, "", object{"oid": e.SHA256, "parts": parts})
	// The hub reads the whole file before it answers, at no less than 10 MB/s.
	complete.SignedURL, complete.Silence = upload.Href, time.Duration(e.Size/10e6)*time.Second
	return j.To.Send(ctx, uploadPatience, complete, nil)
}
