package push

// This file commits files that have been uploaded, alone or as one part of a step.

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"time"

	"granary/internal/client/hubapi"
	"granary/internal/format/checkpoint"
)

// Part is a folder's place among those of the processes that make one commit together.
type Part struct {
	Number, Of int
	Step       string
	// Timeout is how long the part waits for the others, once it has been sent.
	Timeout time.Duration
}

// withdrawWithin bounds the last request of a push that has been told to stop.
const withdrawWithin = 5 * time.Second

func (p *Pusher) commit(ctx context.Context, files []*file) (string, error) {
	header := hubapi.PartHeader{Parts: max(p.Part.Of, 1), Delete: p.Delete, Head: p.head, Attempt: p.Part.attempt(), Indexes: map[string][]string{}}
	header.Sender = hubapi.Sender{Step: p.Part.Step, Part: p.Part.Number, ID: make([]byte, 16)}
	rand.Read(header.ID)
	if p.Part.Of == 0 {
		header.Step = rand.Text()
	}
	content := func(i int) ([]byte, error) { return files[i].start(files[i].size()) }
	added, cut := make([]hubapi.Added, len(files)), ""
	for i, f := range files {
		added[i] = hubapi.Added{Path: f.path, Size: f.size(), SHA256: f.sha256, Inline: f.inline}
		if found := f.examine(); found.Cut {
			cut = f.path
		} else if found.Shards != nil {
			header.Indexes[f.path] = found.Shards
		}
	}
	header.Millis = time.Since(p.times.start).Milliseconds() + 1
	state, err := p.Hub.SendPart(ctx, p.Branch, header, p.Message, added, content)
	if err == nil {
		state, err = p.await(ctx, header.Sender, state)
	}
	if err != nil && hubapi.Transient(err) {
		state, err = p.withdraw(ctx, header.Sender, err)
	} else if err != nil && header.Parts == 1 {
		// An only part is committed by the request that brings it, so the hub may have refused a second try after the first had succeeded.
		if before, _ := p.Hub.WithdrawPart(ctx, p.Branch, header.Sender); before.Commit != "" {
			state, err = before, nil
		}
	}
	if err == nil && state.Repeated && p.Part.Of > 1 {
		if isNew, err := p.isNewStep(ctx); err != nil {
			return "", err
		} else if isNew {
			return p.commit(ctx, files)
		}
	}
	if cut != "" && err == nil {
		state.Gap = checkpoint.CutShort(cut).Text
	}
	if state.Gap != "" {
		p.Say(fmt.Sprintf("This push does not count as a whole checkpoint, since among its files %s.", state.Gap))
	}
	return state.Commit, err
}

// examine finds nothing in a file that has been deleted since it was sent. Only a warning depends on it, since the hub judges
// the stored bytes.
func (f *file) examine() (found checkpoint.Finding) {
	if kind := checkpoint.KindOf(f.path); kind != checkpoint.Opaque && f.memory != nil {
		found, _ = kind.Examine(bytes.NewReader(f.memory.Bytes), f.size())
	} else if kind != checkpoint.Opaque {
		if opened, err := os.Open(f.local); err == nil {
			defer opened.Close()
			found, _ = kind.Examine(opened, f.size())
		}
	}
	return found
}

// errWaitedEnough says that a part has waited for as long as its Timeout.
var errWaitedEnough = errors.New("the other parts are late")

// await answers the hub's roll calls until the step is committed.
func (p *Pusher) await(ctx context.Context, sender hubapi.Sender, state hubapi.PartState) (_ hubapi.PartState, err error) {
	waiting, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if p.Part.Of > 1 {
		defer time.AfterFunc(p.Part.Timeout, func() { cancel(errWaitedEnough) }).Stop()
	}
	defer p.Progress.Waiting.Store(nil)
	for state.Commit == "" && err == nil {
		p.Progress.Waiting.Store(new(awaited(state)))
		state, err = p.Hub.AwaitPart(waiting, p.Branch, hubapi.PartWait{Sender: sender, Confirm: state.Call})
	}
	if err != nil && waiting.Err() != nil {
		err = context.Cause(waiting)
	}
	return state, err
}

// withdraw follows every failure that is not the hub's refusal of the part. A request whose answer was lost may have made the
// commit, or may yet do so. Withdrawing the part finds out the first, and prevents the second.
func (p *Pusher) withdraw(ctx context.Context, sender hubapi.Sender, failure error) (hubapi.PartState, error) {
	why := failure.Error()
	if errors.Is(failure, errWaitedEnough) {
		why = fmt.Sprintf("after %v", p.Part.Timeout)
	}
	if ctx.Err() != nil {
		why = "the push was stopped"
		var cancel func()
		ctx, cancel = context.WithTimeout(context.WithoutCancel(ctx), withdrawWithin)
		defer cancel()
	}
	state, err := p.Hub.WithdrawPart(ctx, p.Branch, sender)
	switch {
	case err == nil && state.Commit != "":
		return state, nil
	case err == nil:
		return state, fmt.Errorf("nothing was committed: %s, %s", why, awaited(state))
	case hubapi.Status(err) != http.StatusBadRequest:
		return state, fmt.Errorf("the hub did not say whether the step was committed: %s, and then %w", why, err)
	}
	return state, fmt.Errorf("nothing was committed: %s (%w)", why, err)
}

// awaited says which parts a step waits for.
func awaited(s hubapi.PartState) string {
	const mostNamed = 32
	var clauses []string
	add := func(parts []int, what string) {
		numbers := strings.ReplaceAll(strings.Trim(fmt.Sprint(parts[:min(len(parts), mostNamed)]), "[]"), " ", ", ")
		switch {
		case len(parts) > mostNamed:
			clauses = append(clauses, fmt.Sprintf("parts %s and %d more have %s", numbers, len(parts)-mostNamed, what))
		case len(parts) > 1:
			clauses = append(clauses, fmt.Sprintf("parts %s have %s", numbers, what))
		case len(parts) == 1:
			clauses = append(clauses, fmt.Sprintf("part %s has %s", numbers, what))
		}
	}
	add(s.Missing, "not come")
	add(s.Unconfirmed, "come but not answered since")
	add(s.Withdrawn, "given up")
	return strings.Join(clauses, "; ")
}
