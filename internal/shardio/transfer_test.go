package shardio

import (
	"testing"
	"time"

	"granary/internal/piece"
)

// noticed plays a put whose host has received(age) bytes, and is asked to report every so often. It returns the age at
// which the put is first late, or 0 if it never is.
func noticed(p pack, total int64, every time.Duration, received func(age time.Duration) int64) time.Duration {
	start := time.Unix(1e9, 0)
	t := &transfer{total: total, start: start, first: start, last: start, reportEvery: every}
	for age, due := time.Millisecond, piece.ReportGap(0, every); received(age) < total; age += time.Millisecond {
		if age >= due && received(age) > received(age-time.Millisecond) { // a host reports only after a read
			due, t.done, t.last = age+piece.ReportGap(age, every), received(age), start.Add(age)
		}
		if p.late(t.progress(start.Add(age)), total) {
			return age
		}
	}
	return 0
}

// Reports are spaced by the speed that the sender expects, which may be far below the speed that the other hosts have.
func TestRareReportsDelayNoticeOfABadHostOnlyALittle(t *testing.T) {
	const total = 6 << 20
	for _, whole := range []time.Duration{100 * time.Millisecond, 500 * time.Millisecond, 3500 * time.Millisecond} {
		p := pack{speed: speed{pace: whole.Seconds() / total}}
		usual := func(age time.Duration) int64 { return total * int64(age) / int64(whole) }
		for _, every := range []time.Duration{whole / reports, time.Second} {
			if at := noticed(p, total, every, usual); at > 0 {
				t.Errorf("a usual host was late after %v of %v, with reports every %v", at, whole, every)
			}
			for name, received := range map[string]func(time.Duration) int64{
				"slow":    func(age time.Duration) int64 { return usual(age) / 10 },
				"silent":  func(time.Duration) int64 { return 0 },
				"stalled": func(age time.Duration) int64 { return usual(min(age, whole/4)) },
			} {
				often, rarely := noticed(p, total, 0, received), noticed(p, total, every, received)
				if rarely == 0 || rarely > often+whole/8 {
					t.Errorf("a %s host was noticed after %v and not %v, of %v, with reports every %v", name, rarely, often, whole, every)
				}
			}
		}
	}
}
