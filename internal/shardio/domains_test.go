package shardio

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/format/erasure"
)

// paper is a placement that chooses hosts and sends nothing.
type paper struct {
	*placing
	members []remote.Member
}

// onPaper deals 120 hosts into domains, which are named by numbers from 0.
func onPaper(domains int) *paper {
	p := &paper{placing: &placing{Fleet: NewWithRoster(nil, nil), gen: LargestBundle, size: erasure.ShardLen(LargestBundle.Ref), domainCap: 8}}
	for i := range 120 {
		p.members = append(p.members, remote.Member{Up: true, Capacity: 1 << 40,
			Node: storage.Node{ID: catalog.NodeID(i + 1), Name: fmt.Sprint("host-", i), Role: storage.Host, Domain: fmt.Sprint(i % domains), Verified: true}})
	}
	return p
}

// start chooses hosts for the first n shards.
func (p *paper) start(n int) {
	var indexes []int
	for i := range n {
		indexes = append(indexes, i)
	}
	p.hosts, p.domains = p.candidates(remote.NewRoster(p.members, p.domainCap), p.gen, indexes, p.size)
	p.evenShare = p.domains.evenShare(p.domainCap)
	for _, index := range indexes {
		p.choose(index, true)
	}
}

func (p *paper) choose(index int, hopeless bool) {
	host, _ := p.hostFor(index, hopeless, time.Now())
	host.taken, p.sends = true, append(p.sends, &put{transfer: &transfer{index: index}, to: host})
}

// overtake has each of the sends fall behind, and gives each a spare.
func (p *paper) overtake(hopeless bool, late func(*put) bool) {
	sends := slices.Clone(p.sends)
	for _, s := range sends {
		s.late = late(s)
	}
	for _, s := range sends {
		if s.late {
			p.choose(s.index, hopeless)
		}
	}
}

// shares counts by domain the sends that are on time, and returns the largest count too.
func (p *paper) shares() (_ map[string]int, most int) {
	in := map[string]int{}
	for _, s := range p.sends {
		if !s.late {
			in[s.to.Domain]++
		}
	}
	return in, slices.Max(slices.Collect(maps.Values(in)))
}

func TestEachDomainGetsItsEvenShare(t *testing.T) {
	for domains, want := range map[int]int{4: 8, 5: 6, 7: 5, 10: 3, 15: 2, 30: 1, 40: 1} {
		p := onPaper(domains)
		p.start(erasure.Shards)
		if in, most := p.shares(); most != want {
			t.Errorf("%d domains have %v", domains, in)
		}
	}
}

func TestTheOthersShareTheShardsOfADomainThatIsOfNoUse(t *testing.T) {
	for name, spoil := range map[string]func(*paper, *remote.Member){
		"down": func(_ *paper, m *remote.Member) { m.Up = false },
		"full": func(_ *paper, m *remote.Member) { m.Used = m.Capacity },
		"slow": func(p *paper, m *remote.Member) {
			p.puts.hosts[m.Name] = &score{speed: speed{pace: 10 * p.puts.usual.pace}, at: time.Now().Add(time.Hour)}
		},
	} {
		p := onPaper(10)
		for i := 0; i < len(p.members); i += 10 {
			spoil(p, &p.members[i])
		}
		p.start(erasure.Shards)
		if in, most := p.shares(); in["0"] > 0 || most != 4 {
			t.Errorf("with domain 0 %s, the domains have %v", name, in)
		}
	}
}

func TestASpareStaysInTheDomainOfOneLateHost(t *testing.T) {
	p := onPaper(10)
	p.start(erasure.Shards)
	p.overtake(false, func(s *put) bool { return s.index == 7 })
	if in, most := p.shares(); most != 3 {
		t.Errorf("the domains have %v", in)
	}
}

func TestSparesLeaveDomainsThatHaveStalled(t *testing.T) {
	for _, c := range []struct {
		stalledBelow string
		hopeless     bool
		most         int
		avoided      bool
	}{{"1", false, 4, true}, {"5", false, 4, false}, {"5", true, 6, true}} {
		p := onPaper(10)
		p.start(erasure.Shards)
		p.overtake(c.hopeless, func(s *put) bool { return s.to.Domain < c.stalledBelow })
		if in, most := p.shares(); most != c.most || c.avoided && in["0"] > 0 {
			t.Errorf("%+v: the domains have %v", c, in)
		}
	}
}

func TestARepairFillsTheDomainsThatAreShortOfTheirShare(t *testing.T) {
	p := onPaper(10)
	for id := range catalog.NodeID(erasure.Shards) {
		p.gen.Shards = append(p.gen.Shards, storage.Piece{Node: id + 1})
	}
	p.members[0].Lost, p.members[1].Draining = true, true
	p.start(2)
	if in, _ := p.shares(); in["0"] != 1 || in["1"] != 1 {
		t.Errorf("the new shards go to %v", in)
	}
}
