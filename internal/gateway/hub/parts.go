package hub

// This file has the routes by which `granary push` commits. Package catalog/repos/parts explains the exchange.

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos/parts"
	"granary/internal/client/hubapi"
	"granary/internal/clock"
	"granary/internal/format/gitobj"
	"granary/internal/gateway/api"
	"granary/internal/gateway/repowrite"
	"granary/internal/gateway/steptimes"
)

// partWait is the longest that a request waits for news of its step.
const partWait = 10 * time.Second

func (c *call) sender(s hubapi.Sender) (out parts.Sender) {
	out.Step, out.Part = parts.Step{User: c.caller.ID, Repo: c.repo.ID, Rev: c.rev(), Name: s.Step}, s.Part
	copy(out.ID[:], s.ID)
	return out
}

// inAnyOrder runs a command that moves no branch, so that a thousand ranks need not take turns: see catalog.Fence.
func inAnyOrder[T any](c *call, cmd catalog.Command[T]) (T, error) {
	return api.Do(api.Lookup{Request: c.Request.WithContext(remote.InAnyOrderAsUser(c.Request.Context())), Cluster: c.Cluster}, cmd)
}

// push names the caller's push for the log of steps.
func (c *call) push(name string) steptimes.Push {
	return steptimes.Push{Repo: c.repo.ID, User: c.caller.ID, Revision: c.rev(), Name: name}
}

// commitParts answers the request that ends a roll call.
func (c *call) commitParts(last parts.Confirm) error {
	came := clock.Now()
	state, gap, err := c.writer().CommitParts(last)
	if state.Commit != (gitobj.Oid{}) && !state.Repeated {
		c.Steps.Committed(c.push(last.Name), state.Commit, came)
	}
	return c.replyPart(state, gap, err)
}

func (c *call) sendPart() error {
	came := clock.Now()
	writer, head, err := c.writer().AtStart()
	if err != nil {
		return err
	}
	body := http.MaxBytesReader(c.w, c.Request.Body, repowrite.MaxCommitBody)
	header, err := c.readPartHeader(body)
	if err != nil {
		return err
	}
	send := parts.Send{Sender: c.sender(header.Sender), Parts: header.Parts, Delete: header.Delete}
	if send.Contents, err = writer.ReadPart(c.repo.Type, head, header.Parts, body); err != nil {
		return err
	}
	send.Contents.Indexes = header.Indexes
	copy(send.Attempt[:], header.Attempt)
	if err := send.Check(); err != nil {
		return err
	}
	c.Steps.Arrived(c.push(header.Step), steptimes.Rank{Number: header.Part, Of: header.Parts, Sender: header.ID, Millis: header.Millis}, came)
	state, err := inAnyOrder(c, send)
	// A roll call would show that the request has not come late. But while the branch has not moved, a late one undoes nothing.
	if only := (parts.Confirm{Sender: send.Sender, Call: state.Call}); header.Parts == 1 && header.Head == head.ID.String() && only.IsLast(state) {
		return c.commitParts(only)
	}
	return c.replyPart(state, "", err)
}

// readPartHeader reads as many bytes of a body as the parameter `header` says.
func (c *call) readPartHeader(body io.Reader) (header hubapi.PartHeader, _ error) {
	length, err := strconv.ParseUint(c.Request.URL.Query().Get("header"), 10, 32)
	if err != nil {
		return header, api.Invalid("a part needs the length of its header")
	}
	start := *c.Request
	start.Body, start.ContentLength = io.NopCloser(io.LimitReader(body, int64(length))), int64(length)
	err = api.ReadJSON(c.w, &start, maxJSON, &header)
	return header, err
}

func (c *call) awaitPart(req hubapi.PartWait) (err error) {
	answer := parts.Confirm{Sender: c.sender(req.Sender)}
	copy(answer.Call[:], req.Confirm)
	var state parts.State
	if len(req.Confirm) > 0 {
		state, err = inAnyOrder(c, answer) // it changes nothing unless the step waits for it
	} else {
		state, err = api.Read(c.Lookup, parts.GetState{Sender: answer.Sender})
	}
	switch isOver := state.Call == (parts.Call{}); {
	case answer.IsLast(state):
		return c.commitParts(answer)
	case !isOver && !state.Asks(answer.Part):
		// After a wait for parts, the news is nearly always a roll call. If it is not, the answer to it brings the real state.
		if now := c.awaitCall(answer.Step, state); now != (parts.Call{}) && lacksParts(state) {
			return c.reply(hubapi.PartState{Call: now[:]})
		}
		state, err = api.Read(c.Lookup, parts.GetState{Sender: answer.Sender})
	}
	return c.replyPart(state, "", err)
}

func lacksParts(s parts.State) bool { return len(s.Missing)+len(s.Withdrawn) > 0 }

// awaitCall returns the step's new call once it has ended or calls the roll anew, or zero after partWait.
// All who wait here for the same news share a question.
func (c *call) awaitCall(step parts.Step, seen parts.State) (none parts.Call) {
	ctx, cancel := context.WithTimeout(c.Request.Context(), partWait)
	defer cancel()
	known := seen.Call
	if lacksParts(seen) {
		known = parts.Call(seen.Opener)
	}
	for ctx.Err() == nil {
		now, err, _ := c.stepWaits.Do(fmt.Sprintf("%#v %x", step, known), func() (any, error) {
			ctx, cancel := context.WithTimeout(context.Background(), partWait)
			defer cancel()
			return remote.Await(ctx, c.Cluster, parts.GetCall{Step: step}, known)
		})
		if err != nil {
			break
		} else if known = now.(parts.Call); known != parts.Call(seen.Opener) && known != seen.Call {
			return known
		}
	}
	return none
}

func (c *call) withdrawPart(req hubapi.Sender) error {
	state, err := inAnyOrder(c, parts.Withdraw{Sender: c.sender(req)})
	return c.replyPart(state, "", err)
}

func (c *call) stepReuse(req hubapi.ReuseQuestion) error {
	step := c.sender(hubapi.Sender{Step: req.Step}).Step
	reuse, err := api.Read(c.Lookup, parts.GetReuse{Step: step})
	if reuse.Committed && req.Uploading != nil {
		reuse, err = inAnyOrder(c, parts.Announce{Step: step, Part: *req.Uploading})
	}
	if err != nil {
		return err
	}
	return c.reply(hubapi.Reuse(reuse))
}

func (c *call) replyPart(s parts.State, gap string, err error) error {
	switch {
	case err != nil:
		return err
	case s.Refusal != nil:
		refusal := api.Explain(s.Refusal)
		refusal.Code = string(s.Refusal.Code)
		return refusal
	case s.Commit != gitobj.Oid{}:
		return c.reply(hubapi.PartState{Commit: s.Commit.String(), Repeated: s.Repeated, Gap: gap})
	case s.IsCalling():
		return c.reply(hubapi.PartState{Call: s.Call[:], Unconfirmed: s.Unconfirmed})
	}
	return c.reply(hubapi.PartState{Missing: s.Missing, Withdrawn: s.Withdrawn, Unconfirmed: s.Unconfirmed})
}
