package lfs

import (
	"net/http"
	"strconv"
	"strings"

	"granary/internal/catalog"
	"granary/internal/clock"
	"granary/internal/gateway/api"
	"granary/internal/gateway/ingest"
	"granary/internal/gateway/memory"
)

// uploadPath is the path of every upload URL. The ticket is in the query, because queries are not logged.
const uploadPath = "/api/lfs/upload"

// ticket is the signed content of an upload URL. The client sends no other credentials there.
//
// An upload in parts needs no state on any gateway. Each part is stored as a file of its own that is never
// committed, and the part's ETag is that file's SHA-256.
type ticket struct {
	_        struct{} `cbor:",toarray"`
	Caller   api.Admission
	Rev      string
	SHA256   catalog.SHA256
	Size     int64
	PartSize int64 // zero for an upload in one piece
	Expires  int64
}

func (t ticket) parts() int {
	if t.PartSize == 0 {
		return 0
	}
	return int((t.Size + t.PartSize - 1) / t.PartSize)
}

func (s *Server) url(r *http.Request, t ticket, part int) string {
	u := api.BaseURL(r) + uploadPath + "?ticket=" + s.tickets.Sign(t)
	if part > 0 {
		u += "&part=" + strconv.Itoa(part)
	}
	return u
}

// Register adds the signed URLs to a gateway's public routes.
func (s *Server) Register(mux api.Router) {
	mux.Handle("PUT "+uploadPath, s.signedURL(s.put))
	mux.Handle("POST "+uploadPath, s.signedURL(s.complete))
}

func (s *Server) signedURL(serve func(http.ResponseWriter, *http.Request, ticket) error) http.Handler {
	return api.Handler(func(w http.ResponseWriter, r *http.Request) error {
		t, ok := s.tickets.Open(r.URL.Query().Get("ticket"))
		if !ok || clock.Now().Unix() > t.Expires {
			return api.Errorf(http.StatusForbidden, "the upload URL is wrong or has expired")
		}
		if _, err := t.Caller.Check(r, s.cluster); err != nil {
			return err
		}
		memory.MarkBulk(r.Context())
		return serve(w, r, t)
	})
}

func (s *Server) put(w http.ResponseWriter, r *http.Request, t ticket) error {
	sum, err := s.store(r, t)
	if err == nil {
		w.Header().Set("ETag", `"`+sum.String()+`"`)
	}
	return err
}

// store stores the body, which is the whole file or one part, and returns its SHA-256.
func (s *Server) store(r *http.Request, t ticket) (catalog.SHA256, error) {
	to := t.Caller.Target(t.Rev)
	if t.PartSize == 0 {
		_, err := s.uploads.Put(r.Context(), to, ingest.Input{Body: r.Body, Size: t.Size, SHA256: t.SHA256})
		return t.SHA256, err
	}
	n, _ := strconv.Atoi(r.URL.Query().Get("part"))
	if n < 1 || n > t.parts() {
		return catalog.SHA256{}, api.Invalid("this upload has parts 1 to %d", t.parts())
	}
	offset := int64(n-1) * t.PartSize
	return s.uploads.PutPart(r.Context(), to, t.SHA256, ingest.Input{Body: r.Body, Size: min(t.PartSize, t.Size-offset), Offset: offset})
}

func (s *Server) complete(w http.ResponseWriter, r *http.Request, t ticket) error {
	var req struct {
		Parts []struct {
			Number int    `json:"partNumber"`
			ETag   string `json:"etag"`
		} `json:"parts"`
	}
	if err := api.ReadJSON(w, r, 256*(maxBatchParts+1), &req); err != nil {
		return err
	}
	parts := make([]catalog.SHA256, t.parts())
	if len(parts) == 0 || len(req.Parts) != len(parts) {
		return api.Invalid("this upload has %d parts, not %d", len(parts), len(req.Parts))
	}
	for _, p := range req.Parts {
		sum, err := parseOID(strings.Trim(p.ETag, `"`))
		if err != nil || p.Number < 1 || p.Number > len(parts) {
			return api.Invalid("part %d has a wrong number or ETag", p.Number)
		}
		parts[p.Number-1] = sum
	}
	if err := s.uploads.Join(r.Context(), t.Caller.Target(t.Rev), parts, t.SHA256, t.Size); err != nil {
		return err
	}
	return api.JSON(w, http.StatusOK, struct{}{})
}
