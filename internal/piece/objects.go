package piece

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net/http"
	"path"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"granary/internal/parallel"
	"granary/internal/rpc"
)

// requestsAtOnce is how many objects one call deletes side by side.
const requestsAtOnce = 64

// Objects is a folder in object storage, as package s3 describes it. A read or a listing must show every write that
// has returned. The error for a missing object is fs.ErrNotExist.
type Objects interface {
	fmt.Stringer
	Put(ctx context.Context, key string, size int64, body io.Reader) error
	Get(ctx context.Context, key string, first, last int64) (body io.ReadCloser, length int64, err error)
	Size(ctx context.Context, key string) (int64, error)
	Delete(ctx context.Context, key string) error
	List(ctx context.Context, folder, after string, each func(name string, size int64) bool) error
}

// ObjectStore is to object storage what Store is to a disk, and holds only shards. Its keys are a Store's paths, so a
// host can be moved from one to the other by copying.
//
// It keeps no bytes itself. A shard streams through it, so a slow or throttled service looks like a slow or failing
// host, and the sender turns to a spare.
//
// Requests cost money, so a probe is answered from memory. The stamp is looked at before anything is deleted, and before
// a receipt, a listing or a shard's absence is reported. An incarnation ends when the stamp is found to have changed.
type ObjectStore struct {
	objects  Objects
	owner    Owner
	capacity int64

	reading, writing diskCheck           // see WatchDisk
	stamping         *semaphore.Weighted // held while the stamp or the incarnation changes
	doubted          atomic.Bool         // a GET has failed, so the next probe asks the service

	mu               sync.Mutex
	boot, disk       uint64
	stored, reserved int64
	arriving         map[Name]bool
	unsure           map[Name]int64 // the room counted for pieces whose PUT failed, and may still have taken effect
}

// OpenObjects opens or creates the store of a node.
func OpenObjects(ctx context.Context, objects Objects, owner Owner, capacity int64) (*ObjectStore, error) {
	s := &ObjectStore{objects: objects, owner: owner, capacity: capacity, stamping: semaphore.NewWeighted(1), arriving: map[Name]bool{},
		unsure: map[Name]int64{}}
	if err := s.load(ctx); err != nil {
		return nil, err
	}
	return s, nil
}

// Register adds the store's routes, and rpc.Probe, to mux.
func (s *ObjectStore) Register(mux *http.ServeMux) { register(mux, s) }

func (*ObjectStore) idleLimit() time.Duration { return putIdle }

func (s *ObjectStore) receive(ctx context.Context, p Put, body io.Reader) (Receipt, error) {
	if p.AtMost || p.Len == 0 {
		return Receipt{}, rpc.Errorf(http.StatusBadRequest, "a shard must declare its exact length, which is not zero")
	}
	boot, err := s.reserve(p)
	if err != nil {
		return Receipt{}, err
	}
	added, err := s.write(ctx, p, body)
	s.mu.Lock()
	s.stored += added
	s.reserved -= charge(p.Len)
	delete(s.arriving, p.Name)
	s.mu.Unlock()
	if err == nil {
		err = s.stillIn(ctx, boot)
	}
	return Receipt{Boot: boot}, err
}

func (s *ObjectStore) reserve(p Put) (boot uint64, _ error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if p.Len > Room(s.health(), p.Repair) {
		return 0, ErrFull
	} else if s.arriving[p.Name] {
		return 0, rpc.Errorf(http.StatusConflict, "a piece of that name is being written")
	}
	s.reserved += charge(p.Len)
	s.arriving[p.Name] = true
	return s.boot, nil
}

// write returns the room that it has taken. It asks whether the name is in use, since not every service has conditional writes.
func (s *ObjectStore) write(ctx context.Context, p Put, body io.Reader) (added int64, _ error) {
	whole := &exactBody{body: body, declared: p.Len, left: p.Len}
	defer func() { _ = whole.detach() }() // the paths that need its error ask for it themselves
	replaced, err := s.charged(ctx, p.Name)
	if err != nil {
		return 0, err
	} else if replaced > 0 && p.keepOld {
		err := s.compare(ctx, p, whole)
		return 0, cmp.Or(whole.detach(), err)
	}
	if err := s.objects.Put(ctx, objectKey(p.Name), p.Len, whole); err != nil {
		if fromSender := whole.detach(); fromSender != nil {
			return 0, fromSender
		}
		s.mu.Lock()
		s.unsure[p.Name] = replaced
		s.mu.Unlock()
		s.writing.wanted.Store(true)
		return 0, err
	}
	return charge(p.Len) - replaced, nil
}

