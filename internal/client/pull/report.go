package pull

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/cespare/xxhash/v2"

	"granary/internal/format/progress"
)

// reportTime bounds one report, and so how long the last can delay the exit.
const reportTime = 2 * time.Second

// Server is how a machine appears in the operator's status.
type Server struct {
	Name, Rack string
	Exec       string       // the command that reloads its model, by which two followers of one folder differ
	Follows    bool         // it will pull again whenever the revision moves
	FromPeers  func() int64 // returns the bytes received from peers so far; nil without peers
}

// reporter tells the hub how a Puller is doing. It runs in the background, so no pull waits for it or fails because of
// it.
type reporter struct {
	puller    *Puller
	fromPeers func() int64
	changed   chan struct{}
	started   time.Time

	mu                     sync.Mutex
	report                 progress.Report // its State is empty until the first pull has a commit
	stopping               context.Context // see stopWith
	isAside                bool            // see putAside
	began, ended           time.Time
	files                  *Progress
	hubBefore, peersBefore int64 // the bytes that had been received when the pull began
}

// Report makes p tell the hub of its pulls, until stop is called.
func (p *Puller) Report(s Server) (stop func()) {
	folder, _ := filepath.Abs(cmp.Or(p.LocalDir, p.CacheDir)) // if this fails, so does the pull, which reports it
	id := sha256.Sum256(fmt.Appendf(nil, "%q %q %q %q %q", s.Name, folder, p.Revision, p.Include, p.Exclude))
	clip := func(text string) string { return progress.Clip(text, progress.MaxName) }
	machine, _ := os.ReadFile("/etc/machine-id") // It only tells apart machines of one name, so it may be missing.
	seat, started := sha256.Sum256(fmt.Appendf(nil, "%q %q %q", machine, s.Rack, s.Exec)), time.Now()
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // So may this.
	process := progress.Process{Seat: binary.BigEndian.Uint64(seat[:]), Boot: xxhash.Sum64(boot), Started: started.UnixMicro()}
	report := progress.Report{Server: fmt.Sprintf("%x", id[:8]), Name: clip(s.Name), Rack: clip(s.Rack), Revision: clip(p.Revision),
		Follows: s.Follows, KnowsSerials: true, Process: process}
	if s.FromPeers == nil {
		s.FromPeers = func() int64 { return 0 }
	}
	p.reporter = &reporter{puller: p, fromPeers: s.FromPeers, changed: make(chan struct{}, 1), started: started, report: report}
	report.Prepares = true
	p.preparations = &reporter{puller: p, fromPeers: s.FromPeers, changed: make(chan struct{}, 1), started: started, report: report}
	return inBackground(context.Background(), func(ctx context.Context) {
		defer inBackground(ctx, p.preparations.run)()
		p.reporter.run(ctx)
	})
}

// update changes the report. A nil reporter does nothing.
func (r *reporter) update(change func()) {
	if r == nil {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	change()
	select {
	case r.changed <- struct{}{}:
	default:
	}
}

// noteFolder puts the identity of the pull's folder in the report, if that exists. The pull itself calls it, so a disk that hangs
// holds up no report.
func (r *reporter) noteFolder() {
	if r == nil {
		return
	}
	var folder syscall.Stat_t
	if syscall.Stat(cmp.Or(r.puller.LocalDir, r.puller.CacheDir), &folder) == nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.report.Folder = xxhash.Sum64String(fmt.Sprint(folder.Dev, folder.Ino))
	}
}

// begin reports that a try at pulling the head's commit has started.
func (r *reporter) begin(head progress.Head, files *Progress, hubBefore int64) {
	r.noteFolder()
	r.update(func() {
		r.began, r.files, r.isAside = time.Now(), files, false
		r.hubBefore, r.peersBefore = hubBefore, r.fromPeers()
		r.report.Commit, r.report.Try, r.report.Millis = head.Commit, rand.Uint64(), 0
		r.report.State, r.report.Error, r.report.Reloading, r.report.Serial = progress.Pulling, "", false, head.Serial
	})
}

// end reports how a pull has ended. If it has succeeded and a reload follows, the server is not finished yet.
func (r *reporter) end(bytes Bytes, reloads bool, err error) {
	r.noteFolder()
	r.update(func() {
		if r.report.State != progress.Finished {
			r.ended = time.Now()
		}
		r.report.State, r.report.Hub, r.report.Peers = progress.Finished, bytes.Hub, bytes.Peers
		r.report.Error, r.report.Reloading = "", reloads && err == nil
		if r.report.Reloading {
			r.report.State = progress.Pulling
		} else if err != nil {
			r.report.State, r.report.Error = progress.Failed, progress.Clip(err.Error(), progress.MaxError)
		}
		if errors.Is(err, errNotWanted) {
			r.putAside()
		}
	})
}

