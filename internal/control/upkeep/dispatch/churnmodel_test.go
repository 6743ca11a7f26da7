package dispatch

import (
	"cmp"
	"container/heap"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep/fleet"
	"granary/internal/control/upkeep/health"
	"granary/internal/control/upkeep/plan"
	"granary/internal/format/bundle"
)

// The model of churn runs a sample of a large hub's bundles through the real planner, limits, queue and audit pace.
// The hosts and stagers are simulated, and the hub is never idle.
//
// The queue has the whole hub's budget, so its clock runs slower than the world's by the sampling ratio. A job takes
// effect when it starts, and then keeps its place in the queue for as long as a real one would.

const (
	day  = 24 * time.Hour
	year = 365 * day

	modelHosts   = 600
	modelBundles = 27e6
	modelStep    = 15 * time.Minute

	repairTakes = 2 * time.Second
	auditTakes  = 6 * time.Second // it waits for the slowest of 30 hosts
)

// climate is what happens to the hosts. Rates are per year.
type climate struct {
	leaves    float64 // for each host; a new one takes its place
	outages   float64 // for each host; their lengths are log-normal, with a median of 3 hours and a mean of 6
	providers int     // of equal size, each a failure domain
	vanishes  float64 // providers, over the whole fleet; a new one comes two weeks later
	rots      float64 // for each shard, unseen until an audit
}

var ordinary = climate{leaves: 0.6, outages: 12, providers: 10, vanishes: 0.5, rots: 0.01}

// scenario is one run of the model.
type scenario struct {
	climate

	// These three are the operator's settings. Zero means the default.
	HostLostAfter, AuditEvery time.Duration
	RepairBandwidth           int64

	batch     int  // a repair waits until this many shards are missing
	noReserve bool // audits get only what repair leaves
	disaster  int  // this many providers vanish at once, on the tenth day
	atRandom  bool // placement heeds only the catalog's cap, and no even share
	patched   bool // a quarter of the bundles are carriers
	noLead    bool // carriers are repaired like other bundles
	burst     bool // providers vanish one after another from the twentieth day, see vanishInBurst
	sample    int
	years     float64
	seed      uint64
}

type modelBundle struct {
	storage.Generation
	rotten  [storage.Shards]bool
	repair  *Task
	carrier bool
	lost    bool
	audited time.Duration
	gone    int           // shards that are destroyed, whether or not the hub knows
	since   time.Duration // when gone last changed
}

type modelHost struct {
	destroyed bool
	absences  int // counts its outages, so that a timer from an earlier one does nothing
	bundles   map[*modelBundle]bool
}

type happening struct {
	at time.Duration
	do func()
}

type agenda []happening

func (a agenda) Len() int           { return len(a) }
func (a agenda) Less(i, j int) bool { return a[i].at < a[j].at }
func (a agenda) Swap(i, j int)      { a[i], a[j] = a[j], a[i] }
func (a *agenda) Push(x any)        { *a = append(*a, x.(happening)) }
func (a *agenda) Pop() (last any) {
	*a, last = (*a)[:len(*a)-1], (*a)[len(*a)-1]
	return last
}

type world struct {
	scenario
	outcome
	weather, luck *rand.Rand // kept apart, so that every policy meets the same faults
	now           time.Duration
	agenda        agenda
	queue         *queue
	p             *fleet.Picture
	hosts         []*modelHost     // by id
	present       []catalog.NodeID // hosts that are not destroyed
	bundles       []*modelBundle   // by generation, less one
	changed       bool             // some bundle's repair has, since the queue was refilled
	ends          map[*Task]time.Time
	nextAudit     int
	owed          float64
	weight        float64 // what a loss counts for: how likely the faults so far are, over how likely they were made
}

