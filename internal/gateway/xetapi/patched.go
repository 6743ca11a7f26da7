package xetapi

import (
	"io"
	"net/http"

	"granary/internal/catalog"
	"granary/internal/format/pushed"
	"granary/internal/gateway/api"
	"granary/internal/gateway/memory"
)

// putPatched is putBundle for a bundle that comes as patches. After any refusal but a temporary one, the client sends it plain.
func (s *Server) putPatched(w http.ResponseWriter, r *http.Request, g grant) error {
	hash, err := bundleHash(r, pushed.MaxLen)
	if err != nil {
		return err
	}
	memory.MarkBulk(r.Context())
	const least = 256 << 10 // bounds how many bundles a user has under way, however short their patches are
	size := max(r.ContentLength, least)
	if !s.cluster.Has(catalog.PatchesHaveReceipts) {
		size *= 2 // it is copied to be passed on
	}
	if err := memory.Begin(r.Context(), size); err != nil {
		return err
	}
	body := make([]byte, r.ContentLength)
	if _, err := io.ReadFull(r.Body, body); err != nil {
		return api.BadBody(err)
	}
	return s.answerBundle(w, r, func(received func()) error {
		return s.uploads.PutPatched(r.Context(), g.target(), hash, body, received)
	})
}

// putStart takes a manifest whose one file is the start of a file that is still being sent.
func (s *Server) putStart(w http.ResponseWriter, r *http.Request, g grant) error {
	manifest, err := readManifest(r)
	if err != nil {
		return err
	} else if len(manifest) != 1 {
		return api.Invalid("a start is that of one file")
	}
	s.uploads.HashStart(g.target(), manifest[0])
	w.WriteHeader(http.StatusNoContent)
	return nil
}
