package rollout

import (
	"bytes"
	"encoding/json"
	"testing"
	"time"

	"granary/internal/format/progress"
	"granary/internal/must"
)

func FuzzNoReportSpoilsTheStatus(f *testing.F) {
	var seed []byte
	for _, r := range []row{following(said("a", 0, 5, progress.Finished, 100)), said("b", 1, 105, progress.Pulling, 5), said("c", 1, 106, progress.Failed, 0)} {
		seed = append(append(seed, must.Get(json.Marshal(r.Report))...), '\n')
	}
	f.Add(seed, int64(0))
	f.Add(seed, int64(1<<47))
	f.Fuzz(func(t *testing.T, lines []byte, longer int64) {
		var tb table
		now := start
		for line := range bytes.Lines(lines) {
			r := row{User: "fleet", Repo: "admin/model", Heard: now.UnixMilli()}
			err := json.Unmarshal(line, &r.Report)
			r.Report.Millis += longer
			if err == nil && r.Report.Check() == nil {
				tb.put(&r)
			}
			now = now.Add(2 * progress.Every)
		}
		releases := tb.releases(now, nil)
		if _, err := json.Marshal(releases); err != nil {
			t.Fatal(err)
		}
		for _, r := range releases {
			if r.Begun != r.Finished+r.Failed+r.Silent+r.Pulling || r.Started.After(now) || min(r.HubBytes, r.PeerBytes) < 0 {
				t.Fatalf("the summary is %+v", r)
			}
		}
		tb.expire(now.Add(keepFollowerFor + time.Second))
		if tb.rows != 0 || len(tb.accounts) != 0 {
			t.Fatalf("%d rows outlive their time", tb.rows)
		}
	})
}
