package consensus

import (
	"strings"
	"testing"

	"granary/internal/rpc"
)

func TestRollCallAmongTwoHistories(t *testing.T) {
	const restoredAt = 1 << 36
	for _, c := range []struct {
		disks string // o: the first history; r: a restore that was never used; n: one that was; -: empty
		wins  rune
		wait  string
	}{
		{disks: "r----", wins: 'r'},
		{disks: "roooo", wins: 'o'},
		{disks: "rooo-", wins: 'o'},
		{disks: "nnnoo", wins: 'n'},
		{disks: "roo--", wait: "a restored backup on 0, and the cluster's own on 1, 2."},
		{disks: "rrroo", wait: "a restored backup on 0, 1, 2,"},
		{disks: "noooo", wait: "went on from a restore on 0, and one from before that restore on 1, 2, 3, 4."},
	} {
		call := rollCall{reports: map[rpc.Peer]report{}, declarations: declarations{acceptLoss: true}}
		for i := range c.disks {
			call.roster = append(call.roster, rpc.Peer{Name: string(rune('0' + i))})
		}
		logs := map[rune]report{
			'o': {Term: 7, Last: position{7, 90}, Roster: call.roster},
			'r': {Last: position{restoredAt, restoredAt}, Founding: true},
			'n': {Term: restoredAt + 2, Last: position{restoredAt + 2, restoredAt + 9}, Roster: call.roster},
		}
		for i, disk := range c.disks {
			r := logs[disk]
			r.ID = uint64(100 + i)
			call.reports[call.roster[i]] = r
		}
		conf, wait := call.decide()
		if !strings.Contains(wait, c.wait) || (wait == "") != (c.wait == "") || conf.NewestLog != logs[c.wins].Last {
			t.Errorf("%s: the newest log ends at %v, and the wait %q", c.disks, conf.NewestLog, wait)
		}
		if c.wins == 'o' && (conf.Seats.holding(100) >= 0 || conf.Term != 7) {
			t.Errorf("%s: the restored node takes part in %+v", c.disks, conf)
		}
	}
}
