package e2e

import (
	"bytes"
	"context"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"granary/internal/catalog/accounts"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos/lifecycle"
	"granary/internal/catalog/storage"
	"granary/internal/control/backup"
	"granary/internal/control/consensus"
	"granary/internal/control/leaderapi"
	"granary/internal/node"
	"granary/internal/piece"
	"granary/internal/rpc"
	"granary/test/cluster"
)

// holderOf calls the cluster with nothing but a key file.
func holderOf(t *testing.T, file, name string) *remote.Client {
	keys, err := node.OpenKeyring(file, name)
	must(t, err)
	var controls node.Peers
	must(t, controls.UnmarshalText([]byte(keys.Key().Controls)))
	c := remote.New(&keys.Client, controls)
	t.Cleanup(c.Close)
	return c
}

func errOf[T any](_ T, err error) error { return err }

func TestEachRolesKeyOpensOnlyItsOwnWork(t *testing.T) {
	c, ctx := start(t), t.Context()
	placed, staged := newCheckpoint(t, mib, 1), newCheckpoint(t, 2*mib, 1)
	push(t, c, repo, placed)
	await(t, c, cluster.Whole)
	granary(t, c, "control", "backup", keyFlag(c))
	must(t, c.Partition(c.Names("stager"), c.Names("host"), false))
	push(t, c, "admin/staged", staged)
	if st := status(t, c); len(st.Keys.Shared) > 0 {
		t.Errorf("%v hold the cluster's key", st.Keys.Shared)
	}

	keyOf := func(name string) string { return filepath.Join(c.Dir, "config", name+".key") }
	operator := holderOf(t, filepath.Join(c.Dir, "cluster.key"), "operator")
	gateway, stager := holderOf(t, keyOf("gateway-0"), "gateway-0"), holderOf(t, keyOf("stager-0"), "stager-0")
	must(t, operator.Refresh(ctx))
	// find returns a node of the role, and a piece on it that is or is not a backup's.
	find := func(role storage.Role, ofBackup bool) (remote.Member, piece.Name) {
		for _, m := range operator.Roster().WithRole(role) {
			page, err := piece.Client{RPC: operator.RPC}.List(ctx, m.Peer(), piece.Range{ToGen: 1<<64 - 1})
			must(t, err)
			for _, p := range slices.Backward(page.Pieces) {
				if (p.Name.Gen&piece.Reserved != 0) == ofBackup {
					return m, p.Name
				}
			}
		}
		t.Fatalf("no %s has such a piece", role)
		return remote.Member{}, piece.Name{}
	}
	host, shard := find(storage.Host, false)
	backupHost, backupPiece := find(storage.Host, true)
	keeper, recorded := find(storage.Stager, false)
	read := func(m remote.Member, name piece.Name) []byte {
		paths, _ := filepath.Glob(filepath.Join(c.NodeDir(m.Name), "*", "*", name.String()))
		if len(paths) != 1 {
			t.Fatalf("%s has lost %v", m.Name, name)
		}
		b, err := os.ReadFile(paths[0])
		must(t, err)
		return b
	}
	shardBefore, copyBefore := read(host, shard), read(keeper, recorded)
	put := func(as *remote.Client, m remote.Member, name piece.Name) error {
		return errOf(piece.Client{RPC: as.RPC}.Put(ctx, m.Peer(), piece.Put{Name: name, Len: 4},
			func(w io.Writer) error { return errOf(io.WriteString(w, "junk")) }, func(int64) {}))
	}
	add := func(as *remote.Client, n storage.Node) error {
		return errOf(remote.Do(ctx, as, storage.AddNodes{Nodes: []storage.Node{n}}))
	}
	forbidden := func(errs map[string]error) {
		t.Helper()
		for what, err := range errs {
			if err == nil || !strings.Contains(err.Error(), "may not") {
				t.Errorf("%s: got %v", what, err)
			}
		}
	}

	// What a gateway's receipt says must not cost a copy that is recorded.
	opened, err := remote.Do(ctx, gateway, storage.OpenAttempts{Gens: []uint64{recorded.Gen}})
	must(t, err)
	must(t, errOf(remote.Do(ctx, gateway, storage.RecordPieces{Outcomes: []storage.Outcome{{Attempt: opened[0].Attempt, Gen: recorded.Gen,
		Receipts: []storage.Receipt{{Node: keeper.ID, BootID: keeper.BootID, Index: storage.CopyIndex}}}}})))
	for _, as := range []*remote.Client{gateway, stager} {
		leaderapi.Discard(ctx, as, []storage.Location{recorded.On(keeper.ID)})
		leaderapi.Discard(ctx, as, []storage.Location{shard.On(host.ID)})
		leaderapi.Discard(ctx, as, []storage.Location{backupPiece.On(backupHost.ID)})
	}
	refused(t, put(gateway, keeper, recorded), "has other bytes")
	if !bytes.Equal(read(keeper, recorded), copyBefore) {
		t.Error("the staged copy has changed")
	}
	must(t, c.Heal())

	for _, as := range []*remote.Client{gateway, stager} {
		store := piece.Client{RPC: as.RPC}
		forbidden(map[string]error{
			"delete a shard":       store.Delete(ctx, host.Peer(), []piece.Name{shard}),
			"delete a staged copy": store.Delete(ctx, keeper.Peer(), []piece.Name{recorded}),
			"list a host":          errOf(store.List(ctx, host.Peer(), piece.Range{})),
			"read a backup":        errOf(store.Get(ctx, backupHost.Peer(), backupPiece, 0, 1)),
			"write a backup":       put(as, backupHost, backupPiece),
			"take a backup":        errOf(remote.Call(ctx, as, backup.TakeMethod, struct{}{})),
			"list the backups":     errOf(remote.Read(ctx, as, storage.GetBackups{})),
			"skip a command":       errOf(remote.Call(ctx, as, consensus.Skip, 1)),
			"send Raft messages":   errOf(remote.Call(ctx, as, rpc.Method[struct{}, struct{}]("/v1/raft/messages"), struct{}{})),
			"change the seats":     errOf(remote.Call(ctx, as, rpc.Method[struct{}, struct{}]("/v1/raft/reconfigure"), struct{}{})),
			"mark a shard missing": errOf(remote.Do(ctx, as, storage.MarkPieces{Missing: []storage.Location{shard.On(host.ID)}})),
			"declare a host lost":  errOf(remote.Do(ctx, as, storage.NodesLost{})),
			"found the accounts":   errOf(remote.Do(ctx, as, accounts.Found{})),
			"move a stager":        add(as, storage.Node{Name: "stager-1", Role: storage.Stager, URL: host.URL}),
			"misname a host":       add(as, storage.Node{Name: "control-0", Role: storage.Host, URL: host.URL}),
		})
	}
	ofShard := []storage.Receipt{{Node: host.ID, BootID: host.BootID}}
	forbidden(map[string]error{
		"overwrite a shard":     put(gateway, host, shard),
		"take jobs":             errOf(remote.Call(ctx, gateway, leaderapi.PollMethod, leaderapi.Poll{})),
		"end a job":             errOf(remote.Call(ctx, gateway, leaderapi.DoneMethod, leaderapi.Result{})),
		"record a placement":    errOf(remote.Do(ctx, gateway, storage.RecordPieces{Outcomes: []storage.Outcome{{Receipts: ofShard}}})),
		"upload a placement":    errOf(remote.Do(ctx, gateway, storage.RecordUpload{Receipts: ofShard})),
		"a stager makes a user": errOf(remote.Do(ctx, stager, accounts.AddAccount{})),
		"a stager lists users":  errOf(remote.Read(ctx, stager, accounts.ListAccounts{})),
		"a stager cleans up":    errOf(remote.Call(ctx, stager, leaderapi.GCMethod, struct{}{})),
		"a stager moves a host": add(stager, storage.Node{Name: host.Name, Role: storage.Host, URL: host.URL}),
	})

	// A gateway acts for a user only with that user's token.
	granary(t, c, "user", "add", "alice")
	admin, err := remote.Read(ctx, gateway, accounts.GetAccount{Name: "admin"})
	must(t, err)
	asClient := remote.ForClient(ctx, func() bool { return false })
	for _, ctx := range []context.Context{ctx, asClient, remote.WithToken(asClient, accounts.HashToken(granary(t, c, "token", "create", "alice")))} {
		forbidden(map[string]error{
			"make a token":        errOf(remote.Do(ctx, gateway, accounts.CreateToken{By: admin.ID, User: "admin", Hash: accounts.HashToken("mine")})),
			"approve a device":    errOf(remote.Do(ctx, gateway, accounts.ApproveDevice{User: admin.ID, Code: "ABCD-EFGH-2345"})),
			"link a login":        errOf(remote.Do(ctx, gateway, accounts.SignIn{LinkTo: admin.ID, Login: accounts.Login{Issuer: "a", Subject: "b"}})),
			"make a user":         errOf(remote.Do(ctx, gateway, accounts.AddAccount{By: admin.ID})),
			"delete a repository": errOf(remote.Do(ctx, gateway, lifecycle.DeleteRepo{User: admin.ID})),
			"drain a host":        errOf(remote.Do(ctx, gateway, storage.DrainNode{Name: host.Name, Draining: true})),
			"remove a host":       errOf(remote.Do(ctx, gateway, storage.RemoveNode{Name: host.Name})),
			"move a host":         errOf(remote.Do(ctx, gateway, storage.AddNodes{Nodes: []storage.Node{{Name: host.Name, Role: storage.Host, URL: keeper.URL}}})),
			"clean up":            errOf(remote.CallLong(ctx, gateway, leaderapi.GCMethod, struct{}{})),
			"check":               errOf(remote.CallLong(ctx, gateway, leaderapi.FsckMethod, leaderapi.FsckRequest{})),
		})
	}
	readOnly := remote.WithToken(asClient, accounts.HashToken(granary(t, c, "token", "create", "admin", "--read-only")))
	forbidden(map[string]error{
		"make a token with a read-only one": errOf(remote.Do(readOnly, gateway, accounts.CreateToken{By: admin.ID, User: "admin", Hash: accounts.HashToken("mine")})),
	})
	granary(t, c, "org", "add", "lab")
	granary(t, c, "org", "add-group", "lab", "*")
	refused(t, errOf(remote.Do(ctx, gateway, accounts.SignIn{Login: accounts.Login{Issuer: "a", Subject: "b"}, Name: "eve"})), "--oidc-issuer")
	refused(t, errOf(remote.Do(remote.WithToken(asClient, accounts.HashToken("made up")), gateway, storage.RemoveNode{Name: host.Name})), "revoked")

	refused(t, put(stager, host, shard), "has other bytes")
	for _, command := range [][]string{{"admin-token"}, {"control", "backup"}, {"host", "key", "host-99"}, {"key", "issue", "stager-9"}} {
		refused(t, errOf(c.Granary(append(command, "--key", keyOf("gateway-0"))...)), "is not the cluster's key")
	}
	refused(t, errOf(node.OpenKeyring(keyOf("gateway-0"), "stager-0")), "is not the key of stager-0")

	read(backupHost, backupPiece)
	if !bytes.Equal(read(host, shard), shardBefore) {
		t.Error("the shard has changed")
	}
	await(t, c, cluster.Whole)
	granary(t, c, "fsck", "--deep")
	pull(t, c, repo, placed)
	pull(t, c, "admin/staged", staged)
}
