package e2e

import (
	"encoding/binary"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"granary/bench/checkpoint"
	"granary/internal/client/stockmimic"
	"granary/internal/format/xet"
	"granary/test/cluster"
)

// The footer of a dedup answer.
const footerLen, keyAt, expiryAt = 200, 72, 112

// storedAnswers returns the expiry of each dedup answer on a client's disk, by its path. The client's own records have no key.
func storedAnswers(t *testing.T, client *cluster.Client) map[string]time.Time {
	paths, err := filepath.Glob(filepath.Join(client.Home, "xet", "*", "shard-cache", "*.mdb"))
	must(t, err)
	answers := map[string]time.Time{}
	for _, path := range paths {
		data, err := os.ReadFile(path)
		must(t, err)
		if footer := data[len(data)-footerLen:]; [32]byte(footer[keyAt:]) != [32]byte{} {
			answers[path] = time.Unix(int64(binary.LittleEndian.Uint64(footer[expiryAt:])), 0)
		}
	}
	return answers
}

func TestAnAnswerServesItsOwnUploadAndNoLaterProcess(t *testing.T) {
	c := start(t)
	cp := newCheckpoint(t, 16*mib, 2)
	push(t, c, repo, cp)
	for _, version := range []string{cluster.Current, cluster.V132, cluster.V036} {
		client, before := c.Client(version), status(t, c).UniqueBytes
		cp = cp.Next(checkpoint.Fork)
		must(t, upload(client, repo, cp))
		if sent := status(t, c).UniqueBytes - before; sent > cp.Size()/4 {
			t.Errorf("%s sent %d bytes for a change of %d", version, sent, cp.Changed)
		}
		answers := storedAnswers(t, client)
		must(t, upload(client, "admin/beside", newCheckpoint(t, mib, 1)))
		for path, expiry := range answers {
			data, err := os.ReadFile(path)
			if err != nil {
				t.Fatalf("%s: another process deleted an answer that an upload may be using: %v", version, err)
			}
			if time.Since(expiry) < 6*24*time.Hour {
				t.Errorf("%s will index or keep an answer for long: it expires at %v", version, expiry)
			}
			binary.LittleEndian.PutUint64(data[len(data)-footerLen+expiryAt:], uint64(expiry.Add(-12*time.Hour).Unix()))
			must(t, os.WriteFile(path, data, 0o600))
		}
		must(t, upload(client, "admin/beside", newCheckpoint(t, mib, 1)))
		for path := range answers {
			if _, err := os.Stat(path); err == nil {
				t.Errorf("%s keeps an answer that is 12 hours old", version)
			}
		}
		if len(answers) == 0 {
			t.Errorf("%s was given no answer", version)
		}
	}
	pull(t, c, repo, cp)
}

func TestOnlyAClientThatLacksALargeFileIsToldAllOfIt(t *testing.T) {
	c := start(t)
	const chunks, chunkLen, listed = 40_000, 9 << 10, 48
	cp, err := checkpoint.NewHollow(t.TempDir(), chunks*chunkLen, chunkLen, 1, rand.New(rand.NewPCG(1, 0)))
	must(t, err)
	warm := c.Client(cluster.Current)
	_, err = warm.HF("upload", repo, cp.Dir)
	must(t, err)
	perChunk := float64(status(t, c).UniqueBytes) / chunks
	for _, client := range []*cluster.Client{warm, c.Client(cluster.Current)} {
		changed, err := cp.ReplaceTensors()
		must(t, err)
		before := status(t, c).UniqueBytes
		_, err = client.HF("upload", repo, cp.Dir)
		must(t, err)
		if sent := float64(status(t, c).UniqueBytes-before) / perChunk; sent > 1.05*float64(changed) {
			t.Errorf("%.0f chunks were sent, and %d had changed", sent, changed)
		}
		var largest int64
		for path := range storedAnswers(t, client) {
			info, err := os.Stat(path)
			must(t, err)
			largest = max(largest, info.Size())
		}
		if (largest >= chunks*listed) == (client == warm) {
			t.Errorf("the longest answer has %d bytes, the whole file's takes %d, and the client knew the file: %v", largest, chunks*listed, client == warm)
		}
	}
}

func TestCleanupChangesOnlyTheCasURLOfThoseWhoSentWhatItTakes(t *testing.T) {
	c := start(t, "--gc-grace="+grace.String())
	ann, bob := newTenant(t, c, "ann"), newTenant(t, c, "bob")
	casURL := func(u tenant) string {
		grant, err := u.Grant(t.Context(), u.repo, "write", "main")
		must(t, err)
		return grant.CasURL
	}
	ann.push(ann.repo, stockmimic.Bytes("weights.bin", noise(1, mib)))
	must(t, bob.SendBundle(t.Context(), bob.repo, stockmimic.Bundle{noise(2, 10_000), noise(3, 10_000)}, xet.LZ4)) // and never commits it
	anns, bobs := casURL(ann), casURL(bob)

	granary(t, c, "gc")
	if casURL(ann) != anns || casURL(bob) != bobs {
		t.Error("a pass that only retired a bundle changed a casUrl")
	}
	r := collect(t, c)
	if casURL(ann) != anns || casURL(bob) == bobs {
		t.Errorf("after a pass that did %+v, %s is %s and %s is %s", r, anns, casURL(ann), bobs, casURL(bob))
	}
}
