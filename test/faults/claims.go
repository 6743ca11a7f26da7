package faults

import (
	"context"
	"crypto/sha256"
	"fmt"
	"strings"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	controls "granary/internal/catalog/remote"
	"granary/internal/client/stockmimic"
	"granary/internal/format/xet"
)

// claim is what a manifest says that its file's SHA-256 is.
type claim int

const (
	rightClaim claim = iota
	noClaim
	staleClaim // that of the previous version, as when a file changes between the client's two readings
	kindsOfClaim
)

const (
	// The hub looks for saved states only for a file of resumedSize, and hashes it before its manifest only if it has guessedSize.
	resumedSize = 9 << 20
	guessedSize = 33 << 20
	// Each version has this many edits, each long enough to be hashed by the stager that has it.
	editsInVersion = 2
	editSize       = 300 << 10
	versionsInRepo = 12

	// otherSum is in the refusal of a wrong claim, before the SHA-256 that the hub has computed.
	otherSum = "but the bytes sent have "
)

// claimant pushes versions of one large file, with any kind of claim, and looks at the SHA-256 that the hub makes of each.
type claimant struct {
	user
	catalog *controls.Client
	repo    string
	weights []byte
	// atManifest, if set, is called just before each manifest is sent.
	atManifest func()
}

func (r *run) newClaimant(u user, name string, size int) *claimant {
	return &claimant{user: u, catalog: r.watcher.catalog, repo: u.repo(u.User, name), weights: u.noise(size)}
}

// claimAlways keeps one claimant at work, so that every fault of a storm may meet a check. It deletes its repositories to save space.
func (r *run) claimAlways(ctx context.Context) {
	u := r.workload.newUser(claimantStream)
	for i := 0; ctx.Err() == nil; i++ {
		c := r.newClaimant(u, fmt.Sprint("claimed-", i), resumedSize)
		for range versionsInRepo {
			if attempt(ctx, func(ctx context.Context) bool { return c.pushNext(ctx, claim(u.rng.IntN(int(kindsOfClaim)))) == nil }) {
				u.think(time.Second)
			}
		}
		attempt(ctx, c.leave)
		u.think(time.Second)
	}
}

func (c *claimant) leave(ctx context.Context) bool {
	return c.History.delete(ctx, c.anyGateway(c.repo), c.repo).gone()
}

// pushNext edits the file in place and pushes it. It returns nil if it has learnt which SHA-256 the hub computed, and
// has committed the file unless the claim was stale.
func (c *claimant) pushNext(ctx context.Context, kind claim) error {
	h, client, main := c.History, c.anyGateway(c.repo), mainOf(c.repo)
	if h.head(ctx, client, main, 0).Outcome == Absent {
		h.create(ctx, client, c.repo)
	}
	previous := sha256.Sum256(c.weights)
	c.weights = append([]byte(nil), c.weights...) // a request that was given up may still be reading the old bytes
	for range editsInVersion {
		copy(c.weights[c.rng.IntN(len(c.weights)-editSize):], c.noise(editSize))
	}
	var sent xet.File
	client.EditManifest = func(all []xet.File) {
		sent = all[0]
		all[0].SHA256 = map[claim][32]byte{rightClaim: sent.SHA256, staleClaim: previous}[kind]
		if c.atManifest != nil {
			c.atManifest()
		}
	}
	m := model{marker: c.newMarker(), weights: c.weights}
	commit := stockmimic.Commit{Summary: "Push", Once: true}
	e := h.record(client, Event{Kind: Upload, Repo: c.repo, Stale: kind == staleClaim}, func(*Event) (err error) {
		commit.Add, err = client.Upload(ctx, c.repo, []stockmimic.Source{stockmimic.Bytes(markerPath, m.marker), stockmimic.Bytes(weightsPath, m.weights)})
		return err
	})
	if e.Outcome == OK || strings.Contains(e.Error, otherSum) {
		refusal := e.Error
		e = h.record(client, main.event(Sum), func(*Event) error { return c.checkSum(ctx, sent, refusal) })
	}
	if e.Outcome != OK || kind == staleClaim {
		return e.failure()
	}
	return h.record(client, m.commitEvent(main), func(e *Event) (err error) {
		e.Commit, err = client.Commit(ctx, c.repo, commit)
		return err
	}).failure()
}

// checkSum compares a file's SHA-256 with the one in the hub's refusal, or else with the one in the catalog. A commit would
// not show a wrong one, since it is refused in the same words if cleanup has taken the file.
func (c *claimant) checkSum(ctx context.Context, f xet.File, refusal string) error {
	want := catalog.SHA256(f.SHA256)
	if refusal != "" {
		if !strings.Contains(refusal, otherSum+want.String()) {
			return fmt.Errorf("%w: the SHA-256 is %s, and the hub says: %s", stockmimic.ErrWrongBytes, want, refusal)
		}
		return nil
	}
	sums, err := controls.Read(ctx, c.catalog, files.KnownFiles{Hashes: []xet.Hash{f.Hash}})
	switch {
	case err != nil:
		return err
	case sums[0] == catalog.SHA256{}:
		return fmt.Errorf("cleanup has taken the file with the SHA-256 %s", want)
	case sums[0] != want:
		return fmt.Errorf("%w: the SHA-256 is %s, and the hub has recorded %s", stockmimic.ErrWrongBytes, want, sums[0])
	}
	return nil
}
