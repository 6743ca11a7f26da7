package erasure

import (
	"io"
	"os"
	"strconv"
	"sync"
	"time"
)

var batch, _ = strconv.Atoi(os.Getenv("B"))

type proto struct {
	mu   sync.Mutex
	ws   [Shards]io.Writer
	n    int
	done chan struct{}
}

func (e *Encoder) WriteShard(w io.Writer, index int) (err error) {
	p := &e.proto
	p.mu.Lock()
	if batch == 0 || p.n == Shards {
		p.mu.Unlock()
		return e.writeShard(w, index)
	}
	if p.done == nil {
		p.done = make(chan struct{})
	}
	p.ws[index] = w
	p.n++
	last := p.n == Shards
	p.mu.Unlock()
	if !last {
		select {
		case <-p.done:
		case <-time.After(5 * time.Second):
			panic("late")
		}
		return nil
	}
	defer close(p.done)
	buf := writeBuffers.Get()
	defer writeBuffers.Put(buf)
	for s := 0; s < len(e.stripes); s += batch {
		end := min(s+batch, len(e.stripes))
		if err := e.prepareUpTo(end, index); err != nil {
			return err
		}
		for i, w := range p.ws {
			out := buf[:0]
			for t := s; t < end; t++ {
				out, _ = e.appendBlock(out, i, t)
			}
			sealed := fingerprint(out)
			w.Write(out)
			if fingerprint(out) != sealed {
				panic(1)
			}
		}
	}
	return nil
}