func (s scenario) run() outcome {
	s.HostLostAfter = cmp.Or(s.HostLostAfter, health.DefaultDelays.Host)
	s.AuditEvery = cmp.Or(s.AuditEvery, plan.DefaultAuditEvery)
	w := &world{scenario: s, weather: rand.New(rand.NewPCG(s.seed, 1)), luck: rand.New(rand.NewPCG(s.seed, 2)),
		queue: newQueue(time.Minute), ends: map[*Task]time.Time{},
		p: &fleet.Picture{TargetsByDomain: map[string]int{}, DomainCap: s.domainCap()}, hosts: []*modelHost{nil, nil}}
	w.p.Nodes = []fleet.Node{{}, {Node: storage.Node{ID: 1, Role: storage.Stager}}}
	for i := range modelHosts {
		w.join(strconv.Itoa(i % s.providers))
	}
	for i := range s.sample {
		b := &modelBundle{audited: -time.Duration(0.9 * float64(s.AuditEvery) * float64(s.sample-i) / float64(s.sample))}
		b.Ref, b.Placed, b.Shards = bundle.Ref{Gen: uint64(i + 1), BodyLen: fullBundle}, true, make(storage.Pieces, storage.Shards)
		b.carrier = s.patched && i%4 == 0
		w.bundles = append(w.bundles, b)
		w.renew(b)
	}
	w.recur(s.leaves*modelHosts, func() { w.leave(w.anyHost(), 0) })
	w.recur(s.outages*modelHosts, func() { w.outage(w.anyHost()) })
	if s.burst {
		w.after(20*day, func() { w.vanishInBurst(1, 1) })
	} else {
		w.recur(s.vanishes, w.vanish)
	}
	for range s.disaster {
		w.after(10*day, w.vanish)
	}
	w.recur(s.rots*storage.Shards*float64(s.sample), func() {
		b := w.bundles[w.weather.IntN(s.sample)]
		b.rotten[w.weather.IntN(storage.Shards)] = true
		w.assess(b)
	})
	for step := 1; w.now < time.Duration(s.years*float64(year)); step++ {
		until := time.Duration(step) * modelStep
		for len(w.agenda) > 0 && w.agenda[0].at <= until {
			next := heap.Pop(&w.agenda).(happening)
			w.now = next.at
			next.do()
		}
		w.now = until
		w.work()
		w.noteShares(w.bundles[step%s.sample])
		w.oldestUnaudited = max(w.oldestUnaudited, w.now-w.bundles[w.nextAudit].audited)
	}
	for _, b := range w.bundles {
		w.levelsOf(b).yearsAt[b.gone] += years(w.now - b.since)
	}
	w.seconds = w.now.Seconds()
	return w.outcome
}

func (w *world) levelsOf(b *modelBundle) *levels {
	if b.carrier {
		return &w.carriers
	}
	return &w.levels
}

func years(d time.Duration) float64 { return float64(d) / float64(year) }

// domainCap is what the catalog would choose with one provider gone.
func (c climate) domainCap() int { return max(8, (storage.Shards+6+c.providers-2)/(c.providers-1)) }

func (w *world) after(wait time.Duration, do func()) {
	heap.Push(&w.agenda, happening{w.now + wait, do})
}

// recur calls do at random times, at a yearly rate.
func (w *world) recur(rate float64, do func()) {
	if wait := w.weather.ExpFloat64() / rate; wait < w.years {
		w.after(time.Duration(wait*float64(year)), func() { do(); w.recur(rate, do) })
	}
}

func (w *world) anyHost() catalog.NodeID { return w.present[w.weather.IntN(len(w.present))] }

func (w *world) join(domain string) {
	id := catalog.NodeID(len(w.hosts))
	w.p.Nodes = append(w.p.Nodes, fleet.Node{Node: storage.Node{ID: id, Role: storage.Host, Domain: domain, Verified: true}})
	w.hosts, w.present = append(w.hosts, &modelHost{bundles: map[*modelBundle]bool{}}), append(w.present, id)
	w.setUp(id, true)
}

// setUp makes a host answer or fall silent. One that stays silent is declared lost.
func (w *world) setUp(id catalog.NodeID, up bool) {
	n, h, change := w.p.Node(id), w.hosts[id], 1
	if n.Up == up {
		return
	}
	h.absences++
	if !up {
		absence := h.absences
		change = -1
		w.after(w.HostLostAfter, func() {
			if h.absences == absence {
				w.p.Node(id).Lost = true
				w.assessHost(id)
			}
		})
	}
	n.Up, n.Target, n.Lost = up, up, false
	w.p.TargetHosts, w.p.TargetsByDomain[n.Domain] = w.p.TargetHosts+change, w.p.TargetsByDomain[n.Domain]+change
	w.assessHost(id)
}

func (w *world) outage(id catalog.NodeID) {
	length := time.Duration(3 * float64(time.Hour) * math.Exp(1.2*w.weather.NormFloat64()))
	w.setUp(id, false)
	w.after(length, func() { w.setUp(id, !w.hosts[id].destroyed) })
}

