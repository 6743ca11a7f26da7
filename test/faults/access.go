package faults

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"granary/internal/catalog/accounts"
	"granary/internal/client/admincall"
	"granary/internal/client/hubapi"
	"granary/internal/client/stockmimic"
	"granary/internal/gateway/admin"
)

// organisation owns some repositories. Guests join it and leave.
const organisation = "lab"

// reader is a member of the organisation who uploads nothing. An uploader can read a file even while it is not committed.
const reader = "carol"

// addOwners shares the repositories between the operator, two other users and an organisation.
func (w *Workload) addOwners(ctx context.Context) error {
	operator := admincall.Client{Endpoint: w.Endpoints[0], Token: w.Token}
	alice, errA := addUser(ctx, operator, "alice")
	bob, errB := addUser(ctx, operator, "bob")
	carol, errC := addUser(ctx, operator, reader)
	_, errOrg := admincall.Call(ctx, operator, admin.AddAccountRoute, admin.Account{Name: organisation, Kind: accounts.Organisation})
	w.Owners = []string{w.User, alice.User, bob.User, organisation}
	w.Tokens = map[string]string{alice.User: alice.Secret, bob.User: bob.Secret, reader: carol.Secret, organisation: alice.Secret}
	return errors.Join(errA, errB, errC, errOrg, setRole(ctx, operator, alice.User, "admin"), setRole(ctx, operator, reader, "read"))
}

func addUser(ctx context.Context, operator admincall.Client, name string) (admin.Token, error) {
	if _, err := admincall.Call(ctx, operator, admin.AddAccountRoute, admin.Account{Name: name, Kind: accounts.Person}); err != nil {
		return admin.Token{}, err
	}
	return admincall.Call(ctx, operator, admin.CreateTokenRoute, admin.NewToken{User: name, Name: "faults"})
}

func setRole(ctx context.Context, operator admincall.Client, user, role string) error {
	_, err := admincall.Call(ctx, operator, admin.SetMemberRoute, admin.Membership{Org: organisation, User: user, Role: role})
	return err
}

// hostGuests has one guest after another visit, until ctx ends.
func (u user) hostGuests(ctx context.Context) {
	for i := 0; ctx.Err() == nil; i++ {
		ctx, cancel := context.WithTimeout(context.Background(), atHome)
		u.visit(ctx, fmt.Sprint("guest-", i))
		cancel()
		u.think(400 * time.Millisecond)
	}
}

// visit lets a new user read the organisation's repository, and takes the right away again.
// Each change must hold on every gateway once it is acknowledged. One that is not ends the
// visit, since from then on nobody knows what this guest may do.
func (u user) visit(ctx context.Context, name string) {
	operator := admincall.Client{Endpoint: u.Endpoints[u.rng.IntN(len(u.Endpoints))], Token: u.Token}
	guest, err := addUser(ctx, operator, name)
	if err != nil {
		return
	}
	shared := u.releasesRepo()
	u.mu.Lock()
	another := u.slotRepo(u.rng.IntN(slots))
	u.mu.Unlock()
	u.peek(ctx, guest, another, false)
	u.peek(ctx, admin.Token{User: "anonymous"}, another, false)
	u.peek(ctx, guest, shared, false)
	if setRole(ctx, operator, name, "read") != nil {
		return
	}
	u.peek(ctx, guest, shared, true)
	if u.rng.IntN(2) == 0 {
		err = setRole(ctx, operator, name, "none")
	} else {
		_, err = admincall.Call(ctx, operator, admin.RevokeTokenRoute, guest)
	}
	if err == nil {
		u.peek(ctx, guest, shared, false)
	}
}

// peek tries a repository through every gateway at once, each by a random route. No guest may write.
func (u user) peek(ctx context.Context, guest admin.Token, repo string, mayRead bool) {
	const writing = 4
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	var tries sync.WaitGroup
	for _, endpoint := range u.Endpoints {
		c, route := &stockmimic.Client{Endpoint: endpoint, Token: guest.Secret}, u.rng.IntN(writing+1)
		e := Event{Kind: Peek, Repo: repo, Client: guest.User, Allowed: mayRead && route != writing}
		tries.Go(func() {
			u.History.record(c, e, func(*Event) (err error) {
				switch route {
				case 0:
					_, err = c.Revision(ctx, repo, "main")
				case 1:
					_, err = c.Tree(ctx, repo, "main")
				case 2:
					_, _, err = c.Read(ctx, repo, "main", markerPath, 0, 0)
				case 3:
					_, err = c.Grant(ctx, repo, "read", "main")
				case writing:
					_, err = c.Commit(ctx, repo, stockmimic.Commit{Summary: "Intrude", Once: true,
						Add: []hubapi.Added{{Path: "guest.txt", Inline: true, Content: []byte(guest.User)}}})
				}
				return err
			})
		})
	}
	tries.Wait()
}
