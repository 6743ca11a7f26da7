package xetapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/clock"
	"granary/internal/format/patch"
	"granary/internal/format/xet"
	"granary/internal/gateway/api"
	"granary/internal/gateway/filehash"
	"granary/internal/gateway/ingest"
	"granary/internal/gateway/memory"
	"granary/internal/upload"
)

// manifestFor bounds the work on one manifest, which for the largest file is mostly its SHA-256.
const manifestFor = 4 * time.Hour

// refusalTick hides how long it took to find that a manifest names chunks which it may not use. The refusal is sent
// only after a whole number of ticks.
const refusalTick = time.Second

// progressEvery is how often a client is told how far the check of its manifest has got. No event falls due together with
// a prompt refusal, so all of those look the same.
const progressEvery = refusalTick * 3 / 2

type object = map[string]any

// putBundle stores a bundle. It always answers that the bundle is new, so that the caller does not
// learn whether someone else has it.
func (s *Server) putBundle(w http.ResponseWriter, r *http.Request, g grant) error {
	hash, err := bundleHash(r, upload.MaxBody)
	if err != nil {
		return err
	}
	return s.answerBundle(w, r, func(received func()) error {
		return s.uploads.PutBundle(r.Context(), g.target(), hash, r.ContentLength, r.Body, received)
	})
}

// bundleHash returns the hash of the bundle that a request brings, and checks the length of its body.
func bundleHash(r *http.Request, limit int64) (xet.Hash, error) {
	hash, err := pathHash(r)
	if err == nil && r.ContentLength < 0 {
		err = api.Errorf(http.StatusLengthRequired, "a bundle needs a Content-Length")
	} else if err == nil && r.ContentLength > limit {
		err = tooLong("bundle", limit)
	}
	return hash, err
}

// answerBundle runs put, and keeps the client waiting from when that calls received.
func (s *Server) answerBundle(w http.ResponseWriter, r *http.Request, put func(received func()) error) error {
	var stop func() bool
	err := put(func() {
		// The JavaScript client, whose fetch always sends this header, looks only at the status. The others ignore a 102.
		if r.Header.Get("Sec-Fetch-Mode") != "" {
			stop = api.KeepUndecided(w, s.keepAliveEvery)
		} else {
			stop = s.keepAlive(w)
		}
	})
	inserted := object{"was_inserted": true}
	switch started := stop != nil && stop(); {
	case started && err == nil:
		api.AppendJSON(w, inserted)
	case started:
		// The status has been sent already. An answer that ends without JSON makes the client send the bundle again.
		slog.Warn("a bundle that had to wait must be sent again", "request", api.RequestID(w), "err", err)
	case err == nil:
		return api.JSON(w, http.StatusOK, inserted)
	default:
		return explain(err)
	}
	return nil
}

func tooLong(what string, limit int64) error {
	return api.Errorf(http.StatusRequestEntityTooLarge, "a %s may have at most %d bytes", what, limit)
}

func explain(err error) *api.Error {
	if errors.Is(err, xet.ErrMalformed) || errors.Is(err, patch.ErrMalformed) {
		return api.Invalid("%v", err)
	}
	return api.Explain(err)
}

// putManifestV1 sends nothing until the manifest is recorded. The client sets no time limit on
// this route.
func (s *Server) putManifestV1(w http.ResponseWriter, r *http.Request, g grant) error {
	manifest, err := readManifest(r)
	if err != nil {
		return err
	}
	if err := s.addManifest(r, g, manifest, new(filehash.Progress)); err != nil {
		return err
	}
	return api.JSON(w, http.StatusOK, object{"result": 1})
}

// putManifestV2 answers with events. The client shows its user the message of
// an error event, but not that of an error status.
func (s *Server) putManifestV2(w http.ResponseWriter, r *http.Request, g grant) error {
	const events = "application/x-ndjson"
	manifest, err := readManifest(r)
	if err != nil {
		return err
	}
	w.Header().Set("Content-Type", events)
	w.Header().Set("Cache-Control", "no-cache")
	w.Header().Set("X-Accel-Buffering", "no")
	var progress filehash.Progress
	stop := api.KeepAlive(w, progressEvery, events, func() string {
		return fmt.Sprintf(`{"type":"validating","verified":%d,"total":100}`+"\n", progress.Percent())
	})
	err = s.addManifest(r, g, manifest, &progress)
	stop()
	if err == nil {
		api.AppendJSON(w, object{"type": "result", "result": 1})
		return nil
	}
	e := api.Explain(err)
	if e.Status >= 500 && r.Context().Err() == nil {
		slog.Warn("manifest failed", "request", api.RequestID(w), "err", err)
	}
	api.AppendJSON(w, object{"type": "error", "code": catalog.CodeOf(err), "message": e.Message, "retryable": e.Status >= 500})
	return nil
}

func readManifest(r *http.Request) ([]xet.File, error) {
	if r.ContentLength > xet.MaxManifestLen {
		return nil, tooLong("manifest", xet.MaxManifestLen)
	}
	manifest, err := ingest.ReadManifest(r.Context(), r.Body)
	if errors.Is(err, memory.ErrTooLarge) {
		return nil, api.BadBody(err)
	} else if err != nil {
		return nil, explain(err)
	}
	return manifest, nil
}

func (s *Server) addManifest(r *http.Request, g grant, manifest []xet.File, progress *filehash.Progress) error {
	ctx, cancel := context.WithTimeout(r.Context(), manifestFor)
	defer cancel()
	began := time.Now()
	err := s.uploads.AddManifest(ctx, g.target(), manifest, progress)
	if err == nil {
		// The upload has lasted at least since its token was issued, and any gateway can tell when that was.
		s.uploads.AwaitPlacement(ctx, g.target(), manifest, time.Unix(0, g.Expires).Add(-writeTokenLife), began)
	}
	if catalog.CodeOf(err) != files.BundleMissing {
		return err
	}
	// Refusing takes longer if the bundle is stored, since its table must be read. The time must not reveal that.
	_ = clock.Sleep(ctx, refusalTick-time.Since(began)%refusalTick) // if ctx has ended, newEpoch reports it
	return cmp.Or(s.newEpoch(ctx, r, g.Caller.User), err)
}
