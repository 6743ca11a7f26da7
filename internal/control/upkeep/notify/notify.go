// Package notify sends the events of webhooks to their receivers.
//
// Each hook has at most one request under way, and its next event is sent only once the catalog has noted that the receiver accepted
// the last. So whichever node leads, no event is first sent before all earlier ones have been accepted or dropped.
package notify

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos/webhooks"
	"granary/internal/clock"
	"granary/internal/control/upkeep/tenure"
)

const (
	answerWithin = 10 * time.Second
	firstPause   = time.Second
	longestPause = time.Minute
	mostRead     = 64 << 10 // of an answer, which is read only so that its connection can be used again
)

// Sender is one tenure's delivery of events.
type Sender struct {
	tenure *tenure.Tenure
	client *http.Client

	mu   sync.Mutex
	busy map[uint64]error // the hooks whose events are being sent, each with the result of its last try
}

// NewSender returns a Sender.
func NewSender(t *tenure.Tenure) *Sender {
	return &Sender{tenure: t, busy: map[uint64]error{}, client: &http.Client{
		Timeout: answerWithin,
		// Over HTTP/2 a timeout ends only its request, so it takes a ping to give up a connection that has gone silent.
		Transport: &http.Transport{Proxy: http.ProxyFromEnvironment, IdleConnTimeout: longestPause,
			HTTP2: &http.HTTP2Config{SendPingTimeout: answerWithin / 2, PingTimeout: answerWithin}},
		// A redirect would take the secret to an address that no operator gave.
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}
}

// StartDue starts sending for each hook that has events waiting.
func (s *Sender) StartDue() error {
	return s.tenure.Read(func(v *catalog.View) {
		s.mu.Lock()
		defer s.mu.Unlock()
		for _, h := range webhooks.All(v) {
			if _, busy := s.busy[h.ID]; !busy && h.Waiting() > 0 {
				s.busy[h.ID] = nil
				s.tenure.Go(func() { s.drain(s.tenure.Context(), h.ID) })
			}
		}
	})
}

// drain sends a hook's events until none is left, or the tenure ends.
func (s *Sender) drain(ctx context.Context, id uint64) {
	for more := true; more && ctx.Err() == nil; {
		_ = clock.Retry(ctx, clock.Forever, clock.Doubling(firstPause, longestPause), func() (err error) {
			more, err = s.sendOldest(ctx, id)
			s.mu.Lock()
			defer s.mu.Unlock()
			s.busy[id] = err
			return err
		})
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.busy, id)
}

// sendOldest reads the hook afresh for each try, since it may have been removed or have a new secret.
func (s *Sender) sendOldest(ctx context.Context, id uint64) (found bool, err error) {
	var h webhooks.Hook
	var e webhooks.Event
	err = s.tenure.Read(func(v *catalog.View) {
		h, _ = webhooks.ByID(v, id)
		e, found = h.Oldest(v)
	})
	if err != nil || !found {
		return false, err
	}
	if err := s.post(ctx, h, e); err != nil {
		return true, err
	}
	_, err = remote.Do(ctx, s.tenure.Cluster, webhooks.NoteDelivered{Hook: id, Number: h.Done + 1})
	return true, err
}

// post sends a hook's oldest event. Its errors leave out the URL and the answer, which may hold secrets.
func (s *Sender) post(ctx context.Context, h webhooks.Hook, e webhooks.Event) (err error) {
	defer func() {
		if withURL, ok := errors.AsType[*url.Error](err); ok {
			err = withURL.Err
		}
	}()
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, h.URL, bytes.NewReader(payload(h, e)))
	if err != nil {
		return err
	}
	req.Header.Set("Content-Type", "application/json")
	req.Header.Set("X-Webhook-Secret", h.Secret)
	req.Header.Set("X-Granary-Event", strconv.FormatUint(e.ID, 10))
	resp, err := s.client.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	_, _ = io.CopyN(io.Discard, resp.Body, mostRead)
	if resp.StatusCode/100 != 2 {
		return fmt.Errorf("it answers %d", resp.StatusCode)
	}
	return nil
}

// Warnings names the hooks whose last try failed, and those whose receivers do not keep up.
func (s *Sender) Warnings(v *catalog.View) (warnings []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, h := range webhooks.All(v) {
		failure := s.busy[h.ID]
		if failure == nil && h.Waiting() > webhooks.MaxWaiting/2 {
			failure = errors.New("it does not keep up")
		}
		if failure != nil {
			warnings = append(warnings, fmt.Sprintf("Webhook %d cannot deliver to %s: %.240s. Events waiting: %d of at most %d, dropped: %d.",
				h.ID, h.Host, failure, h.Waiting(), webhooks.MaxWaiting, h.Dropped))
		}
	}
	return warnings
}
