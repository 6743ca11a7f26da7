package hub

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"

	"golang.org/x/sync/semaphore"

	"granary/internal/catalog/repos/trees"
	"granary/internal/gateway/answers"
	"granary/internal/gateway/api"
)

// Limits of reading JSON out of users' files.
const (
	maxDigested = 25_000_000 // bytes of one file, which is also the clients' limit for a safetensors header
	digestRoom  = 32 << 20   // bytes held at once, for all requests
	keptDigests = 16 << 20   // bytes of summaries
	leastDigest = 2 << 20    // what one read counts as, which bounds how many run at once
)

// digests works out short summaries of files, such as a checkpoint's parameter
// counts, and keeps them by the file's SHA-256. Callers have found the file in a
// revision that they may read.
type digests struct {
	kept *answers.Cache
	room *semaphore.Weighted
}

func newDigests() *digests {
	return &digests{answers.New(keptDigests), semaphore.NewWeighted(digestRoom)}
}

// partFinder finds the part of a file that is to be summarised.
type partFinder func(e trees.TreeEntry, read content) (offset, length int64, _ error)

func wholeFile(e trees.TreeEntry, _ content) (offset, length int64, _ error) { return 0, e.Size, nil }

// digest returns a file's summary of one kind. If the file is malformed, that is remembered too.
func digest[T any](d *digests, c Contents, e trees.TreeEntry, kind string, find partFinder, parse func([]byte) (T, error)) (T, error) {
	var result struct {
		Value   T
		Problem string
	}
	key := kind + " " + e.SHA256.String()
	kept, ok := d.kept.LookUp(key)
	if !ok {
		read, err := c.open(e)
		if err != nil {
			return result.Value, err
		}
		offset, length, err := find(e, read)
		if err != nil {
			return result.Value, err
		}
		room := min(max(length, leastDigest), maxDigested)
		if err := d.room.Acquire(c.Request.Context(), room); err != nil {
			return result.Value, err
		}
		defer d.room.Release(room)
		if kept, ok = d.kept.LookUp(key); !ok { // another request may have done it meanwhile
			if length <= 0 || length > min(maxDigested, e.Size-offset) {
				result.Problem = fmt.Sprintf("its JSON is missing, or longer than %d bytes", maxDigested)
			} else {
				text := bytes.NewBuffer(make([]byte, 0, length))
				if err := read(text, offset, length); err != nil {
					return result.Value, err
				}
				if result.Value, err = parse(text.Bytes()); err != nil {
					result.Problem = fmt.Sprintf("%.200v", err)
				}
			}
			if kept, err = json.Marshal(result); err != nil {
				return result.Value, err
			}
			d.kept.Keep(key, kept)
		}
	}
	if err := json.Unmarshal(kept, &result); err != nil || result.Problem == "" {
		return result.Value, err
	}
	return result.Value, malformed(e.Name, result.Problem)
}

func malformed(path, problem string) error {
	return api.Errorf(http.StatusUnprocessableEntity, "%s cannot be summarised: %s", path, problem)
}

// unusable reports whether an error is about a malformed or purged file, which asking again will not cure.
func unusable(err error) bool {
	return err != nil && (api.Explain(err).Status == http.StatusUnprocessableEntity || api.Explain(err).Status == http.StatusGone)
}

// eachMember calls visit for the members of a JSON object, one at a time and
// without copying them, so that millions of them take no more memory than one.
func eachMember(text []byte, visit func(name string, value []byte) error) error {
	dec := json.NewDecoder(bytes.NewReader(text))
	if first, err := dec.Token(); err != nil || first != json.Delim('{') {
		return errors.New("it does not hold a JSON object")
	}
	for dec.More() {
		name, err := dec.Token()
		if err != nil {
			return err
		}
		start := dec.InputOffset()
		if err := dec.Decode(new(skipped)); err != nil {
			return err
		}
		if err := visit(name.(string), bytes.TrimLeft(text[start:dec.InputOffset()], ": \t\r\n")); err != nil {
			return err
		}
	}
	_, err := dec.Token()
	return err
}

// skipped takes any JSON value and keeps none of it.
type skipped struct{}

func (*skipped) UnmarshalJSON([]byte) error { return nil }
