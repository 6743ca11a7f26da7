// Package progress is what a server tells the hub about its pull, so that an operator can watch a release, and what the hub
// tells the servers that follow one.
package progress

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"granary/internal/format/gitobj"
)

const (
	// Every is the mean time between reports during a pull.
	Every = 5 * time.Second
	// IdleEvery is the mean time between reports of a server that follows a revision and is not pulling.
	IdleEvery = time.Minute

	// MaxName bounds the bytes of a server's id, name, rack and revision, and MaxError those of an error.
	MaxName, MaxError = 128, 240
	// maxCount bounds each count of bytes, so that a sum over all servers cannot overflow.
	maxCount = 1 << 48
	// maxMillis is 34 years. Without a bound, a report could put its pull's start before the year 0, which the status
	// cannot encode.
	maxMillis = 1 << 40
)

// State is how far a pull has come.
type State string

// The states that a server reports.
const (
	Pulling  State = "pulling"
	Finished State = "finished"
	Failed   State = "failed"
)

// Report is the whole state of one pull, so it replaces every earlier report of that pull. The hub cannot verify any of
// it.
type Report struct {
	Server   string `json:"server"` // an id that stays the same when the same pull is run again
	Name     string `json:"name"`
	Rack     string `json:"rack,omitempty"`
	Revision string `json:"revision"`
	Follows  bool   `json:"follows,omitempty"` // it will pull again when the revision moves
	Stopped  bool   `json:"stopped,omitempty"` // it follows, but has been told to exit
	Process
	Commit   string `json:"commit"`
	Prepares bool   `json:"prepares,omitempty"` // this is about a commit that it holds ready, and not the live one
	// Serial is that of the last Head in which the server saw the commit, or zero once it has put the commit aside.
	// An older `granary pull` leaves out KnowsSerials.
	Serial       uint64 `json:"serial,omitempty"`
	KnowsSerials bool   `json:"knows_serials,omitempty"`

	Try       uint64 `json:"try"`    // a random id of this attempt
	Millis    int64  `json:"millis"` // since the attempt began
	State     State  `json:"state"`
	Error     string `json:"error,omitempty"`
	Reloading bool   `json:"reloading,omitempty"` // the files are in place, and the command of --exec has not succeeded yet
	// FinishedFor is the milliseconds since the State became Finished, and otherwise zero.
	FinishedFor int64 `json:"finished_for,omitempty"`

	Done  int64 `json:"done"` // of the files' Total bytes, how many are on the disk
	Total int64 `json:"total"`
	Hub   int64 `json:"hub"` // bytes received from the hub; Peers counts those from peers
	Peers int64 `json:"peers"`
}

// Process names the run of `granary pull` that sent a report. It is zero if that program, or a gateway on the way, is of an
// earlier release.
type Process struct {
	// Seat tells apart servers that have the same id, as far as they differ in anything that outlasts a restart.
	Seat uint64 `json:"seat,omitempty"`
	// Boot names the running kernel, and Folder the pull's folder on it, or is zero until that exists. Only if both are the same is a
	// later process of the seat surely a restart, and not a clone on another machine or disk.
	Boot   uint64 `json:"boot,omitempty"`
	Folder uint64 `json:"folder,omitempty"`
	// These are Unix microseconds by the server's clock. Sent advances from Started even if that clock is set.
	Started int64 `json:"started,omitempty"`
	Sent    int64 `json:"sent,omitempty"`
}

// Check refuses a report that is malformed or too large to keep.
func (r Report) Check() error {
	switch {
	case max(len(r.Server), len(r.Name), len(r.Rack), len(r.Revision)) > MaxName || len(r.Error) > MaxError:
		return fmt.Errorf("a report's names have at most %d bytes, and its error %d", MaxName, MaxError)
	case !gitobj.IsOid(r.Commit):
		return errors.New("a report needs a commit id")
	case !slices.Contains([]State{Pulling, Finished, Failed}, r.State):
		return errors.New("a report's state is pulling, finished or failed")
	case min(r.Millis, r.FinishedFor, r.Done, r.Total, r.Hub, r.Peers) < 0 || max(r.Done, r.Total, r.Hub, r.Peers) > maxCount || max(r.Millis, r.FinishedFor) > maxMillis:
		return errors.New("a report has a count that is out of range")
	case r.Started < 0 || r.Sent < r.Started:
		return errors.New("a report cannot be sent before its process started")
	}
	return nil
}

// Clip shortens text to at most n bytes of whole characters.
func Clip(text string, n int) string { return strings.ToValidUTF8(text[:min(len(text), n)], "") }
