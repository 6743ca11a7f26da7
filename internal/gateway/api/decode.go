package api

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/url"
	"os"

	"granary/internal/catalog"
	"granary/internal/gateway/memory"
)

// Limits of a JSON or form body. Its length alone says little about what it
// becomes in memory: the three bytes of `{},` make a whole struct.
const (
	maxValues = 1 << 15
	maxDepth  = 32
)

// These say how much memory a request is charged for each byte and each value of its body. That also covers the catalog
// query that is made from the body, and an answer that repeats it.
const (
	memoryPerByte  = 12
	memoryPerValue = 768
	// smallBody is read before anything is reserved, so that a usual request needs no reservation.
	smallBody = 16 << 10
)

// Limits and prices of a body that lists a commit's files, as far as it is larger than an ordinary one.
const (
	maxFileList        = 24 << 20
	maxListValues      = 1 << 17
	listMemoryPerByte  = 4
	listMemoryPerValue = 128
)

// bodyLimits bounds a body. Only a list of files may have more than its ordinary bytes, or more than maxValues.
type bodyLimits struct{ ordinary, bytes, values int64 }

// memory is what a body of this size is charged.
func (l bodyLimits) memory(bytes, values int64) int64 {
	ordinary := memoryPerByte*min(bytes, l.ordinary) + memoryPerValue*min(values, maxValues)
	return max(ordinary, listMemoryPerByte*bytes+listMemoryPerValue*values)
}

// ReadJSON decodes a body of at most limit bytes. An empty body leaves v as it is.
func ReadJSON(w http.ResponseWriter, r *http.Request, limit int64, v any) error {
	return readJSON(w, r, bodyLimits{limit, limit, maxValues}, v)
}

// ReadFileList is ReadJSON for a body that may list every file of a commit, as those of the Rust crate do. Past the ordinary
// limit it is charged only for being decoded into small structs, so the caller must charge for what it makes of each file.
func ReadFileList(w http.ResponseWriter, r *http.Request, ordinary int64, v any) error {
	return readJSON(w, r, bodyLimits{ordinary, maxFileList, maxListValues}, v)
}

func readJSON(w http.ResponseWriter, r *http.Request, limits bodyLimits, v any) error {
	body, err := readBody(w, r, limits, countJSON)
	if err != nil || len(bytes.TrimSpace(body)) == 0 {
		return err
	}
	if err := json.Unmarshal(body, v); err != nil {
		return BadBody(err)
	}
	return nil
}

// ReadForm decodes a URL-encoded body of at most limit bytes.
func ReadForm(w http.ResponseWriter, r *http.Request, limit int64) (url.Values, error) {
	body, err := readBody(w, r, bodyLimits{limit, limit, maxValues}, func(b []byte) (int, int) { return bytes.Count(b, []byte("&")) + 1, 0 })
	if err != nil {
		return nil, err
	}
	form, err := url.ParseQuery(string(body))
	if err != nil {
		return nil, BadBody(err)
	}
	return form, nil
}

// readBody reads a body, and returns it once there is memory to decode it. It reserves memory as the bytes arrive, so a
// client that sends slowly ties up little.
func readBody(w http.ResponseWriter, r *http.Request, limits bodyLimits, count func([]byte) (values, depth int)) ([]byte, error) {
	limit := limits.bytes
	if r.ContentLength > limit {
		return nil, &http.MaxBytesError{Limit: limit}
	}
	ctx, src := r.Context(), http.MaxBytesReader(w, r.Body, limit)
	if r.ContentLength > 0 {
		limit = r.ContentLength
	}
	most := limits.memory(limit, min(limit, limits.values)) + memory.RoomToGrow
	var arrived bytes.Buffer
	_, err := io.CopyN(&arrived, src, smallBody+1)
	for err == nil {
		// The next read doubles the bytes that have arrived, and their buffer may be twice as large as they are.
		if err = memory.Grow(ctx, 4*int64(arrived.Len()), most); err == nil {
			_, err = io.CopyN(&arrived, src, int64(arrived.Len()))
		}
	}
	if !errors.Is(err, io.EOF) {
		return nil, BadBody(err)
	}
	body := arrived.Bytes()
	values, depth := count(body)
	if int64(values) > limits.values || depth > maxDepth {
		return nil, Errorf(http.StatusRequestEntityTooLarge, "a request can hold at most %d values, nested at most %d deep", limits.values, maxDepth)
	}
	decoded := limits.memory(int64(len(body)), int64(values))
	if err := memory.Begin(ctx, decoded); err != nil {
		return nil, BadBody(err)
	}
	memory.Trim(ctx)
	return body, nil
}

// countJSON returns an upper bound on the number of values in a text, and its greatest depth. It
// does not check the syntax.
func countJSON(text []byte) (values, deepest int) {
	values = 1
	for i, depth, quoted := 0, 0, false; i < len(text); i++ {
		switch c := text[i]; {
		case c == '"':
			quoted = !quoted
		case quoted && c == '\\':
			i++
		case quoted:
		case c == ',':
			values++
		case c == '[' || c == '{':
			values, depth, deepest = values+1, depth+1, max(deepest, depth+1)
		case c == ']' || c == '}':
			depth--
		}
	}
	return values, deepest
}

// BadBody is the refusal of a body that could not be read or parsed, or that there is no memory for.
func BadBody(err error) error {
	_, tooLong := errors.AsType[*http.MaxBytesError](err)
	switch {
	case tooLong || errors.Is(err, memory.ErrBusy):
		return err
	case errors.Is(err, os.ErrDeadlineExceeded):
		return Errorf(http.StatusRequestTimeout, "the request's body stopped arriving")
	case errors.Is(err, memory.ErrTooLarge):
		return Errorf(http.StatusRequestEntityTooLarge, "%v", err)
	}
	return Invalid("malformed request body: %v", err)
}

// ParseSHA256 reads a SHA-256 in hexadecimal.
func ParseSHA256(s string) (sum catalog.SHA256, _ error) {
	if raw, err := hex.DecodeString(s); err == nil && len(raw) == len(sum) {
		return catalog.SHA256(raw), nil
	}
	return sum, Invalid("%.80q is not a SHA-256", s)
}
