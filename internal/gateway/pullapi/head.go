package pullapi

import (
	"encoding/json"
	"net/http"

	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos/releasing"
	"granary/internal/format/progress"
	"granary/internal/gateway/api"
	"granary/internal/gateway/memory"
	"granary/internal/gateway/rollout"
)

// Follow adds the route by which a follower learns what its revision names. If it knows that already, the request is held
// until there is a change. The answer is then looked up afresh, with the caller's access, as for a request that has just come.
//
// A follower may ask for a preview with a head that is news to it. That takes the listing from hubAPI.
func (s *Server) Follow(mux api.Router, hubAPI http.Handler, watcher *rollout.Watcher) {
	mux.Handle("GET "+Prefix+"/revision/{rev...}", api.Handler(func(w http.ResponseWriter, r *http.Request) error {
		var rev releasing.GetHead
		var head progress.Head
		var admitted *http.Request
		lookUp := s.route(func(c *call) error {
			rev = releasing.GetHead{Repo: c.repo.ID, Rev: r.PathValue("rev")}
			found, err := api.Fresh(c.Lookup, rev)
			head, admitted = rollout.HeadOf(c.repo.ID, found), c.Request
			return err
		})
		w.Header().Set("Cache-Control", "no-store")
		known := r.URL.Query().Get("known")
		err := lookUp(w, onTheBeat(r, known != ""))
		if err == nil && head.Digest() == known {
			memory.Restart(r.Context())
			stop := pulse(w, r)
			isNews := watcher.Await(r.Context(), rev, known)
			if r.Context().Err() != nil {
				stop()
				return nil // A follower that stops is no failure of the hub's.
			}
			err = lookUp(&keptAnswer{header: http.Header{}}, onTheBeat(r, !isNews)) // w is still pulsing.
			if hasBegun := stop(); err != nil && hasBegun {
				return nil // The follower asks again, and is refused then.
			}
		}
		if err != nil {
			return err
		}
		if !api.Flag(r.URL.Query().Get("preview")) || head.Digest() == known || head.Unfinished != "" {
			w.Header().Set("Content-Type", "application/json")
			api.AppendJSON(w, head)
			return nil
		}
		// The head leaves at once, since it may call off a pull that is under way.
		w.Header().Set("Content-Type", "application/octet-stream")
		if json.NewEncoder(w).Encode(head) == nil && http.NewResponseController(w).Flush() == nil {
			memory.Restart(r.Context())
			s.sendPreview(w, api.AsPart(admitted), hubAPI, head.Commit)
		}
		return nil
	}))
}

// pulse sends pulses until stop is called, if the follower has asked for them.
func pulse(w http.ResponseWriter, r *http.Request) (stop func() (hasBegun bool)) {
	if !api.Flag(r.URL.Query().Get(progress.PulseParameter)) {
		return func() bool { return false }
	}
	w.Header().Set("X-Accel-Buffering", "no")
	return api.KeepAlive(w, progress.PulseEvery, "application/octet-stream", func() string { return "\n" })
}

// onTheBeat has a request that can wait share its confirmation with all others that can.
func onTheBeat(r *http.Request, canWait bool) *http.Request {
	if !canWait {
		return r
	}
	return r.WithContext(remote.OnTheBeat(r.Context()))
}

// patientRoute is route for requests that may say that they can wait.
func (s *Server) patientRoute(serve func(*call) error) api.Handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		return s.route(serve)(w, onTheBeat(r, api.Flag(r.URL.Query().Get("patient"))))
	}
}
