// Package modelinfo describes a model from its own files: the main settings in its configuration, and how many
// parameters its checkpoint has.
//
// The files are users' input and can be large. So the bytes that all requests read at once are bounded, and each file's
// summary is cached under its SHA-256. The cache checks no access, since a caller can only name a file that it has
// found in a revision which it may read.
package modelinfo

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"

	"golang.org/x/sync/semaphore"

	"granary/internal/catalog/repos/trees"
	"granary/internal/gateway/answers"
	"granary/internal/gateway/api"
	"granary/internal/gateway/reporead"
)

// Limits of reading JSON out of users' files.
const (
	maxJSON     = 25_000_000 // bytes of one file, which is also the clients' limit for a safetensors header
	readingRoom = 32 << 20   // bytes in memory at once, for all requests together
	leastRead   = 2 << 20    // the least room that a read takes, which bounds how many run at once
	cacheSize   = 16 << 20   // bytes of summaries
)

// Cache makes summaries of files and remembers them. It is safe for concurrent use.
type Cache struct {
	summaries *answers.Cache
	room      *semaphore.Weighted
}

// NewCache returns an empty cache.
func NewCache() *Cache {
	return &Cache{answers.New(cacheSize), semaphore.NewWeighted(readingRoom)}
}

// partFinder finds the part of a file that is to be summarised.
type partFinder func(e trees.TreeEntry, read reporead.Content) (offset, length int64, _ error)

func wholeFile(e trees.TreeEntry, _ reporead.Content) (offset, length int64, _ error) {
	return 0, e.Size, nil
}

// outcome is what the cache stores for a file: its summary, or why the file is malformed.
type outcome[T any] struct {
	Value   T
	Problem string
}

// summarise returns what parse makes of one part of a file. kind tells the different summaries of one file apart.
func summarise[T any](c *Cache, repo reporead.Reader, e trees.TreeEntry, kind string, find partFinder, parse func([]byte) (T, error)) (none T, err error) {
	key := kind + " " + e.SHA256.String()
	encoded, ok := c.summaries.LookUp(key)
	if !ok {
		if encoded, err = readOutcome(c, key, repo, e, find, parse); err != nil {
			return none, err
		}
	}
	var result outcome[T]
	if err := json.Unmarshal(encoded, &result); err != nil || result.Problem == "" {
		return result.Value, err
	}
	return result.Value, malformed(e.Name, result.Problem)
}

// readOutcome reads and parses a file once there is room for it, and caches the encoded outcome under key. A failure
// to read is not cached.
func readOutcome[T any](c *Cache, key string, repo reporead.Reader, e trees.TreeEntry, find partFinder, parse func([]byte) (T, error)) ([]byte, error) {
	read, err := repo.Open(e)
	if err != nil {
		return nil, err
	}
	offset, length, err := find(e, read)
	if err != nil {
		return nil, err
	}
	room := min(max(length, leastRead), maxJSON)
	if err := c.room.Acquire(repo.Request.Context(), room); err != nil {
		return nil, err
	}
	defer c.room.Release(room)
	if encoded, ok := c.summaries.LookUp(key); ok { // another request did the work while this one waited
		return encoded, nil
	}
	var result outcome[T]
	if length <= 0 || length > min(maxJSON, e.Size-offset) {
		result.Problem = fmt.Sprintf("its JSON is missing, or longer than %d bytes", maxJSON)
	} else {
		text := bytes.NewBuffer(make([]byte, 0, length))
		if err := read(text, offset, length); err != nil {
			return nil, err
		}
		if result.Value, err = parse(text.Bytes()); err != nil {
			result.Problem = fmt.Sprintf("%.200v", err)
		}
	}
	encoded, err := json.Marshal(result)
	if err == nil {
		c.summaries.Keep(key, encoded)
	}
	return encoded, err
}

func malformed(path, problem string) error {
	return api.Errorf(http.StatusUnprocessableEntity, "%s cannot be summarised: %s", path, problem)
}

// Unusable reports whether an error is about a malformed or purged file, which asking again will not cure.
func Unusable(err error) bool {
	return err != nil && (api.Explain(err).Status == http.StatusUnprocessableEntity || api.Explain(err).Status == http.StatusGone)
}
