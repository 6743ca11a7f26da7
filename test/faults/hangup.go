package faults

import (
	"context"
	"fmt"
	"slices"
	"time"
)

// markerRepo holds only markers. It is for the faults that commit while this gateway is stuck.
func (w *Workload) markerRepo(gateway int) string {
	return w.repo(w.User, fmt.Sprint("marker-", gateway))
}

// hangUp freezes a gateway with a commit waiting in its socket. The client leaves and commits
// elsewhere. When the gateway wakes, main must not go back.
func (n *nemesis) hangUp(gateways []string) (func() error, error) {
	u, frozen := n.user, slices.Index(n.cluster.Names("gateway"), gateways[0])
	repo := u.markerRepo(frozen)
	resume, err := n.pause(gateways)
	if err != nil {
		return nil, err
	}
	time.Sleep(100 * time.Millisecond) // a signal stops a process's threads one by one
	within(200*time.Millisecond, func(ctx context.Context) {
		u.commitMarker(ctx, u.client(frozen, repo), repo)
	})
	var newer Event
	for i := 1; i < len(u.Endpoints) && newer.Outcome != OK; i++ {
		within(time.Second, func(ctx context.Context) {
			newer = u.commitMarker(ctx, u.client((frozen+i)%len(u.Endpoints), repo), repo)
		})
	}
	return func() error {
		err := resume()
		time.Sleep(300 * time.Millisecond)
		within(time.Second, func(ctx context.Context) { u.History.head(ctx, u.client(frozen, repo), mainOf(repo), 1) })
		return err
	}, nil
}

func within(patience time.Duration, call func(context.Context)) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	call(ctx)
}
