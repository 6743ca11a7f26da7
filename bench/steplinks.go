package main

import (
	"bytes"
	"context"
	"math"
	"net"
	"strings"
	"sync/atomic"
	"time"
)

// stepLinks are the trainer's link to a hub or store, and the one that all servers share.
type stepLinks struct {
	trainer, servers *sharedLink
	cancel           func() // nil if the clients connect directly
}

func newStepLinks(endpoints []string, bytesPerSecond int64, roundTrip time.Duration) (_ *stepLinks, err error) {
	if bytesPerSecond == 0 {
		return &stepLinks{trainer: &sharedLink{url: endpoints[0]}, servers: &sharedLink{url: endpoints[len(endpoints)-1]}}, nil
	}
	ctx, cancel := context.WithCancel(context.Background())
	l := &stepLinks{cancel: cancel}
	if l.trainer, err = newSharedLink(ctx, endpoints, bytesPerSecond, 0); err == nil {
		l.servers, err = newSharedLink(ctx, endpoints, bytesPerSecond, roundTrip)
	}
	return l, err
}

func (l *stepLinks) close() {
	if l != nil && l.cancel != nil {
		l.cancel()
	}
}

// share is the bytes that a link counted over a size, or NaN if there are no links.
func (l *stepLinks) share(counted int64, size float64) float64 {
	if l.cancel == nil {
		return math.NaN()
	}
	return float64(counted) / size
}

// hops is how often a byte between a client and the hub crosses loopback.
func (l *stepLinks) hops() float64 {
	if l.cancel == nil {
		return 1
	}
	return 2
}

// sharedLink is a TCP proxy whose connections share one rate each way, and take the endpoints that answer in turn. A new connection
// costs a round trip. TCP's slow start is not simulated.
type sharedLink struct {
	url      string
	up, down atomic.Int64 // bytes to the endpoints, and from them
}

func newSharedLink(ctx context.Context, endpoints []string, bytesPerSecond int64, roundTrip time.Duration) (*sharedLink, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	l, up, down := &sharedLink{url: "http://" + listener.Addr().String()}, newPace(bytesPerSecond), newPace(bytesPerSecond)
	go func() {
		for i := 0; ; i++ {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			go func() {
				defer near.Close()
				time.Sleep(roundTrip)
				for try := range endpoints {
					if far, err := net.Dial("tcp", strings.TrimPrefix(endpoints[(i+try)%len(endpoints)], "http://")); err == nil {
						go carry(far, near, up, roundTrip/2, &l.up)
						carry(near, far, down, roundTrip/2, &l.down)
						return
					}
				}
			}()
		}
	}()
	return l, nil
}

// carry passes bytes on at that pace, each after that delay, and then closes both connections.
func carry(to, from net.Conn, p pace, delay time.Duration, count *atomic.Int64) {
	type packet struct {
		data []byte
		due  time.Time
	}
	underWay := make(chan packet, 1024)
	go func() {
		defer close(underWay)
		for buffer := p.slice(make([]byte, 64<<10)); ; {
			n, err := from.Read(buffer)
			if err != nil {
				return
			}
			p.wait(n)
			count.Add(int64(n))
			underWay <- packet{bytes.Clone(buffer[:n]), time.Now().Add(delay)}
		}
	}()
	for next := range underWay {
		time.Sleep(time.Until(next.due))
		if _, err := to.Write(next.data); err != nil {
			from.Close()
		}
	}
	from.Close()
	to.Close()
}
