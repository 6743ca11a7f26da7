package pull

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"granary/internal/format/progress"
	"granary/internal/must"
)

// listeningHub passes on the reports that it gets, and refuses all else.
type listeningHub chan progress.Report

func (h listeningHub) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Method != http.MethodPost {
		return &http.Response{StatusCode: http.StatusForbidden, Body: http.NoBody, Request: r}, nil
	}
	var report progress.Report
	err := json.NewDecoder(r.Body).Decode(&report)
	h <- report
	return &http.Response{StatusCode: http.StatusNoContent, Body: http.NoBody, Request: r}, err
}

// last returns the latest report since the last call, or the zero value.
func (h listeningHub) last() (report progress.Report) {
	for synctest.Wait(); len(h) > 0; {
		report = <-h
	}
	return report
}

func reportingFollower(s Server) (_ *Puller, _ listeningHub, stop func()) {
	p, hub := pullerOfAbsentHub(), make(listeningHub, 100)
	p.Hub.HTTP.Transport, s.Follows = hub, true
	return p, hub, p.Report(s)
}

var firstRelease = progress.Head{Commit: "first", Serial: 1}

func TestOnlyASignalMakesAFollowerReportThatItWasStopped(t *testing.T) {
	for _, isSignalled := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			p, hub, stop := reportingFollower(Server{})
			ctx, signal := context.WithCancel(t.Context())
			defer signal()
			p.reporter.settle(firstRelease, Bytes{}, false, nil)
			if isSignalled {
				signal()
			}
			_ = p.Follow(ctx, nil) // It fails, since the hub refuses it.
			stop()
			if last := hub.last(); last.Stopped != isSignalled || (last.State == progress.Failed) == isSignalled {
				t.Errorf("with a signal (%t), the last report is %+v", isSignalled, last)
			}
		})
	}
}

func TestAPreparationThatIsPutAsideCountsForNoRelease(t *testing.T) {
	for name, putAside := range map[string]func(*reporter){
		"for a switch": func(r *reporter) { r.end(Bytes{}, false, errNotWanted) },
		"for its room": func(r *reporter) { r.end(Bytes{}, false, nil); r.silence() },
	} {
		synctest.Test(t, func(t *testing.T) {
			p, hub, stop := reportingFollower(Server{})
			defer stop()
			p.preparations.begin(firstRelease, &Progress{}, 0)
			putAside(p.preparations)
			p.preparations.note(firstRelease.Commit, 2)
			if last := hub.last(); last.State != progress.Failed || last.Serial != 0 {
				t.Errorf("put aside %s, it reports %+v", name, last)
			}
			time.Sleep(time.Hour)
			p.preparations.begin(firstRelease, &Progress{}, 0)
			p.preparations.end(Bytes{}, false, errors.New("no room"))
			synctest.Wait()
			if len(hub) > 2 || hub.last().Serial != 1 {
				t.Errorf("put aside %s, it goes on reporting, or hides a real failure", name)
			}
		})
	}
}

func TestServersOfOneNameHaveDifferentSeatsIfTheirRacksOrCommandsDiffer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		seats := map[uint64]bool{}
		for _, s := range []Server{{}, {}, {Rack: "west"}, {Exec: "./reload"}} {
			p, hub, stop := reportingFollower(s)
			p.reporter.begin(firstRelease, &Progress{}, 0)
			stop()
			seats[hub.last().Seat] = true
		}
		if len(seats) != 3 {
			t.Errorf("a server, its restart and two others have %d seats", len(seats))
		}
	})
}

func TestReportsTellApartTwoFoldersOfOnePath(t *testing.T) {
	cache := filepath.Join(t.TempDir(), "cache")
	synctest.Test(t, func(t *testing.T) {
		reported := func() progress.Process {
			p, hub, stop := reportingFollower(Server{})
			p.CacheDir = cache
			p.reporter.begin(firstRelease, &Progress{}, 0)
			must.Do(os.MkdirAll(cache, 0o777))
			p.reporter.end(Bytes{}, false, nil)
			stop()
			return hub.last().Process
		}
		first, restart := reported(), reported()
		must.Do(os.Rename(cache, cache+"-of-another"))
		if clone := reported(); first.Boot == 0 || restart.Boot != first.Boot || restart.Folder != first.Folder || clone.Folder == first.Folder {
			t.Errorf("a follower is %+v, its restart %+v, and its clone %+v", first, restart, clone)
		}
	})
}