// compare succeeds if the sender is repeating a PUT whose answer it missed.
func (s *ObjectStore) compare(ctx context.Context, p Put, body io.Reader) error {
	sent, stored := sha256.New(), sha256.New()
	if _, err := io.Copy(sent, body); err != nil {
		return err
	}
	old, _, err := s.objects.Get(ctx, objectKey(p.Name), 0, p.Len) // one byte more, in case it is longer
	if err != nil {
		return err
	}
	defer old.Close()
	if _, err = io.Copy(stored, old); err == nil && !bytes.Equal(sent.Sum(nil), stored.Sum(nil)) {
		return errTaken
	}
	return err
}

func (s *ObjectStore) serveGet(w http.ResponseWriter, r *http.Request, name Name) error {
	first, last, ok := rangeOf(r)
	if !ok {
		return rpc.Errorf(http.StatusBadRequest, "a GET must name a range")
	}
	body, length, err := s.objects.Get(r.Context(), objectKey(name), first, last)
	if errors.Is(err, fs.ErrNotExist) {
		if _, err = s.confirm(r.Context()); err == nil {
			err = fmt.Errorf("%v: %w", name, ErrNotFound)
		}
	} else if err != nil {
		s.reading.wanted.Store(true)
		if r.Context().Err() == nil {
			s.doubted.Store(true)
		}
	}
	if err != nil {
		return err
	}
	defer body.Close()
	if length != last-first+1 {
		return ErrShort
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set("Content-Length", strconv.FormatInt(length, 10))
	w.WriteHeader(http.StatusPartialContent)
	if r.Method != http.MethodHead {
		_, _ = io.Copy(w, body) // the caller notices an answer that is cut short
	}
	return nil
}

func (s *ObjectStore) deleteAll(ctx context.Context, names []Name) error {
	if _, err := s.confirm(ctx); err != nil {
		return err
	}
	return parallel.For(ctx, len(names), requestsAtOnce, func(ctx context.Context, i int) error {
		freed, err := s.charged(ctx, names[i])
		if freed == 0 {
			return err
		}
		if err := s.objects.Delete(ctx, objectKey(names[i])); err != nil {
			return err
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		s.stored = max(s.stored-freed, 0)
		return nil
	})
}

// charged returns the room that a piece takes, or 0 if it is absent. The store's count then includes that.
func (s *ObjectStore) charged(ctx context.Context, n Name) (room int64, _ error) {
	size, err := s.objects.Size(ctx, objectKey(n))
	if err == nil {
		room = charge(size)
	} else if !errors.Is(err, fs.ErrNotExist) {
		s.reading.wanted.Store(true)
		return 0, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if counted, unsure := s.unsure[n]; unsure {
		s.stored += room - counted
		delete(s.unsure, n)
	}
	return room, nil
}

// countUnsure looks which of the failed PUTs took effect.
func (s *ObjectStore) countUnsure(ctx context.Context) error {
	s.mu.Lock()
	names := slices.Collect(maps.Keys(s.unsure))
	s.mu.Unlock()
	return parallel.For(ctx, len(names), requestsAtOnce, func(ctx context.Context, i int) error {
		_, err := s.charged(ctx, names[i])
		return err
	})
}

func objectKey(n Name) string { return path.Join(formatDir, bucketName(n.Gen>>bucketBits), n.String()) }

// exactBody gives a body's last bytes only once it has ended cleanly at its declared length. The service then never
// completes an object whose sender gave up.
type exactBody struct {
	mu             sync.Mutex // an HTTP client may go on reading after its request has failed
	body           io.Reader  // nil once detached
	declared, left int64
	err            error
}

func (b *exactBody) Read(p []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.body == nil || b.err != nil {
		return 0, io.ErrClosedPipe
	} else if b.left == 0 {
		return 0, io.EOF
	}
	n, err := b.body.Read(p[:min(int64(len(p)), b.left)])
	b.left -= int64(n)
	if b.left == 0 && err == nil {
		_, err = io.CopyN(io.Discard, b.body, 1)
	}
	if ended := errors.Is(err, io.EOF); err != nil && !ended {
		b.err = err
	} else if ended != (b.left == 0) {
		b.err = errWrongLength(b.declared)
	}
	if b.err != nil {
		return 0, io.ErrClosedPipe
	}
	return n, nil
}

// detach stops all reading, and returns what was wrong with the body, if anything.
func (b *exactBody) detach() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.body = nil
	return b.err
}
