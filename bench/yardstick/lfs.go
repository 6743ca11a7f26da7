package main

import (
	"encoding/json"
	"io"
	"net/http"
)

// lfsBatch asks for each object that is not here yet, in one piece.
func (s *server) lfsBatch(w http.ResponseWriter, r *http.Request) {
	var req struct {
		Objects []struct {
			OID  string
			Size int64
		}
	}
	if err := json.NewDecoder(r.Body).Decode(&req); err != nil {
		badRequest(w, err)
		return
	}
	objects := []object{}
	s.mu.RLock()
	for _, o := range req.Objects {
		entry := object{"oid": o.OID, "size": o.Size}
		if s.bySHA[o.OID] == nil {
			entry["actions"] = object{"upload": object{"href": baseURL(r) + "/lfs/" + o.OID}}
		}
		objects = append(objects, entry)
	}
	s.mu.RUnlock()
	reply(w, object{"transfer": "basic", "objects": objects})
}

// lfsPut drops the bytes, so the file can be committed but not downloaded.
func (s *server) lfsPut(w http.ResponseWriter, r *http.Request) {
	size, err := io.CopyBuffer(struct{ io.Writer }{io.Discard}, r.Body, make([]byte, 1<<20))
	if err != nil {
		badRequest(w, err)
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.bySHA[r.PathValue("oid")] = &file{sha256: r.PathValue("oid"), size: size}
}
