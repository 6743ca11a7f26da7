package xetapi

import (
	"io"
	"net/http"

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
	const copies = 3 // the body, and the two that are made to pass it on to a stager
	if err := memory.Begin(r.Context(), copies*r.ContentLength); err != nil {
		return err
	}
	body := make([]byte, r.ContentLength)
	if _, err := io.ReadFull(r.Body, body); err != nil {
		return api.BadBody(err)
	}
	if err := memory.Use(r.Context(), pushed.ParseMemory(body)); err != nil {
		return err
	}
	patched, err := pushed.Parse(body, hash)
	if err != nil {
		return explain(err)
	}
	return s.answerBundle(w, r, func(received func()) error {
		return s.uploads.PutPatched(r.Context(), g.target(), hash, patched, received)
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
