package stager

import (
	"net/http"
	"slices"
	"sync"
	"testing"

	"golang.org/x/sync/semaphore"

	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep/upkeeptest"
	"granary/internal/must"
	"granary/internal/shardio"
)

// The job moves a shard to the only host that has none. So it has read that shard, and is still running, when the host is asked to take it.
func TestAPollNamesTheAttemptOfAJobThatIsWriting(t *testing.T) {
	r := upkeeptest.NewRig(t, 31, 31)
	g, stored := smallBundle(r)
	hosts := r.Picture().Roster.WithRole(storage.Host)
	g = r.SealOn(remote.NewRoster(hosts[:storage.Shards], 0), g.Ref, stored)
	var running runningJob
	var poll leaderapi.Poll
	var once sync.Once
	r.Intercept(t, hosts[storage.Shards].ID, func(_ http.ResponseWriter, req *http.Request) bool {
		if req.Method == http.MethodPut {
			once.Do(func() { running.addTo(&poll) })
		}
		return false
	})
	must.Get(remote.Do(r.Ctx, r.Cluster, storage.DrainNode{Name: r.Picture().Node(g.Shards[0].Node).Name, Draining: true}))
	must.Do(r.Cluster.Refresh(r.Ctx))
	s := &Stager{Config: Config{Cluster: r.Cluster}, fleet: shardio.New(r.Cluster), room: semaphore.NewWeighted(1)}
	defer s.work.Wait()
	job := leaderapi.Job{Ticket: leaderapi.Ticket{Kind: leaderapi.Repair, Gen: g.Ref.Gen}, Generation: g, Move: []uint8{0}}
	var result leaderapi.Result
	must.Do(s.run(running.watch(r.Ctx), job, &running, &result))
	once.Do(func() {})
	if len(result.Written) != 1 || !slices.Equal(poll.Moving, []uint64{result.Written[0].Attempt}) {
		t.Errorf("the job wrote %v, and the poll names the attempts %v", result.Written, poll.Moving)
	}
}
