package catalog

import (
	"errors"
	"fmt"
	"reflect"

	"github.com/fxamacker/cbor/v2"
)

// Command changes the state, and has the result R.
type Command[R any] interface{ Apply(*Tx) (R, error) }

// Query reads one consistent state, with result R.
type Query[R any] interface{ Run(*View) (R, error) }

// operation is a registered command or query. Exactly one of apply and run is set.
type operation struct {
	name         string  // on the wire and in the log; it never changes
	since        Version // the first version that has it
	args, result reflect.Type
	audited      bool
	apply        func(*Tx, any) (any, error)
	run          func(*View, any) (any, error)
}

var (
	operations       = map[string]*operation{}
	operationsByType = map[reflect.Type]*operation{}
)

func register(op *operation) {
	if operations[op.name] != nil || operationsByType[op.args] != nil {
		panic("catalog: operation " + op.name + " is registered twice")
	}
	operations[op.name], operationsByType[op.args] = op, op
}

// RegisterCommand makes a command known under its name on the wire, from the given version on.
func RegisterCommand[C Command[R], R any](since Version, name string, command C) {
	_, audited := any(command).(Audited[R])
	register(&operation{name: name, since: since, args: reflect.TypeFor[C](), result: reflect.TypeFor[R](), audited: audited,
		apply: func(tx *Tx, args any) (any, error) {
			result, err := args.(C).Apply(tx)
			if audited && err == nil && len(tx.undo) > 0 && tx.Has(ChangesAreAudited) {
				args.(Audited[R]).Audit(tx, result)
			}
			if err == nil && len(tx.undo) > 0 && afterEach != nil {
				afterEach(tx)
			}
			return result, err
		}})
}

var afterEach func(*Tx)

// AfterEachCommand sets the function that runs in the same step as each command that has succeeded and has written something,
// from the given version on. Only package webhooks has one.
func AfterEachCommand(since Version, f func(*Tx)) {
	afterEach = func(tx *Tx) {
		if tx.Has(since) {
			f(tx)
		}
	}
}

// RegisterQuery is RegisterCommand for a query.
func RegisterQuery[Q Query[R], R any](since Version, name string, _ Q) {
	register(&operation{name: name, since: since, args: reflect.TypeFor[Q](), result: reflect.TypeFor[R](),
		run: func(v *View, args any) (any, error) { return args.(Q).Run(v) }})
}

// Operations returns the type of each command and query, by its name on the wire.
func Operations() map[string]reflect.Type {
	types := map[string]reflect.Type{}
	for name, op := range operations {
		types[name] = op.args
	}
	return types
}

// Request is an encoded command or query.
type Request struct {
	Op   string
	Args cbor.RawMessage
	// Needs is the lowest version at which every node understands all of the request.
	Needs Version `cbor:"Format"`
}

// NewRequest encodes a command or query.
func NewRequest(args any) Request {
	op := operationsByType[reflect.TypeOf(args)]
	return Request{op.name, Marshal(args), max(op.since, versionNeeded(args))}
}

// ErrUnknown means that a request names an operation or a field that this release does not have.
var ErrUnknown = errors.New("the request needs a newer release")

// decode fails with ErrUnknown, or with a refusal if the arguments are malformed.
func (r Request) decode() (*operation, any, error) {
	op := operations[r.Op]
	if op == nil || r.Needs > Latest {
		return nil, nil, fmt.Errorf("%w: operation %q of version %d", ErrUnknown, r.Op, r.Needs)
	}
	args := reflect.New(op.args)
	err := strictMode.Unmarshal(r.Args, args.Interface())
	if _, ok := errors.AsType[*cbor.UnknownFieldError](err); ok {
		return nil, nil, fmt.Errorf("%w: operation %q: %w", ErrUnknown, r.Op, err)
	} else if err != nil {
		return op, nil, Refuse(Invalid, "%v", err)
	}
	return op, args.Elem().Interface(), nil
}

// Topical is a command or query about one thing, whose name is a comparable value. Such a query can wait for such a command: see remote.Await.
type Topical interface{ Topic() any }

// Decoded returns the command or query, or nil if it cannot be decoded.
func (r Request) Decoded() any {
	_, args, _ := r.decode()
	return args
}

// Admit fails if a command must stay out of the log of a cluster at the given version.
// If it succeeds, every replica can apply the command, whichever release it runs.
func (r Request) Admit(cluster Version) error {
	op, args, err := r.decode()
	switch {
	case err != nil:
		return err
	case op.apply == nil:
		return Refuse(Invalid, "%s is not a command", r.Op)
	}
	if _, raises := args.(RaiseVersion); raises {
		return nil // the leader proposes this only once every node supports the new version
	}
	return cluster.Allows(max(r.Needs, op.since, versionNeeded(args)))
}
