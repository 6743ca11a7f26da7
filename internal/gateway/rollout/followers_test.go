package rollout

import (
	"fmt"
	"testing"
	"time"

	"granary/internal/format/progress"
)

// fromProcess is a follower's report on commit 0 at a second, from a process that started at another.
func fromProcess(seat uint64, started, second int, state progress.State) row {
	r := following(said("gpu-1", 0, second, state, 100))
	r.RepoID, r.Report.Try = 1, uint64(started)
	r.Report.Process = progress.Process{Seat: seat, Started: int64(started) * 1e6, Sent: int64(second) * 1e6}
	return r
}

func (t *table) prodAt(second int) TagStatus {
	status := t.tagStatus(revisionHead{Revision: inRepo{"admin/model", "prod"}, Repo: 1, Head: progress.Head{Commit: commit(0)}}, MostNamed, true,
		start.Add(time.Duration(second)*time.Second).UnixMilli())
	status.addAwaited(true, func(string) standing { return insider })
	status.conclude("")
	return status
}

func TestProcessesOfOneServerIdCountApartUnlessOneIsARestart(t *testing.T) {
	const finished, failed = progress.Finished, progress.Failed
	stopped := func(r row) row { r.Report.Stopped = true; return r }
	unnamed := func(r row) row { r.Report.Process = progress.Process{}; return r }
	for name, test := range map[string]struct {
		rows []row
		want string
	}{
		"a restart":              {[]row{fromProcess(1, 1, 10, finished), fromProcess(1, 11, 12, failed)}, "0 of 1 finished, 1 failed"},
		"another machine":        {[]row{fromProcess(1, 1, 10, failed), fromProcess(2, 11, 12, finished)}, "1 of 2 finished, 1 failed"},
		"a clone":                {[]row{fromProcess(1, 1, 20, failed), fromProcess(1, 11, 12, finished)}, "1 of 2 finished, 1 failed"},
		"a restart with changes": {[]row{fromProcess(1, 1, 5, failed), stopped(fromProcess(1, 1, 10, failed)), fromProcess(2, 11, 12, finished)}, "1 of 1 finished"},
		"an upgrade":             {[]row{unnamed(stopped(fromProcess(1, 1, 10, failed))), fromProcess(1, 11, 12, finished)}, "1 of 1 finished"},
		"an older gateway":       {[]row{fromProcess(1, 1, 10, progress.Pulling), unnamed(fromProcess(1, 1, 12, finished))}, "1 of 1 finished"},
	} {
		for turn := range test.rows {
			var tb table
			for i := range test.rows {
				tb.put(new(test.rows[(i+turn)%len(test.rows)]))
			}
			live, releases := tb.prodAt(25).Live, tb.releases(start.Add(25*time.Second), nil)
			if live.Counts() != test.want || releases[0].Counts() != test.want {
				t.Errorf("%s, from report %d on: the tag has %s, and the pulls %s", name, turn, live.Counts(), releases[0].Counts())
			}
		}
	}
}

func TestAFollowerThatKeepsRestartingTakesNoMoreRoom(t *testing.T) {
	var tb table
	for i := range 1000 {
		tb.put(new(fromProcess(1, 10*i+1, 10*i+2, progress.Failed)))
	}
	if tb.rows != 2 {
		t.Errorf("it has %d rows", tb.rows)
	}
}

func TestAStatusIsPartialOnlyIfItsOwnFollowersLackedRoom(t *testing.T) {
	for _, areOutsiders := range []bool{false, true} {
		var tb table
		tb.put(new(fromProcess(1, 1, 2, progress.Finished)))
		for i := range leastRows + 10 {
			r := fromProcess(1, 1, 2, progress.Finished)
			r.User, r.IsOutsiders, r.Report.Server = "many", areOutsiders, fmt.Sprint(i)
			tb.put(&r)
		}
		status := tb.prodAt(3)
		if tb.rows != leastRows || status.Partial == areOutsiders || areOutsiders && status.Live.Finished() != 1 || tb.prodAt(700).Partial {
			t.Errorf("with outsiders (%t), %d rows give %s, and the doubt %q", areOutsiders, tb.rows, status.Live.Counts(), status.Doubt)
		}
	}
}

func TestAProcessThatMayBeASilentCloneMakesAStatusPartial(t *testing.T) {
	at := func(boot, folder uint64, started, second int, state progress.State) row {
		r := fromProcess(1, started, second, state)
		r.Report.Boot, r.Report.Folder = boot, folder
		return r
	}
	const finished = progress.Finished
	lacking, having, first := at(1, 1, 1, 10, finished), at(1, 1, 1, 10, finished), at(1, 0, 1, 10, progress.Pulling)
	lacking.Report.Commit = commit(1)
	stopped := lacking
	stopped.Report.Stopped = true
	for name, test := range map[string]struct {
		rows      []row
		followers int
		isPartial bool
	}{
		"a restart":                   {[]row{lacking, at(1, 1, 11, 12, finished)}, 1, false},
		"a restart in the first pull": {[]row{first, at(1, 1, 11, 12, finished)}, 1, false},
		"another disk":                {[]row{lacking, at(1, 2, 11, 12, finished)}, 1, true},
		"another boot":                {[]row{first, at(2, 1, 11, 12, finished)}, 1, true},
		"and then a restart":          {[]row{lacking, at(2, 1, 11, 12, finished), at(2, 1, 13, 14, finished)}, 1, true},
		"an orderly reboot":           {[]row{stopped, at(2, 1, 11, 12, finished)}, 1, false},
		"both have the commit":        {[]row{having, at(2, 1, 11, 12, finished)}, 1, false},
		"the clone reports again":     {[]row{lacking, at(2, 1, 11, 12, finished), at(1, 1, 1, 20, finished)}, 2, false},
	} {
		for turn := range test.rows {
			var tb table
			for i := range test.rows {
				tb.put(new(test.rows[(i+turn)%len(test.rows)]))
			}
			status := tb.prodAt(25)
			if status.Partial != test.isPartial || status.Live.Followers != test.followers || status.Live.Finished() != test.followers || tb.prodAt(611).Partial {
				t.Errorf("%s, from report %d on: %s, with the doubt %q", name, turn, status.Live.Counts(), status.Doubt)
			}
		}
	}
}
