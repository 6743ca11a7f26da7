package hubcall

import (
	"context"
	"errors"
	"net/http"
	"strconv"
	"time"

	"granary/internal/client/hubapi"
	"granary/internal/parallel"
)

const (
	// partsAtOnce bounds the parts of one file that UploadLFS asks its RangeSource for at a time.
	partsAtOnce = 64
	// slowestCheck, in bytes a second, is how slowly the hub may read a file to check it before it answers.
	slowestCheck = 10e6
)

// RangeSource calls use with the bytes [from, to) of a file. They need to stay in memory only until use returns, so a
// source can bound its memory by making callers wait.
type RangeSource func(ctx context.Context, from, to int64, use func(data []byte) error) error

// UploadLFS sends a large file for a commit to the branch, unless the hub has the file already. The hub deduplicates
// the file, and refuses it if it does not have f's SHA-256.
func (c *Client) UploadLFS(ctx context.Context, branch string, f hubapi.File, source RangeSource) error {
	batch := hubapi.LFSBatch{Operation: "upload", Transfers: []string{"basic", "multipart"}, Branch: branch, SHA256: f.SHA256, Size: f.Size}
	var answer hubapi.LFSAnswer
	if err := c.send(ctx, Long, jsonRequest(http.MethodPost, c.repo().LFSBatchPath(), batch.Body()), readJSON(&answer)); err != nil {
		return err
	}
	about, err := answer.Object()
	if refusal, ok := errors.AsType[*hubapi.Error](err); ok {
		return errors.New(refusal.Message)
	}
	upload := about.Actions["upload"]
	if err != nil || upload.Href == "" {
		return err
	}
	if partSize, _ := strconv.ParseInt(upload.Header["chunk_size"], 10, 64); partSize > 0 {
		return c.putInParts(ctx, upload, f, partSize, source)
	}
	_, err = c.putRange(ctx, upload.Href, 0, f.Size, source)
	return err
}

func (c *Client) putInParts(ctx context.Context, upload hubapi.LFSAction, f hubapi.File, partSize int64, source RangeSource) error {
	parts := make([]object, (f.Size+partSize-1)/partSize)
	err := parallel.For(ctx, len(parts), partsAtOnce, func(ctx context.Context, i int) error {
		number, from := i+1, int64(i)*partSize
		etag, err := c.putRange(ctx, upload.Header[strconv.Itoa(number)], from, min(from+partSize, f.Size), source)
		parts[i] = object{"partNumber": number, "etag": etag}
		return err
	})
	if err != nil {
		return err
	}
	complete := jsonRequest(http.MethodPost, "", object{"oid": f.SHA256, "parts": parts})
	complete.signedURL = upload.Href
	complete.extraSilence = time.Duration(f.Size/slowestCheck) * time.Second
	return c.send(ctx, uploadPatience, complete, nil)
}

func (c *Client) putRange(ctx context.Context, signedURL string, from, to int64, source RangeSource) (etag string, _ error) {
	err := source(ctx, from, to, func(data []byte) error {
		return c.send(ctx, uploadPatience, request{method: http.MethodPut, signedURL: signedURL, body: data}, func(resp *http.Response) error {
			etag = resp.Header.Get("ETag")
			return nil
		})
	})
	return etag, err
}
