package ingesttest

import (
	"io"
	"net/http"
	"slices"

	"granary/internal/catalog/files"
	"granary/internal/must"
	"granary/internal/upload"
)

// PushRearranged pushes a file, and then a second one whose terms repeat and skip chunks of the first one's bundle.
// It returns the second.
func (r *Rig) PushRearranged(to upload.Target) (data []byte, _ files.Located) {
	old := Noise(1, 12<<20)
	r.Push(to, old)
	data = slices.Concat(old[:3<<20], Noise(2, 300_000), old[8<<20:], old[1<<20:4<<20])
	return data, r.Push(to, data)
}

// Answer is an HTTP response that has been read to its end.
type Answer struct {
	Status int
	Header http.Header
	Body   []byte
}

// Download gets the URL. ranges, unless it is empty, is what follows "bytes=" in the Range header.
// The token is sent only if sendToken is true.
func (r *Rig) Download(url, ranges, token string, sendToken bool) Answer {
	req := must.Get(http.NewRequestWithContext(r.T.Context(), http.MethodGet, url, nil))
	if ranges != "" {
		req.Header.Set("Range", "bytes="+ranges)
	}
	if sendToken {
		req.Header.Set("Authorization", "Bearer "+token)
	}
	resp := must.Get(http.DefaultClient.Do(req))
	defer resp.Body.Close()
	return Answer{resp.StatusCode, resp.Header, must.Get(io.ReadAll(resp.Body))}
}
