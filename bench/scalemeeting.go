package main

import (
	"bytes"
	"context"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"

	"granary/internal/clock"
	"granary/internal/parallel"
)

// The meetings at machine 0. The last three are held for each episode.
const (
	meetHello   = "hello"
	meetLinks   = "links"
	meetReady   = "ready"
	meetAccount = "account" // of the episode before
	meetDone    = "done"
)

// word is what a place brings to a meeting.
type word struct {
	Index   int
	Meeting string
	Failure string   `json:",omitempty"`
	Machine *machine `json:",omitempty"`
	Works   []*work  `json:",omitempty"`
	Account *account `json:",omitempty"`
}

// cue is what all places are told at the end of a meeting.
type cue struct {
	Seed    uint64
	Start   time.Time
	Probers []int             // the places that measure their links, in turn
	Commits map[string]string // the last one of each run
	Seconds float64           // that the last calm step took
}

// chair holds the meetings.
type chair struct {
	secret   string
	places   int
	patience time.Duration
	arrivals chan arrival
	server   *http.Server
}

type arrival struct {
	word
	answer chan cue
}

func (c *scaleCmd) chairURL() string {
	return "http://" + net.JoinHostPort(c.Machines[0], strconv.Itoa(c.Port))
}

func newChair(port int, secret string, places int, patience time.Duration) (*chair, error) {
	listener, err := net.Listen("tcp", fmt.Sprint(":", port))
	if err != nil {
		return nil, err
	}
	c, mux := &chair{secret: secret, places: places, patience: patience, arrivals: make(chan arrival, places)}, http.NewServeMux()
	mux.HandleFunc("POST /meet", c.receive)
	mux.HandleFunc("GET /nothing", func(http.ResponseWriter, *http.Request) {})
	mux.HandleFunc("GET /zeros", func(w http.ResponseWriter, _ *http.Request) {
		for zeros, err := make([]byte, 1<<20), error(nil); err == nil; {
			_, err = w.Write(zeros)
		}
	})
	c.server = &http.Server{Addr: listener.Addr().String(), Handler: mux}
	go c.server.Serve(listener) //nolint:errcheck // it ends when the chair is closed
	return c, nil
}

func (c *chair) receive(w http.ResponseWriter, r *http.Request) {
	a := arrival{answer: make(chan cue, 1)}
	if subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), []byte(c.secret)) != 1 {
		http.Error(w, "the machines have different secrets", http.StatusForbidden)
		return
	} else if err := json.NewDecoder(r.Body).Decode(&a.word); err != nil || a.Index < 0 || a.Index >= c.places {
		http.Error(w, "the machines have different flags", http.StatusBadRequest)
		return
	}
	c.arrivals <- a
	if a.Failure != "" {
		return
	}
	select {
	case answer := <-a.answer:
		_ = json.NewEncoder(w).Encode(answer) // the place has gone, and will be missed at the next meeting
	case <-r.Context().Done():
	}
}

// hold waits for every place, and tells them all what decide returns. The words are in the places' order.
func (c *chair) hold(ctx context.Context, meeting string, decide func([]word) (cue, error)) error {
	ctx, cancel := context.WithTimeout(ctx, c.patience)
	defer cancel()
	words, answers := make([]word, c.places), make([]chan cue, c.places)
	for range c.places {
		select {
		case a := <-c.arrivals:
			if a.Failure != "" {
				return fmt.Errorf("machine %d: %s", a.Index, a.Failure)
			} else if a.Meeting != meeting || answers[a.Index] != nil {
				return fmt.Errorf("machine %d came twice, or to %q in place of %q: check the flags", a.Index, a.Meeting, meeting)
			}
			words[a.Index], answers[a.Index] = a.word, a.answer
		case <-ctx.Done():
			var absent []int
			for i := range answers {
				if answers[i] == nil {
					absent = append(absent, i)
				}
			}
			return fmt.Errorf("machines %v did not come to %q: %w", absent, meeting, ctx.Err())
		}
	}
	answer, err := decide(words)
	if err != nil {
		return err
	}
	for _, to := range answers {
		to <- answer
	}
	return nil
}

// close lets the last cues out, and then ends the meetings, which ends the places too.
func (c *chair) close() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	_ = c.server.Shutdown(ctx) // places that still wait are cut off
	c.server.Close()
}

// meet returns once every place has come. Machine 0 may start after the others.
func meet(ctx context.Context, chairURL, secret string, w word) (answer cue, _ error) {
	body, err := json.Marshal(w)
	if err != nil {
		return answer, err
	}
	for {
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, chairURL+"/meet", bytes.NewReader(body))
		if err != nil {
			return answer, err
		}
		request.Header.Set("Authorization", secret)
		text, err := answerTo(request)
		if err == nil {
			return answer, json.Unmarshal(text, &answer)
		} else if w.Meeting != meetHello || !errors.Is(err, syscall.ECONNREFUSED) || ctx.Err() != nil {
			return answer, fmt.Errorf("meeting at machine 0: %w", err)
		}
		clock.Sleep(ctx, 200*time.Millisecond)
	}
}

// linkProbe is how long a link is measured.
const linkProbe = 3 * time.Second

// measureLink returns the round trip to machine 0, and the bytes a second that eight streams carry from it.
func measureLink(ctx context.Context, chairURL string) (roundTrip, rate float64, err error) {
	var trips samples
	for range 5 {
		took, err := timed(func() error { _, err := get(ctx, chairURL+"/nothing"); return err })
		if err != nil {
			return 0, 0, err
		}
		trips.add("", took)
	}
	var got atomic.Int64
	const slowStart = time.Second
	counted := time.Now().Add(slowStart)
	err = parallel.For(ctx, 8, 8, func(context.Context, int) error {
		zeros, err := (&http.Client{Timeout: 10 * linkProbe}).Get(chairURL + "/zeros")
		if err != nil {
			return err
		}
		defer zeros.Body.Close()
		for room := make([]byte, 256<<10); err == nil && time.Since(counted) < linkProbe-slowStart; {
			var n int
			if n, err = io.ReadFull(zeros.Body, room); n > 0 && time.Now().After(counted) {
				got.Add(int64(n))
			}
		}
		return err
	})
	return trips.quantile("", 0), float64(got.Load()) / (linkProbe - slowStart).Seconds(), err
}