func (w *world) leave(id catalog.NodeID, replacedAfter time.Duration) {
	w.hosts[id].destroyed = true
	w.present = slices.DeleteFunc(w.present, func(other catalog.NodeID) bool { return other == id })
	w.setUp(id, false)
	w.assessHost(id)
	w.after(replacedAfter, func() { w.join(w.p.Node(id).Domain) })
}

func (w *world) vanish() {
	domain := w.p.Node(w.anyHost()).Domain
	for _, id := range slices.Clone(w.present) {
		if w.p.Node(id).Domain == domain {
			w.leave(id, 14*day)
		}
	}
}

// burstGap is the mean time from one provider of a burst to the next.
const burstGap = 3 * day

// vanishInBurst has the nth provider vanish, and the next one follow far sooner than the climate would have it. Losses are
// weighed by how much less likely the gaps so far really are, which is importance sampling.
func (w *world) vanishInBurst(n int, weight float64) {
	w.weight = weight
	w.vanish()
	if gap := w.weather.ExpFloat64() * years(burstGap); n < w.providers-1 {
		rate, forced := w.vanishes, 1/years(burstGap)
		w.after(time.Duration(gap*float64(year)), func() { w.vanishInBurst(n+1, weight*rate/forced*math.Exp((forced-rate)*gap)) })
	}
}

func (w *world) assessHost(id catalog.NodeID) {
	var lost []*modelBundle
	for b := range w.hosts[id].bundles {
		if !w.judge(b) {
			lost = append(lost, b)
		}
	}
	slices.SortFunc(lost, func(a, b *modelBundle) int { return cmp.Compare(a.Ref.Gen, b.Ref.Gen) }) // a map's order is not seeded
	for _, b := range lost {
		w.lose(b)
	}
}

// lose counts a lost bundle, and puts a new one in its place. After a burst there may be too few hosts for that, so
// the bundle is left out from then on.
func (w *world) lose(b *modelBundle) {
	if w.burst {
		b.lost, b.repair, w.changed = true, nil, true
		if w.losses == 0 {
			w.weighedEvents = w.weight
		}
		if b.carrier {
			w.weighedCarriers += w.weight
		} else {
			w.weighedPlain += w.weight
		}
	} else {
		w.renew(b)
	}
	w.losses++
}

// assess takes note of a change to b.
func (w *world) assess(b *modelBundle) {
	if !w.judge(b) {
		w.lose(b)
	}
}

// judge plans b's repair, and reports whether b survives.
func (w *world) judge(b *modelBundle) bool {
	if b.lost {
		return true
	}
	gone, known := 0, 0
	for i, shard := range b.Shards {
		if b.rotten[i] || w.hosts[shard.Node].destroyed {
			gone++
		}
		if shard.Missing || w.p.Nodes[shard.Node].Lost {
			known++
		}
	}
	if gone > margin {
		return false
	}
	if gone != b.gone {
		w.levelsOf(b).yearsAt[b.gone] += years(w.now - b.since)
		b.gone, b.since = gone, w.now
	}
	w.changed, b.repair = w.changed || b.repair != nil, nil
	if known < max(w.batch, 1) {
		return true
	}
	if job, ok := plan.Job(w.p, &b.Generation, leaderapi.Repair); ok {
		w.changed, b.repair = true, NewTask(w.p, job)
		if b.carrier && !w.noLead {
			b.repair.Rank, b.repair.carrier = CarrierRank(b.repair.Rank), true
		}
	}
	return true
}

func (w *world) renew(b *modelBundle) {
	for i := range storage.Shards {
		w.write(b, i)
	}
	w.judge(b)
}

// sharesOf counts by domain those of b's shards that pass a test.
func (w *world) sharesOf(b *modelBundle, test func(index int) bool) map[string]int {
	shares := map[string]int{}
	for i, shard := range b.Shards {
		if test(i) {
			shares[w.p.Node(shard.Node).Domain]++
		}
	}
	return shares
}

// noteShares samples how many of a bundle's shards each provider would take with it.
func (w *world) noteShares(b *modelBundle) {
	shares, seen := w.sharesOf(b, func(i int) bool { return !w.hosts[b.Shards[i].Node].destroyed }), &w.levelsOf(b).shares
	for domain, targets := range w.p.TargetsByDomain {
		if targets > 0 {
			seen[shares[domain]]++
		}
	}
}

