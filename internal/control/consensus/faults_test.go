package consensus

import (
	"context"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/cockroachdb/pebble/v2/vfs"
)

var (
	firstSeed  = flag.Uint64("seed", 1, "the first seed of TestLinearizableUnderFaults")
	seedCount  = flag.Uint64("seeds", 2, "how many seeds it runs")
	faultCount = flag.Int("faults", 30, "faults for each seed")
)

// swap is a write that returns the old value, or a read if value is empty.
type swap struct{ key, value string }

var swapModel = porcupine.Model{
	Init: func() any { return "" },
	Step: func(state, in, out any) (bool, any) {
		ok := out == nil || out == state
		if value := in.(swap).value; value != "" {
			return ok, value
		}
		return ok, state
	},
	Partition: func(history []porcupine.Operation) (parts [][]porcupine.Operation) {
		byKey := map[string][]porcupine.Operation{}
		for _, op := range history {
			key := op.Input.(swap).key
			byKey[key] = append(byKey[key], op)
		}
		for _, ops := range byKey {
			parts = append(parts, ops)
		}
		return parts
	},
}

type history struct {
	start time.Time
	mu    sync.Mutex
	ops   []porcupine.Operation
}

// try runs op on n. A write that fails may take effect at any later time.
func (h *history) try(ctx context.Context, n *Node, op swap) (err error) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	record := porcupine.Operation{Input: op, Call: int64(time.Since(h.start)), Return: math.MaxInt64}
	var got string
	if op.value == "" {
		got, err = read(ctx, n, op.key)
	} else {
		var old []byte
		old, err = n.Propose(ctx, []byte(op.key+"="+op.value))
		got = string(old)
	}
	if err == nil {
		record.Output, record.Return = got, int64(time.Since(h.start))
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.ops = append(h.ops, record)
	return err
}

// observable drops failed operations whose value nobody saw. Every write returns
// the value before it and the run ends with reads, so those had no effect that matters.
func (h *history) observable() (ops []porcupine.Operation, succeeded int) {
	seen := map[any]bool{}
	for _, op := range h.ops {
		seen[op.Output] = true
	}
	for _, op := range h.ops {
		value := op.Input.(swap).value
		if op.Output != nil {
			ops, succeeded = append(ops, op), succeeded+1
		} else if value != "" && seen[value] {
			ops = append(ops, op)
		}
	}
	return ops, succeeded
}

// nemesis may stop or cut off any number of nodes, but keeps at most two disks spoiled at once.
type nemesis struct {
	*testCluster
	rng     *rand.Rand
	copies  [5]*vfs.MemFS
	spoiled map[int]bool
}

func (n *nemesis) strike() {
	for i := range n.spoiled {
		if node := n.node(i); node != nil && node.Status().Voting {
			delete(n.spoiled, i)
		}
	}
	i, j := n.rng.IntN(5), n.rng.IntN(5)
	if n.rng.IntN(2) == 0 {
		for k := range 5 {
			if node := n.node(k); node != nil && node.Status().Leader == node.cfg.Self {
				i = k
			}
		}
	}
	switch fault := n.rng.IntN(12); fault {
	case 0:
		n.kill(i)
	case 1:
		n.kill(i)
		n.start(i)
	case 2:
		n.kill(0, 1, 2, 3, 4)
		n.start(n.rng.Perm(5)...)
	case 3:
		n.isolate(i, true)
	case 4:
		n.setCut(i, j, true)
		n.setCut(i, (j+1)%5, true)
	case 5:
		for k := range 5 {
			n.setCut(k, i, true)
		}
	case 6, 7, 8:
		if len(n.spoiled) == 2 {
			return
		}
		n.spoiled[i] = true
		n.kill(i)
		switch m := n.members[i]; {
		case fault == 6 && n.copies[i] != nil:
			m.fs, n.copies[i] = n.copies[i], nil
		case fault == 7:
			flip(n.t, m.fs, "", n.rng.IntN)
		default:
			n.wipe(i)
		}
		n.start(i)
	default:
		n.heal()
	}
	n.copies[j] = n.copyDisk(j)
}

func (n *nemesis) heal() {
	for i := range 5 {
		n.isolate(i, false)
		if n.node(i) == nil {
			n.start(i)
		}
	}
}

func TestLinearizableUnderFaults(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			runFaults(t, seed)
		})
	}
}

func runFaults(t *testing.T, seed uint64) {
	c := startCluster(t, 5)
	h := &history{start: time.Now()}
	keys := []string{"a", "b", "c"}
	ctx, stop := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	for client := range 10 { // two for each node, so that a deposed leader is always being asked
		rng := rand.New(rand.NewPCG(seed, uint64(client)))
		clients.Go(func() {
			for count := 0; ctx.Err() == nil; count++ {
				op := swap{key: keys[rng.IntN(len(keys))]}
				if client < 5 {
					op.value = fmt.Sprint(client, "/", count)
				}
				if n := c.node(client % 5); n != nil {
					_ = h.try(ctx, n, op)
				}
				time.Sleep(5 * time.Millisecond)
			}
		})
	}
	n := &nemesis{testCluster: c, rng: rand.New(rand.NewPCG(seed, 99)), spoiled: map[int]bool{}}
	for i := range *faultCount {
		n.strike()
		time.Sleep(time.Duration(n.rng.IntN(900)) * time.Millisecond)
		if i%10 == 9 {
			n.heal()
			c.set("progress", fmt.Sprint(i))
		}
	}
	n.heal()
	stop()
	clients.Wait()
	for _, key := range keys {
		c.onLeader("a last read", func(ctx context.Context, n *Node) error { return h.try(ctx, n, swap{key: key}) })
	}
	c.settle()

	ops, succeeded := h.observable()
	t.Logf("%d operations succeeded, in %d terms", succeeded, c.node(0).Status().Term)
	if result := porcupine.CheckOperationsTimeout(swapModel, ops, patience); result != porcupine.Ok {
		t.Fatalf("the history is %s", result)
	}
}
