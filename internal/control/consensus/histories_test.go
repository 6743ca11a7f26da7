package consensus

import (
	"fmt"
	"strings"
	"testing"

	"granary/internal/must"
	"granary/internal/rpc"
)

// callAmong is a roll call in which node i has the folder that letter i names.
func callAmong(disks string) (call rollCall, folders map[rune]report) {
	const restoredAt = 1 << 36
	call = rollCall{reports: map[rpc.Peer]report{}}
	for i := range disks {
		call.roster = append(call.roster, rpc.Peer{Name: string(rune('0' + i))})
	}
	used := func(term, index, counter uint64, jumps ...Jump) report {
		at := position{term, index}
		return report{Term: term, Last: at, Roster: call.roster, Lineage: &Lineage{Jumps: jumps, Counter: counter, Applied: at}}
	}
	restored := func(jumps ...Jump) report {
		at := position{restoredAt, restoredAt}
		return report{Last: at, Founding: true, Lineage: &Lineage{Jumps: jumps, Counter: jumps[len(jumps)-1].To, Applied: at}}
	}
	founding := Jump{From: 1, To: 1000, Time: 1}
	folders = map[rune]report{
		'b': {Founding: true},
		'o': {Term: 7, Last: position{7, 90}, Roster: call.roster},
		'r': {Last: position{restoredAt, restoredAt}, Founding: true},
		'n': {Term: restoredAt + 2, Last: position{restoredAt + 2, restoredAt + 9}, Roster: call.roster},

		'O': used(7, 90, 1090, founding),
		'B': used(1, 20, 1020, founding),
		'P': used(8, 95, 2005, founding, Jump{From: 1090, To: 2000, Time: 2}),
		'L': used(2, 40, 3005, founding, Jump{From: 1020, To: 3000, Time: 3}),
		'F': used(1, 30, 505, Jump{From: 1, To: 500, Time: 4}),
		'R': restored(founding, Jump{From: 1010, To: 4000, Time: 5}),
		'S': restored(founding, Jump{From: 1010, To: 4001, Time: 5}),
		'N': used(restoredAt+1, restoredAt+9, 4009, founding, Jump{From: 1010, To: 4000, Time: 5}),
	}
	folders['G'], folders['M'] = used(1, 30, 1020, founding), used(2, 40, 3005, founding, Jump{From: 1020, To: 3000, Time: 3})
	folders['G'].Lineage.Epoch, folders['M'].Lineage.Epoch = 1, 2
	folders['J'] = used(2*termJump+2, 25, 3005, founding, Jump{From: 1020, To: 3000, Time: 3})
	halfFilled := used(1, 10, 1010, founding)
	halfFilled.Term = folders['J'].Term
	folders['H'] = halfFilled
	folders['X'], folders['Y'], folders['Z'] = used(6, 80, 70), used(2, 30, 1<<28), used(1, 10, 10)
	for _, disk := range "XYZ" {
		folders[disk].Lineage.Version, folders[disk].Lineage.Partial = 1, true
	}
	folders['U'], folders['V'] = used(3, 90, 1<<29, Jump{From: 1<<28 - 1, To: 1 << 29, Time: 6}), used(3, 90, 20)
	folders['U'].Lineage.Version, folders['V'].Lineage.Version = 5, 5
	for i, disk := range disks {
		r := folders[disk]
		r.ID = uint64(100 + i)
		call.reports[call.roster[i]] = r
	}
	return call, folders
}

