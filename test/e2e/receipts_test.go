package e2e

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	"granary/internal/catalog/files"
	"granary/internal/client/hubapi"
	"granary/internal/client/hubcall"
	"granary/internal/format/patch"
	"granary/internal/format/pushed"
	"granary/internal/format/xet"
	"granary/internal/hedge"
	"granary/internal/parallel"
	"granary/internal/sha256lanes"
	"granary/test/cluster"
)

// handmade is a file as many small patched bundles, as a file of gigabytes would be.
type handmade struct {
	xet.File
	bundles []pushed.Bundle
}

func patchByHand(base, next []byte) (h handmade) {
	const chunkLen, bundleLen = 50_001, 8 * 50_001
	var file xet.Tree
	waypoints, name := sha256lanes.New().AddWithWaypoints(next), fmt.Sprintf("%x", sha256.Sum256(base))
	for at := 0; at < len(next); at += bundleLen {
		end := min(at+bundleLen, len(next))
		block := pushed.Block{Request: patch.Request{{Offset: int64(at), Len: end - at, Base: name, BaseOffset: int64(at)}},
			Waypoints: slices.Clone(waypoints.Within(int64(at), int64(end)))}
		block.Coded = patch.Encode(nil, block.Request, base[at:end], next[at:end])
		var bundle xet.Tree
		for chunk := range slices.Chunk(next[at:end], chunkLen) {
			hash := xet.ChunkHash(chunk)
			block.Chunks = append(block.Chunks, xet.Chunk{Hash: hash, Size: uint32(len(chunk))})
			bundle.Add(hash, len(chunk))
			file.Add(hash, len(chunk))
		}
		h.bundles = append(h.bundles, pushed.Bundle{block})
		h.Terms = append(h.Terms, xet.Term{Bundle: bundle.BundleHash(), End: uint32(len(block.Chunks)), Size: uint32(end - at),
			Verification: xet.VerificationHash(0, len(block.Chunks), func(i int) xet.Hash { return block.Chunks[i].Hash })})
	}
	h.Hash, h.SHA256 = file.FileHash(), sha256.Sum256(next)
	return h
}

// send spreads the bundles over the gateways, as a load balancer would, and gives the first gateway the manifest.
func (h handmade) send(t *testing.T, gateways []*hubcall.Upload) error {
	must(t, parallel.For(t.Context(), len(h.bundles), len(h.bundles), func(ctx context.Context, i int) error {
		_, err := gateways[i%len(gateways)].SendPatched(ctx, h.Terms[i].Bundle, h.bundles[i].Pieces())
		return err
	}))
	var listings []xet.Listing
	for _, term := range h.Terms {
		listings = append(listings, xet.Listing{Bundle: term.Bundle})
	}
	return gateways[0].SendManifest(t.Context(), xet.AppendManifest(nil, []xet.File{h.File}, listings))
}

// patchingByHand pushes a base of so many bytes. It returns an upload at each gateway, and a maker of other versions.
func patchingByHand(t *testing.T, c *cluster.Cluster, size int) (p pusher, gateways []*hubcall.Upload, another func() ([]byte, handmade)) {
	p, base, step := newPusher(t, c), noise(1, size), byte(0)
	p.push(anyAmount, repo, contents{"model.bin": base}.inFolder(t))
	await(t, c, cluster.Drained)
	for _, url := range c.Gateways() {
		hub := p.hub(repo)
		hub.Endpoint = url
		upload, err := hub.BeginUpload(t.Context(), "main")
		must(t, err)
		gateways = append(gateways, upload)
	}
	return p, gateways, func() ([]byte, handmade) {
		next := slices.Clone(base)
		step++
		for i := 0; i < len(next); i += 100 {
			next[i] += step
		}
		return next, patchByHand(base, next)
	}
}

func TestGatewaysAskAboutAStepsFilesAndNotItsBundles(t *testing.T) {
	c := start(t)
	_, gateways, another := patchingByHand(t, c, files.PrepareFrom)
	calls := func(op string) float64 {
		return metric(t, c.Nodes("control"), fmt.Sprintf("granary_catalog_request_seconds_count{op=%q}", op))
	}
	count := func() (asked, joined float64) {
		for _, op := range []string{"FindFiles", "GetFile", "KnownFiles", "RecordFiles"} {
			asked += calls(op)
		}
		return asked, metric(t, c.Nodes("gateway"), `granary_sha256_bytes_total{when="joined"}`)
	}
	savesOncePrompt(t, func() miss {
		next, h := another()
		late := watchLate(t, c, hedge.LateCoder, hedge.LateStager, hedge.LateChecker)
		askedBefore, joinedBefore := count()
		preparedBefore := calls("PrepareFiles")
		must(t, h.send(t, gateways))
		if asked, joined := count(); int(joined-joinedBefore) != len(next) {
			return missed(t, late() > 0, "%v of the file's %d bytes were hashed from receipts", joined-joinedBefore, len(next))
		} else if int(asked-askedBefore) > len(gateways)+1 {
			return missed(t, late() > 0, "the leader heard of one file %v times", asked-askedBefore)
		}
		await(t, c, func(cluster.Status) bool { return calls("PrepareFiles") > preparedBefore }) // with no commit in sight
		return ""
	})
}

func TestFalseWaypointsAndClaimsRecordNoWrongSum(t *testing.T) {
	p, gateways, another := patchingByHand(t, start(t), 4*mib)

	// The sender has the true waypoints and sum of one version, and the bytes of another.
	_, claimed := another()
	_, lie := another()
	lie.SHA256 = claimed.SHA256
	for i, b := range lie.bundles {
		b[0].Waypoints = claimed.bundles[i][0].Waypoints
	}
	refused(t, lie.send(t, gateways), "the file changed during upload")

	_, misnamed := another()
	misnamed.SHA256[0]++
	refused(t, misnamed.send(t, gateways), "the file changed during upload")

	next, misled := another()
	misled.bundles[7][0].Waypoints[1][0]++
	must(t, misled.send(t, gateways))
	added := []hubapi.Added{{Path: "model.bin", Size: int64(len(next)), SHA256: fmt.Sprintf("%x", misled.SHA256)}}
	header := hubapi.PartHeader{Parts: 1, Sender: hubapi.Sender{Step: "misled", ID: []byte{1}}}
	state, err := p.hub(repo).SendPart(t.Context(), "main", header, "misled", added, nil)
	must(t, err)
	_, err = p.hub(repo).AwaitPart(t.Context(), "main", hubapi.PartWait{Sender: header.Sender, Confirm: state.Call})
	must(t, err)
	p.serves(repo, contents{"model.bin": next})
}

// No stager takes the patches of a fork, so the gateway rebuilds every one.
func TestHundredsOfBundlesThatAGatewayMustRebuildAreNotRefused(t *testing.T) {
	c := start(t)
	p, _, another := patchingByHand(t, c, files.PrepareFrom)
	fork := p.hub("admin/fork")
	must(t, fork.CreateRepo(t.Context(), true))
	upload, err := fork.BeginUpload(t.Context(), "main")
	must(t, err)
	_, h := another()
	must(t, h.send(t, []*hubcall.Upload{upload}))
	if n := metric(t, c.Nodes("gateway"), `granary_gateway_request_seconds_count{route="POST /api/xet/{era}/v1/patched/{hash}",status="5`); n > 0 {
		t.Errorf("%v bundles had to be sent again", n)
	}
}
