package rollout

import (
	"strings"
	"testing"

	"granary/internal/catalog"
	"granary/internal/format/progress"
)

func TestFollowersOfANameCountForTheRepositoryThatHasIt(t *testing.T) {
	const none, behind, finished = "0 of 0 finished", "0 of 1 finished, 1 not begun", "1 of 1 finished"
	// The repository that has the name now is 1.
	to := func(repo catalog.RepoID, started, second int, changes ...func(*row)) row {
		r := fromProcess(1, started, second, progress.Finished)
		r.RepoID = repo
		for _, change := range changes {
			change(&r)
		}
		return r
	}
	stopped := func(r *row) { r.Report.Stopped, r.IsLateStop = true, r.RepoID == 0 }
	elsewhere := func(r *row) { r.Report.Boot = 2 }
	prepares := func(r *row) { r.Report.Prepares = true }
	renamed := func(r *row) { r.Repo = "admin/archive" }
	byFormerName := func(r *row) { r.Repo, r.Alias = "admin/archive", "Admin/Model" }
	for name, test := range map[string]struct {
		rows []row
		want string
	}{
		"frozen":                       {[]row{to(2, 1, 2)}, behind},
		"under a former name":          {[]row{to(2, 1, 2, byFormerName)}, behind},
		"restarted under the new name": {[]row{to(2, 1, 2), to(2, 3, 4, renamed)}, none},
		"of another tag":               {[]row{to(2, 1, 2, func(r *row) { r.Report.Revision = "canary" })}, none},
		"come over":                    {[]row{to(2, 1, 2), to(1, 1, 3)}, finished},
		"restarted":                    {[]row{to(2, 1, 2), to(1, 3, 4)}, finished},
		"beside another machine":       {[]row{to(2, 1, 2), to(1, 3, 4, func(r *row) { r.Report.Seat = 2 })}, "1 of 2 finished, 1 not begun"},
		"of two earlier ones":          {[]row{to(2, 1, 2), to(3, 1, 3)}, behind},
		"stopped in the second":        {[]row{to(2, 1, 2), to(3, 1, 3, stopped)}, none},
		"stopped with none":            {[]row{to(2, 1, 2), to(0, 1, 3, stopped)}, none},
		"beside one that was stopped":  {[]row{to(2, 1, 4), to(0, 2, 5, stopped)}, behind},
		"stopped while preparing":      {[]row{to(2, 1, 2, prepares), to(0, 1, 3, stopped, prepares)}, none},
		"come over and replaced":       {[]row{to(2, 1, 2), to(1, 1, 3, stopped), to(1, 4, 5, elsewhere)}, finished},
		"the same, heard out of order": {[]row{to(1, 1, 3, stopped), to(2, 1, 2), to(1, 4, 5, elsewhere)}, finished},
		"restarted and replaced":       {[]row{to(2, 1, 2), to(1, 3, 4, stopped), to(1, 5, 6, elsewhere)}, finished},
		"stopped by another user":      {[]row{to(2, 1, 2), to(0, 1, 3, stopped, func(r *row) { r.User = "other" })}, behind},
	} {
		var tb table
		for _, r := range test.rows {
			tb.put(&r)
			tb.expire(start)
		}
		live := tb.prodAt(10).Live
		if live.Counts() != test.want || live.Doubt != "" || tb.prodAt(700).Live.Followers != 0 {
			t.Errorf("%s: %s with the doubt %q, and after ten minutes %s", name, live.Counts(), live.Doubt, tb.prodAt(700).Live.Counts())
		}
		for _, s := range live.Stragglers {
			if s != (Straggler{Name: namesakesFollower, State: Behind, SilentSeconds: s.SilentSeconds}) {
				t.Errorf("%s: the new repository's writers are shown %+v", name, s)
			}
		}
	}
}

func TestAFollowerOfANamesakeThatMayBeASilentCloneMakesAStatusPartial(t *testing.T) {
	killed, next := fromProcess(1, 1, 2, progress.Finished), fromProcess(1, 3, 4, progress.Finished)
	killed.RepoID, next.Report.Boot = 2, 2
	var tb table
	tb.put(&killed)
	tb.put(&next)
	if s := tb.prodAt(10); s.Live.Counts() != "1 of 1 finished" || !strings.HasPrefix(s.Doubt, namesakesFollower) || tb.prodAt(603).Partial {
		t.Errorf("%s, with the doubt %q", s.Live.Counts(), s.Doubt)
	}
}

func TestARefusedReportOnlyStopsAFollower(t *testing.T) {
	for _, prepares := range []bool{false, true} {
		first, refused := fromProcess(1, 1, 2, progress.Failed), fromProcess(1, 1, 500, progress.Pulling)
		refused.RepoID, refused.IsLateStop = 0, true
		refused.Report.Stopped, refused.Report.Prepares, refused.Report.Name = true, prepares, "another name"
		var tb table
		tb.put(&first)
		if !tb.put(&refused) || tb.put(&refused) || tb.put(&first) {
			t.Errorf("with prepares (%t), the stop is not news exactly once", prepares)
		}
		live := tb.prodAt(502).Live
		if s := live.Stragglers[0]; live.Followers != 0 || !s.Stopped || s.Name != first.Report.Name || s.SilentSeconds != 500 {
			t.Errorf("with prepares (%t): %s, and %+v", prepares, live.Counts(), s)
		}
	}
}