// write puts a shard on a random host that the rules allow, if it finds one. As in package shardio, the host's domain
// must be short of its even share, or for one shard in twenty not beyond it.
func (w *world) write(b *modelBundle, index int) {
	shares, limit := w.sharesOf(b, func(i int) bool { return i != index && w.p.MayCount(b.Shards[i]) }), w.p.DomainCap
	if !w.atRandom {
		usable := max(len(slices.DeleteFunc(slices.Collect(maps.Values(w.p.TargetsByDomain)), func(targets int) bool { return targets == 0 })), 1)
		limit = min(limit, (storage.Shards+usable-1)/usable+w.luck.IntN(20)/19)
	}
	for range 1000 {
		n := w.p.Node(w.present[w.luck.IntN(len(w.present))])
		if n.Target && shares[n.Domain] < limit && !slices.ContainsFunc(b.Shards, func(shard storage.Piece) bool { return shard.Node == n.ID }) {
			if old := w.hosts[b.Shards[index].Node]; old != nil {
				delete(old.bundles, b)
			}
			b.Shards[index], b.rotten[index], w.hosts[n.ID].bundles[b] = storage.Piece{Node: n.ID}, false, true
			return
		}
	}
}

// work is the leader's and the stagers' part of one step.
func (w *world) work() {
	q, ratio := w.queue, float64(w.sample)/modelBundles
	now := epoch.Add(time.Duration(float64(w.now) * ratio))
	if w.changed {
		var repairs []*Task
		for _, b := range w.bundles {
			if b.repair != nil {
				repairs = append(repairs, b.repair)
			}
		}
		q.replace(leaderapi.Repair, repairs)
		w.changed = false
	}
	w.owed = min(w.owed+plan.AuditPace(int64(w.sample), w.AuditEvery, w.now-w.bundles[w.nextAudit].audited)*modelStep.Seconds(), 4)
	for ; w.owed >= 1 && len(q.waiting[leaderapi.Audit]) < 4; w.owed-- {
		g := &w.bundles[(w.nextAudit+len(q.waiting[leaderapi.Audit]))%w.sample].Generation
		t := NewCheck(w.p, g, leaderapi.Audit, w.p.Readable(g, 0), Rebuilt)
		t.Rank = int(w.now / modelStep) // so that they keep their order as the round wraps
		q.offer(t)
	}

	stagers := q.arrive(leaderapi.Poll{Stager: 1, Memory: math.MaxInt64 / 4}, now)
	for t, end := range w.ends {
		if !now.Before(end) {
			q.end(t, t.ID)
			delete(w.ends, t)
		}
	}
	// A second's credit would be hours of the world's time, so none is saved up.
	q.credit, q.reserve = min(q.credit, 0), min(q.reserve, 0)
	if w.noReserve {
		q.reserve = math.Inf(-1)
	}
	q.assign(limitsFor(w.p, w.RepairBandwidth, !q.urgent()), now)
	var started []*Task
	for _, t := range stagers.tasks {
		if t.Gen != 0 {
			started = append(started, t)
		}
	}
	slices.SortFunc(started, func(a, b *Task) int { return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Gen, b.Gen)) })
	for _, t := range started {
		b := w.bundles[t.Gen-1]
		delete(q.unique, taskKey{t.Kind, t.Gen})
		t.Gen = 0 // from here on it only keeps its place
		if t.Kind == leaderapi.Repair {
			w.ends[t], w.repairBytes = now.Add(repairTakes), w.repairBytes+float64(t.traffic)/ratio
			w.rebuild(b)
		} else {
			w.ends[t], w.auditBytes = now.Add(auditTakes), w.auditBytes+float64(t.traffic)/ratio
			w.audit(b)
		}
	}
}

// rebuild writes the shards that the planner asks for. Its reads find no rot, although real ones would find some.
func (w *world) rebuild(b *modelBundle) {
	job, _ := plan.Job(w.p, &b.Generation, leaderapi.Repair)
	readable, before := 0, b.gone
	for i, shard := range b.Shards {
		if w.p.Reaches(shard) && !b.rotten[i] {
			readable++
		}
	}
	if readable >= storage.ShardsNeeded {
		for _, index := range slices.Concat(job.Write, job.Move) {
			w.write(b, int(index))
		}
	}
	w.assess(b)
	if b.gone < before {
		w.levelsOf(b).mended[before]++
	}
}

func (w *world) audit(b *modelBundle) {
	for i, shard := range b.Shards {
		b.Shards[i].Missing = shard.Missing || b.rotten[i] && w.p.Reaches(shard)
	}
	b.audited, w.nextAudit = w.now, (w.nextAudit+1)%w.sample
	w.assess(b)
}
