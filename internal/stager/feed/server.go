package feed

// This file has a stager's routes.

import (
	"context"
	"encoding/binary"
	"io"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"granary/internal/dev/sim/disk"
	"granary/internal/parallel"
	"granary/internal/rpc"
)

const (
	// recordPath is followed by a key. A GET returns n bytes from off. A PUT carries a record of n bytes, and then its
	// verdict in eight: see Store.put.
	recordPath = "/v8/feed/"
	// outlinesMethod answers in order, with nothing for a record that the stager lacks.
	outlinesMethod rpc.Method[[]Key, [][]byte] = "/v8/feed-outlines"

	// putWithin bounds the time from the start of a record to its verdict.
	putWithin = time.Minute
	// arrivalWait is how long a reader waits for a record that is arriving. After the commit, its last bytes are on their way.
	arrivalWait = time.Second
	// mostOutlineBytes bounds one answer.
	mostOutlineBytes = 8 << 20
	filesAtOnce      = 16
)

// Register adds the routes that Writer and Reader call.
func (s *Store) Register(mux *http.ServeMux) {
	mux.HandleFunc("PUT "+recordPath+"{key}", route(s.servePut))
	mux.HandleFunc("GET "+recordPath+"{key}", route(s.serveGet))
	outlinesMethod.Handle(mux, s.outlines)
}

func urlOf(stager rpc.Peer, k Key, off, n int) string {
	return stager.URL + recordPath + k.String() + "?off=" + strconv.Itoa(off) + "&n=" + strconv.Itoa(n)
}

func route(serve func(w http.ResponseWriter, r *http.Request, k Key, off, n int64) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		k, ok := parseKey(r.PathValue("key"))
		off, badOff := strconv.ParseUint(r.URL.Query().Get("off"), 10, 30)
		n, badN := strconv.ParseUint(r.URL.Query().Get("n"), 10, 30)
		if !ok || badOff != nil || badN != nil || off+n > maxRecordLen {
			rpc.WriteError(w, rpc.Errorf(http.StatusBadRequest, "no record has such a name and range"))
		} else if err := serve(w, r, k, int64(off), int64(n)); err != nil {
			rpc.WriteError(w, err)
		}
	}
}

func (s *Store) servePut(w http.ResponseWriter, r *http.Request, k Key, _, n int64) error {
	if err := http.NewResponseController(w).SetReadDeadline(time.Now().Add(putWithin)); err != nil {
		return err
	}
	age, _ := time.ParseDuration(r.URL.Query().Get("age")) // a failure leaves zero
	return s.put(k, n, time.Now().Add(-age), r.Body, func() (seen uint64) {
		_ = binary.Read(r.Body, binary.LittleEndian, &seen) // a failure leaves zero
		return seen
	})
}

func (s *Store) serveGet(w http.ResponseWriter, r *http.Request, k Key, off, n int64) error {
	f, err := s.open(r.Context(), k)
	if err != nil {
		return rpc.Errorf(http.StatusGone, "%v", err)
	}
	defer f.Close()
	if _, err := f.Seek(off, io.SeekStart); err != nil {
		return err
	}
	disk.Read(r.Context(), int(n))
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set("Content-Length", strconv.FormatInt(n, 10))
	_, _ = io.CopyN(w, f, n) // if this fails, the reply is too short and the caller sees an error
	return nil
}

func (s *Store) outlines(ctx context.Context, keys []Key) ([][]byte, error) {
	waiting, cancel := context.WithTimeout(ctx, arrivalWait)
	defer cancel()
	found := make([][]byte, len(keys))
	var total atomic.Int64
	return found, parallel.For(ctx, len(keys), filesAtOnce, func(_ context.Context, i int) error {
		if outline := s.outline(waiting, keys[i]); total.Add(int64(len(outline))) <= mostOutlineBytes {
			found[i] = outline
		}
		return nil
	})
}

// outline returns the start of a record, unchecked, or nil.
func (s *Store) outline(ctx context.Context, k Key) []byte {
	f, err := s.open(ctx, k)
	if err != nil {
		return nil
	}
	defer f.Close()
	var n uint32
	if binary.Read(f, binary.LittleEndian, &n) != nil || n > maxOutlineLen {
		return nil
	}
	outline := make([]byte, prefixLen+n)
	if _, err := f.ReadAt(outline, 0); err != nil {
		return nil
	}
	return outline
}
