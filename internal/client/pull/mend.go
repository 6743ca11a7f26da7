package pull

// This file keeps a reload that changes the pulled files from being repeated for ever.
//
// A follower pulls again if a live file has been changed, and then reloads, since the model's server may have read the wrong bytes.
// But the reload may itself be what changes the file.

import (
	"errors"
	"fmt"
	"time"
)

const (
	// A change that is found within causedWithin of a reload's end may come from it, or from a server that it has started.
	causedWithin = time.Minute
	// mostRepeats is how often in a row a reload is repeated for such a change.
	mostRepeats = 2
)

var errKeepsChanging = errors.New("pulled files were changed during or just after each run of --exec. They have been restored, and it is not run again")

// damage says how the live files have been changed. A reload gets to end first, unless it waits for a copy in memory to be mended.
func (f *follower) damage() error {
	if f.reload != nil && f.memory == nil {
		return nil
	}
	return f.live.check()
}

// mending is what a pull that mends the live files would hide.
type mending struct{ wereSameFiles, followsReload bool }

func (f *follower) lookBeforeMending() mending {
	return mending{f.live != nil && f.Reload != nil && f.live.Checked.AreSameFiles(), time.Since(f.reloadEnded) < causedWithin}
}

// needsReload reports whether a reload is due after a pull. If not, f.reloadErr is the outcome that stands.
func (f *follower) needsReload(brought *checkedRevision, before mending) bool {
	mends := f.live.is(brought.Commit) && f.reload == nil
	switch {
	case mends && before.wereSameFiles && f.live.Checked.AreSameFiles(): // A pull replaces any file whose bytes are wrong.
		return false
	case !mends || !before.followsReload:
		f.repeats = 0
	case f.repeats < mostRepeats:
		f.repeats++
	default:
		f.reloadErr = errKeepsChanging
		f.Say(fmt.Sprintf("Commit %s is in place, but %v", brought.Commit, f.reloadErr))
		return false
	}
	return true
}
