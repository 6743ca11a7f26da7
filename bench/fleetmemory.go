package main

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync/atomic"

	"granary/internal/client/hubcall"
	"granary/internal/client/pull/parts"
)

const memoryPath = "/memory/"

type memoryParts struct {
	id   [32]byte
	data [][]byte
	sums [][32]byte
}

func newMemoryParts(spec crowdSpec) *memoryParts {
	all := make([]byte, spec.Size)
	_, _ = rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, spec.Seed))).Read(all) // it cannot fail
	m := &memoryParts{id: sha256.Sum256(fmt.Append(nil, spec.Run))}
	for data := range slices.Chunk(all, spec.Part) {
		m.data = append(m.data, data)
		m.sums = append(m.sums, sha256.Sum256(data))
	}
	return m
}

// memorySet is one server's parts.Set.
type memorySet struct {
	*memoryParts
	hub *hubcall.Client
	has []atomic.Bool
}

func (s *memorySet) ID() [32]byte    { return s.id }
func (s *memorySet) Files() []string { return nil }
func (s *memorySet) Len() int        { return len(s.data) }
func (s *memorySet) Size(i int) int  { return len(s.data[i]) }
func (s *memorySet) Has(i int) bool  { return s.has[i].Load() }

func (s *memorySet) Wanted() (wanted []int) {
	for i := range s.has {
		if !s.Has(i) {
			wanted = append(wanted, i)
		}
	}
	return wanted
}

func (s *memorySet) Read(i int, w io.Writer) error {
	_, err := w.Write(s.data[i])
	return err
}

func (s *memorySet) Put(i int, wire []byte) error {
	if sha256.Sum256(wire) != s.sums[i] {
		return parts.ErrWrong
	}
	s.has[i].Store(true)
	return nil
}

func (s *memorySet) FromHub(ctx context.Context, i int) (received int64, _ error) {
	err := s.hub.Call(ctx, hubcall.Long, fmt.Sprint(memoryPath, i), nil, func(resp *http.Response) error {
		wire := make([]byte, s.Size(i))
		n, err := io.ReadFull(resp.Body, wire)
		received += int64(n)
		if err != nil {
			return err
		}
		return s.Put(i, wire)
	})
	return received, err
}