// A dash is an empty folder, and b is one with a bootstrap file. The other small letters state no lineage: o is the first history,
// r a restore that was never used, and n one that was.
//
// The capitals do. O is the first history, B an older copy of it, and P goes on from O after a power cut. L accepted a loss and
// went on from B, and F is a later cluster, both in the first history's terms. R and S are two restores, and N went on from R.
// M is L with its loss counted, and G was given up for it, after commits that took no number. J accepted a loss with a jump in the
// terms, and H has begun to catch up from it.
//
// X, Y and Z are of the first release. Y accepted a loss, gave X up and went on from Z. U is Y after an upgrade, and V is another
// cluster after one.
func TestRollCallAmongTwoHistories(t *testing.T) {
	for _, c := range []struct {
		disks    string
		wins     rune
		unseated string
		wait     string
	}{
		{disks: "r----", wins: 'r'},
		{disks: "roooo", wins: 'o', unseated: "r"},
		{disks: "rooo-", wins: 'o', unseated: "r"},
		{disks: "nnnoo", wins: 'n', unseated: "o"},
		{disks: "roo--", wait: "a restored backup on 0, and the cluster's own on 1, 2."},
		{disks: "rrroo", wait: "a restored backup on 0, 1, 2,"},
		{disks: "noooo", wait: "started last on 0, and one that a restore, an accepted loss or a new cluster has parted from it on 1, 2, 3, 4."},

		{disks: "BOPo-", wins: 'P'},
		{disks: "OLLLL", wins: 'L', unseated: "O"},
		{disks: "LLPBL", wins: 'L', unseated: "P"},
		{disks: "OOOLL", wait: "started last on 3, 4,"},
		{disks: "GMMMM", wins: 'M', unseated: "G"},
		{disks: "HHHJJ", wins: 'J'},
		{disks: "OHHJJ", wins: 'J', unseated: "O"},
		{disks: "OFFFF", wins: 'F', unseated: "O"},
		{disks: "FFOP-", wait: "started last on 0, 1,"},
		{disks: "FOOOO", wait: "started last on 0,"},
		{disks: "RR---", wins: 'R'},
		{disks: "RS---", wait: "a restored backup on 0, and what other restores wrote on 1."},
		{disks: "RRRRS", wait: "what other restores wrote on 4."},
		{disks: "SNNNR", wins: 'N', unseated: "S"},

		{disks: "XUUUU", wins: 'U', unseated: "X"},
		{disks: "XVVVV", wins: 'V', unseated: "X"},
		{disks: "XYYYY", wins: 'Y', unseated: "X"},
		{disks: "XXXUU", wait: "started last on 3, 4,"},
		{disks: "ZYYUU", wins: 'U'},

		{disks: "b--OO", wait: "--accept-loss"},
		{disks: "bbbbO", wait: "--accept-loss"},
		{disks: "R---N", wait: "--accept-loss"},
		{disks: "bbOOO", wins: 'O'},
	} {
		call, folders := callAmong(c.disks)
		call.declarations.acceptLoss = c.wait != "--accept-loss"
		conf, wait := call.decide()
		if !strings.Contains(wait, c.wait) || (wait == "") != (c.wait == "") || conf.NewestLog != folders[c.wins].Last {
			t.Errorf("%s: the newest log ends at %v, and the wait is %q", c.disks, conf.NewestLog, wait)
		}
		for i, disk := range c.disks {
			if wait == "" && (conf.Seats.holding(uint64(100+i)) < 0) != strings.ContainsRune(c.unseated, disk) {
				t.Errorf("%s: node %d is wrongly seated or left out in %+v", c.disks, i, conf)
			}
		}
		if wait == "" && conf.Term != conf.NewestLog.Term {
			t.Errorf("%s: the era starts after term %d", c.disks, conf.Term)
		}
	}
}

func TestAFoundingAndAnAcceptedLossLeaveTheOldTermsBehind(t *testing.T) {
	for _, disks := range []string{"bbbbb", "---BB"} {
		call, folders := callAmong(disks)
		call.declarations.acceptLoss = true
		if conf, wait := call.decide(); wait != "" || termsAreNear(conf.Term, folders['P'].Last.Term) {
			t.Errorf("%s: the era starts after term %d, and the wait is %q", disks, conf.Term, wait)
		}
	}
}

// The folder's log is the longest, and the new history has dropped the entries that could show that it is another's.
func TestAFolderThatWasGivenUpNeitherWinsNorIsOverwritten(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	c.keepLog = 4 << 10
	for i := range 5 {
		c.boot(i, true, c.peers)
	}
	c.settle()
	c.kill(3, 4)
	for i := range 30 {
		c.set("k", fmt.Sprint("given up ", i))
	}
	c.kill(0, 1, 2)
	givenUp := c.copyDisk(0)
	c.wipe(0, 1, 2)
	c.start(0, 1, 2, 3, 4)
	c.expectWait(0, "--accept-loss")
	must.Do(c.reconfigure(Change{Old: "control-0", AcceptLoss: true}))
	for range 60 {
		c.set("k", "since")
	}
	c.settle()

	c.kill(0, 1, 2, 3, 4)
	c.members[0].fs = givenUp
	c.start(0, 1, 2, 3, 4)
	_, _, before := c.node(0).store.Load().progress()
	c.expect("k", "since")
	c.eventually("the node to be refused", func() bool { return strings.Contains(c.node(0).Status().Waiting, "move the folder away") })
	if _, _, after := c.node(0).store.Load().progress(); after != before {
		t.Errorf("its log ended at %v, and ends at %v", before, after)
	}
}

// Two clusters use the same terms and indexes, so only their lineages tell them apart.
func TestALeaderRefusesAFolderOfAnotherCluster(t *testing.T) {
	t.Parallel()
	var clusters [2]*testCluster
	for i := range clusters {
		c := newCluster(t, 3)
		c.keepLog = 4 << 10
		for i := range 3 {
			c.boot(i, true, c.peers)
		}
		c.set("founded", fmt.Sprint(1+i))
		c.settle()
		for round := range 1 + 30*i { // A change that a node has synced makes the result of the one before durable.
			c.set("round", fmt.Sprint(round))
			c.settle()
		}
		c.kill(0)
		clusters[i] = c
	}
	c := clusters[1]
	c.members[0].fs = clusters[0].members[0].fs
	c.start(0)
	c.eventually("the node to be refused", func() bool { return strings.Contains(c.node(0).Status().Waiting, "move the folder away") })
}
