package node

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"reflect"
	"sync/atomic"
	"time"

	"granary/internal/clock"
	"granary/internal/rpc"
)

// Keyring is a key file in use. Its fields follow the file, so a key is replaced without a restart.
type Keyring struct {
	Gate    rpc.Gate
	Client  rpc.Client  // a host calls nobody, and must not use it
	Signing rpc.Signing // only on a gateway

	path, name string
	cluster    string // as in the folder's stamp
	loaded     atomic.Pointer[loaded]
	onChange   func(Key) // may be set before Follow starts
}

// loaded is the content of the key file as it was last accepted.
type loaded struct {
	Key
	KeyState
}

// OpenKeyring reads the named node's own key file, or the cluster's.
func OpenKeyring(path, name string) (*Keyring, error) {
	r := &Keyring{path: path, name: name}
	_, err := r.load()
	return r, err
}

// Key is the file as it was last accepted.
func (r *Keyring) Key() Key { return r.loaded.Load().Key }

// Follow reads the file again every second until ctx ends. A file that is not for this node is logged and ignored.
func (r *Keyring) Follow(ctx context.Context) {
	for said := ""; ctx.Err() == nil; clock.Sleep(ctx, time.Second) {
		changed, err := r.load()
		if changed {
			state := r.loaded.Load().KeyState
			slog.Info("the key file has changed", "uses", state.Uses, "accepts", state.Accepts)
		} else if err != nil && err.Error() != said {
			slog.Error("keeping the key that is in use", "err", err)
		}
		said = fmt.Sprint(err)
	}
}

func (r *Keyring) load() (changed bool, _ error) {
	key, err := readKey(r.path)
	old := r.loaded.Load()
	if err != nil || old != nil && reflect.DeepEqual(old.Key, key) {
		return false, err
	}
	var ids []rpc.Identity
	var signing []rpc.SigningKey
	for _, c := range key.all() {
		id, err := r.identity(c)
		if err != nil {
			return false, err
		}
		ids = append(ids, id)
		if c.hasRoot() {
			signing = append(signing, c.Root().SigningKey())
		} else if c.Signing != nil {
			signing = append(signing, *c.Signing)
		}
	}
	state, err := stateOf(ids)
	if err != nil {
		return false, err
	}
	cluster := cmp.Or(key.Cluster, state.Uses)
	if old == nil {
		r.cluster = cluster
		copy(r.Signing.Seed[:], key.seed())
	} else if cluster != r.cluster {
		return false, fmt.Errorf("%s is from another cluster", r.path)
	}
	if key.hasRoot() {
		r.Client.Become(rpc.NewClient(key.Root(), r.name))
	} else if rpc.RoleOf(r.name) != rpc.Host {
		client, err := ids[0].Client()
		if err != nil {
			return false, err
		}
		r.Client.Become(client)
	}
	r.Gate.Set(ids...)
	if signing != nil {
		r.Signing.Set(signing...)
	}
	r.loaded.Store(&loaded{key, state})
	if r.onChange != nil {
		r.onChange(key)
	}
	return true, nil
}

// identity refuses credentials that are not for this node. The cluster's key must never be on a host.
func (r *Keyring) identity(c Credentials) (rpc.Identity, error) {
	fits := func(id *rpc.Identity) bool { return id != nil && id.Name == r.name && len(id.Key) == 32 }
	switch role := rpc.RoleOf(r.name); {
	case role == rpc.Host && fits(c.Host) && c.Host.Token != "" && c.Secret == nil:
		return *c.Host, nil
	case role == rpc.Host:
		return rpc.Identity{}, fmt.Errorf("%s is not the key of %s: write that with `granary host key %[2]s`", r.path, r.name)
	case c.hasRoot():
		return c.Root().Identity(r.name), nil
	case role != rpc.Stager && role != rpc.Gateway:
		return rpc.Identity{}, notTheClusters(r.path)
	case fits(c.Member) && (role == rpc.Stager || c.Signing != nil && len(c.Signing.Secret) == 32):
		return *c.Member, nil
	}
	return rpc.Identity{}, fmt.Errorf("%s is not the key of %s: write that with `granary key issue %[2]s`", r.path, r.name)
}

// guard puts the Gate in front of routes, and adds ReadKeyState.
func (r *Keyring) guard(routes http.Handler) http.Handler {
	own := http.NewServeMux()
	ReadKeyState.Handle(own, func(context.Context, struct{}) (KeyState, error) {
		state := r.loaded.Load().KeyState
		if rpc.RoleOf(r.name) == rpc.Gateway {
			state.Quiet = r.Signing.Quiet()
		}
		return state, nil
	})
	return r.Gate.Guard(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		if req.URL.Path == string(ReadKeyState) {
			own.ServeHTTP(w, req)
		} else {
			routes.ServeHTTP(w, req)
		}
	}))
}