// putAside makes the report say that the server neither has the commit nor has failed at it. With no serial it counts for no
// release. The caller has locked mu.
func (r *reporter) putAside() {
	r.isAside, r.report.State, r.report.Serial = true, progress.Failed, 0
}

// stopWith has the reports say that the follower was stopped, once ctx has ended. Only that takes it off the list of servers that a
// release waits for.
func (r *reporter) stopWith(ctx context.Context) {
	r.update(func() { r.stopping = ctx })
}

// failForGood reports the error with which a follower exits, if there is one. Its model's server is still running without it.
func (r *reporter) failForGood(err error) {
	r.update(func() {
		if err != nil && r.report.State != "" {
			r.report.State, r.report.Reloading = progress.Failed, false
			r.report.Error = progress.Clip("the follower has exited: "+err.Error(), progress.MaxError)
		}
	})
}

// damaged changes a report of "finished" to "failed". It is for files that were deleted or changed after the pull,
// while the hub cannot be asked for them again.
func (r *reporter) damaged(damage error) {
	if r != nil && r.current().State == progress.Finished {
		r.update(func() {
			r.report.State, r.report.Error = progress.Failed, progress.Clip(damage.Error(), progress.MaxError)
		})
	}
}

// settle reports the state of a commit that is here already.
func (r *reporter) settle(head progress.Head, bytes Bytes, reloads bool, err error) {
	if r == nil {
		return
	}
	r.mu.Lock()
	isAboutIt := r.report.Commit == head.Commit && !r.isAside
	r.mu.Unlock()
	if !isAboutIt {
		r.begin(head, &Progress{}, 0)
	}
	r.end(bytes, reloads, err)
}

// note takes the serial of a head that names the commit, if the report is about that commit.
func (r *reporter) note(commit string, serial uint64) {
	if r == nil {
		return
	}
	r.mu.Lock()
	isNews := r.report.Commit == commit && r.report.Serial != serial && !r.isAside
	if isNews {
		r.report.Serial = serial
	}
	r.mu.Unlock()
	if isNews {
		r.repeat()
	}
}

// repeat sends the report again at once.
func (r *reporter) repeat() { r.update(func() {}) }

// silence withdraws a preparation's report. The hub is told so, and then no more until the next begin.
func (r *reporter) silence() {
	if r == nil {
		return
	}
	r.mu.Lock()
	isNews := r.report.State != "" && !r.isAside
	if isNews {
		r.putAside()
	}
	r.mu.Unlock()
	if isNews {
		r.repeat()
	}
}

// current returns the report as of now. Its Millis and Sent are greater than those of every earlier report of the pull, because
// the hub orders reports by them.
func (r *reporter) current() progress.Report {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.report.State == "" {
		return r.report
	}
	r.report.Millis = max(r.report.Millis+1, time.Since(r.began).Milliseconds())
	r.report.Sent = max(r.report.Sent+1, r.report.Started+time.Since(r.started).Microseconds())
	r.report.FinishedFor = 0
	if r.report.State == progress.Finished {
		r.report.FinishedFor = time.Since(r.ended).Milliseconds()
	}
	r.report.Stopped = r.stopping != nil && r.stopping.Err() != nil
	r.report.Done, r.report.Total = r.files.Done.Load(), r.files.Total.Load()
	if r.report.State == progress.Pulling && !r.report.Reloading {
		r.report.Hub, r.report.Peers = r.puller.Hub.Received()-r.hubBefore, r.fromPeers()-r.peersBefore
	}
	return r.report
}

func (r *reporter) run(ctx context.Context) {
	var told progress.Report // the last report that the hub accepted
	for pause := progress.IdleEvery; ctx.Err() == nil; {
		select {
		case <-ctx.Done():
		case <-r.changed:
		case <-time.After(pause*3/4 + rand.N(pause/2)):
		}
		report := r.current()
		if report.Prepares && report.Serial == 0 && told.Serial == 0 && report.Try == told.Try {
			continue // The hub knows that the preparation was put aside.
		}
		pause = progress.Every
		if ctx.Err() == nil && r.send(ctx, report) {
			told = report
			if report.State != progress.Pulling {
				pause = progress.IdleEvery
			}
		}
	}
	// On exit, one more report is sent if the hub has not heard how the pull ended. A follower always sends one, to say
	// whether it was stopped or has failed.
	if last := r.current(); last.Follows || last.State != told.State || last.Try != told.Try {
		r.send(context.Background(), last)
	}
}

func (r *reporter) send(ctx context.Context, report progress.Report) (taken bool) {
	ctx, cancel := context.WithTimeout(ctx, reportTime)
	defer cancel()
	return report.State != "" && r.puller.Hub.ReportProgress(ctx, report) == nil
}
