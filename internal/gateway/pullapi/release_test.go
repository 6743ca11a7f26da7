package pullapi

import (
	"archive/zip"
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/releasing"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/progress"
	"granary/internal/gateway/api"
	"granary/internal/gateway/hub/hubtest"
	"granary/internal/gateway/ingest/ingesttest"
	"granary/internal/gateway/memory"
	"granary/internal/gateway/rollout"
	"granary/internal/must"
)

// releaser is a gateway that serves only releases, each with this much memory.
type releaser struct {
	*hubtest.Hub
	budget   int64
	requests uint64
	tag      string // if it is empty, each release has a new one
}

func newReleaser(t *testing.T) *releaser {
	r, mux := &releaser{Hub: hubtest.New(t), budget: 1 << 30}, api.NewMux()
	New(r.Auth, nil, r.Reader, nil, 1<<20).Release(mux, rollout.New(r.Cluster, "gateway-0", "", 1<<20))
	r.Listen(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		ctx, account := memory.Open(req.Context(), memory.NewBudget(r.budget), time.Second)
		defer account.Close()
		mux.ServeHTTP(w, req.WithContext(ctx))
	}))
	return r
}

func (r *releaser) commit(stage committing.Stage, paths ...string) {
	cmd := committing.MakeCommit{User: r.Ann.User, Repo: r.Ann.Repo, Rev: "main", Summary: "upload", Stage: stage}
	for _, path := range paths {
		cmd.Changes = append(cmd.Changes, trees.Change{Path: path, Kind: trees.Inline, Content: []byte("some content")})
	}
	ingesttest.Do(r.Rig, cmd)
}

func (r *releaser) change(c ...trees.Change) {
	ingesttest.Do(r.Rig, committing.MakeCommit{User: r.Ann.User, Repo: r.Ann.Repo, Rev: "main", Summary: "upload", Changes: c})
}

func indexOf(path, shard string) trees.Change {
	return trees.Change{Path: path, Kind: trees.Inline, Content: fmt.Appendf(nil, `{"weight_map": {"w": %q}}`, shard)}
}

// release releases main, and returns the answer's status and text.
func (r *releaser) release(force bool) (int, string) {
	r.requests++
	tag := cmp.Or(r.tag, fmt.Sprint("tag", r.requests))
	seen := ingesttest.Get(r.Rig, releasing.GetTag{Repo: r.Ann.Repo, Name: tag})
	body := must.Get(json.Marshal(progress.Release{Tag: tag, SeenSerial: seen.Serial, SeenCommit: rollout.IDOrNone(seen.Commit), Revision: "main", Force: force, Request: r.requests}))
	answer := must.Get(r.Send("ann", "POST /api/release/model/ann/model", string(body)))
	return answer.StatusCode, answer.Body
}

func (r *releaser) needsForce(why string) {
	r.T.Helper()
	if status, text := r.release(false); status != 400 || !strings.Contains(text, why) || !strings.Contains(text, "--force") {
		r.T.Errorf("without force: %d %s", status, text)
	} else if status, text := r.release(true); status != 200 {
		r.T.Errorf("with force: %d %s", status, text)
	}
}

func TestATagsFirstReleaseIsExaminedToo(t *testing.T) {
	r := newReleaser(t)
	r.needsForce("has no files")
	r.commit(0, "model.safetensors")
	if status, text := r.release(false); status != 200 {
		t.Errorf("%d %s", status, text)
	}
	r.commit(0, "pytorch_model.bin")
	r.needsForce("in place of the newer")
}

func TestWeightsThatTheLastPushDidNotNameNeedForce(t *testing.T) {
	r := newReleaser(t)
	passes := func(what string) {
		if status, text := r.release(false); status != 200 {
			t.Errorf("%s: %d %s", what, status, text)
		}
	}
	r.commit(0, "consolidated.safetensors")
	r.commit(0, "consolidated.safetensors", "a.safetensors")
	passes("a push that names an unchanged file")
	r.commit(0, "adapter_config.json", "adapter_model.safetensors")
	passes("an adapter beside its model")
	r.commit(0, "a.safetensors", "b.safetensors")
	r.commit(0, "notes.txt")
	r.needsForce(`consolidated.safetensors\", which the push`)
	r.commit(0, "consolidated.safetensors", "a.safetensors", "b.safetensors", "config.json")
	passes("the whole folder again")
	r.commit(0, "more-notes.txt")
	passes("a commit after that")
	r.commit(0, "c.safetensors")
	r.needsForce("push both again. If no server needs the older ones, delete just those")
	r.commit(0, "c.safetensors", "notes.txt")
	r.needsForce("did not name")
	r.commit(0, "consolidated.safetensors", "a.safetensors", "b.safetensors", "c.safetensors")
	r.commit(0, "notes.txt")
	passes("a push of all the files that changes nothing")
	r.commit(0, "d.safetensors")
	r.needsForce("did not name")
}

func TestAnyPartOfAnUploadMayNameFrozenWeights(t *testing.T) {
	for _, parts := range [][][]string{
		{{"vae.safetensors"}, {"model.safetensors"}},
		{{"model.safetensors"}, {"vae.safetensors"}},
		{{"vae.safetensors", "notes.txt"}, {"model.safetensors"}},
	} {
		t.Run(fmt.Sprint(parts), func(t *testing.T) {
			r := newReleaser(t)
			r.commit(0, "vae.safetensors")
			ingesttest.Do(r.Rig, committing.Announce{Preupload: committing.Preupload{User: r.Ann.User, Repo: r.Ann.Repo, Rev: "main", Paths: slices.Concat(parts...)}})
			for _, part := range parts {
				r.commit(committing.AsAnnounced, part...)
			}
			if status, text := r.release(false); status != 200 {
				t.Errorf("%d %s", status, text)
			}
		})
	}
}

func TestAnUploadOfSeveralCommitsMustNameOlderWeights(t *testing.T) {
	for _, parts := range [][][]string{
		{{"old.txt"}, {"model.safetensors"}},
		{{"model.safetensors"}, {"old.txt"}},
		{{"new.txt"}, {"model.safetensors"}, {"newer.txt"}},
	} {
		t.Run(fmt.Sprint(parts), func(t *testing.T) {
			r := newReleaser(t)
			r.commit(0, "consolidated.safetensors", "old.txt")
			r.commit(0, "consolidated.safetensors") // This push is none of the parts.
			ingesttest.Do(r.Rig, committing.Announce{Preupload: committing.Preupload{User: r.Ann.User, Repo: r.Ann.Repo, Rev: "main", Paths: slices.Concat(parts...)}})
			for _, part := range parts {
				r.commit(committing.AsAnnounced, part...)
			}
			r.needsForce("did not name")
		})
	}
}

func TestRanksMayPushApartButLeaveNoFileBehind(t *testing.T) {
	const first, second = "consolidated.00.pth", "consolidated.01.pth"
	// Each word is a push, with the step of each rank's file, or a dash if it does not have that.
	for pushes, passes := range map[string]bool{"1- -1": false, "1- -1 11": true, "1- -1 -2 2-": true, "11 2- -2": true, "1- -1 2- -1 3-": true, "11 2-": false, "1- -1 2- 3-": false} {
		t.Run(pushes, func(t *testing.T) {
			r := newReleaser(t)
			for push := range strings.FieldsSeq(pushes) {
				var changes []trees.Change
				for rank, path := range []string{first, second} {
					if push[rank] != '-' {
						changes = append(changes, trees.Change{Path: path, Kind: trees.Inline, Content: []byte("the weights of step " + push[rank:rank+1])})
					}
				}
				r.change(changes...)
			}
			if !passes {
				r.needsForce(second)
			} else if status, text := r.release(false); status != 200 {
				t.Errorf("%d %s", status, text)
			}
		})
	}
}

func TestANewerArchiveLeavesSafetensorsBehindUnlessItIsTorchScript(t *testing.T) {
	r := newReleaser(t)
	put := func(path string, records ...string) {
		var file bytes.Buffer
		archive := zip.NewWriter(&file)
		for _, name := range records {
			must.Get(archive.Create("model/" + name))
		}
		must.Do(archive.Close())
		r.change(trees.Change{Path: path, Kind: trees.Inline, Content: file.Bytes()})
	}
	r.commit(0, "model.safetensors")
	put("model.pt", "data.pkl", "constants.pkl")
	if status, text := r.release(false); status != 200 {
		t.Errorf("%d %s", status, text)
	}
	put("model.pt", "data.pkl")
	r.needsForce("did not name")
}

func TestTensorsTellAnAdapterFromAMergedModel(t *testing.T) {
	r := newReleaser(t)
	put := func(path, tensor string) {
		header := fmt.Sprintf(`{%q:{"dtype":"U8","shape":[1],"data_offsets":[0,1]}}`, tensor)
		r.change(trees.Change{Path: path, Kind: trees.Inline, Content: append(binary.LittleEndian.AppendUint64(nil, uint64(len(header))), header+"w"...)})
	}
	put("model.safetensors", "q.weight")
	put("lora.safetensors", "q.lora_A.weight")
	if status, text := r.release(false); status != 200 {
		t.Errorf("%d %s", status, text)
	}
	put("lora-merged.safetensors", "q.weight")
	r.needsForce("did not name")
}

func TestServersKeepWeightsThatNoNameShows(t *testing.T) {
	r := newReleaser(t)
	r.tag = "prod"
	put := func(path string, size int) {
		stored := must.Get(r.Store.PutBytes(t.Context(), r.Ann, bytes.Repeat([]byte(path), size)))[0]
		r.change(trees.Change{Path: path, Kind: trees.Large, SHA256: stored.SHA256, Size: stored.Size})
	}
	put("params/d/5e5e", 50_000)
	put("tokenizer.model", 500)
	if status, text := r.release(false); status != 200 {
		t.Fatalf("%d %s", status, text)
	}
	r.change(trees.Change{Path: "params/d/5e5e"})
	r.needsForce("has no weights")
}

func TestHalfAnUploadIsNamedBeforeAnyOtherReasonForForce(t *testing.T) {
	r := newReleaser(t)
	r.commit(0, "model.safetensors")
	ingesttest.Do(r.Rig, committing.Announce{Preupload: committing.Preupload{User: r.Ann.User, Repo: r.Ann.Repo, Rev: "main", Paths: []string{"pytorch_model.bin", "rest"}}})
	r.commit(committing.AsAnnounced, "pytorch_model.bin")
	r.needsForce("only a part of the upload")
}

func TestAnIndexOfDeletedShardsNeedsOnlyForce(t *testing.T) {
	r := newReleaser(t)
	r.change(indexOf("model.safetensors.index.json", "model-00001-of-00002.safetensors"))
	r.commit(0, "model.safetensors", "._model-00001-of-00002.safetensors")
	r.needsForce("has none of its shards")
}

func TestAnIndexThatIsNewerThanTheWeightsAwaitsItsShards(t *testing.T) {
	for index, shard := range map[string]string{
		"model.safetensors.index.json": "model-00001-of-00002.safetensors",
		"pytorch_model.bin.index.json": "pytorch_model-00001-of-00002.bin",
	} {
		t.Run(index, func(t *testing.T) {
			r := newReleaser(t)
			r.commit(0, "model.safetensors")
			r.change(indexOf(index, shard))
			if status, text := r.release(false); status != 400 || !strings.Contains(text, "not a whole checkpoint") {
				t.Errorf("%d %s", status, text)
			}
		})
	}
}

func TestASidecarIsNoWeights(t *testing.T) {
	r := newReleaser(t)
	r.tag = "prod"
	r.commit(0, "config.json", "._model.safetensors")
	r.commit(0, "model-00001-of-00001.safetensors", "._model-00001-of-00001.safetensors")
	if status, text := r.release(false); status != 200 {
		t.Fatalf("beside an earlier push's sidecar: %d %s", status, text)
	}
	r.change(trees.Change{Path: "model-00001-of-00001.safetensors"})
	r.needsForce("has no weights")
}

func TestTheCommitsOfOneUploadAreOnePush(t *testing.T) {
	r := newReleaser(t)
	upload := func(first, second string) {
		ingesttest.Do(r.Rig, committing.Announce{Preupload: committing.Preupload{User: r.Ann.User, Repo: r.Ann.Repo, Rev: "main", Paths: []string{first, second}}})
		r.commit(committing.AsAnnounced, first)
		r.commit(committing.AsAnnounced, second)
	}
	r.commit(0, "adapter_config.json")
	upload("adapter_model.safetensors", "pytorch_model.bin")
	if status, text := r.release(false); status != 200 {
		t.Errorf("%d %s", status, text)
	}
	upload("log", "model.safetensors")
	r.needsForce("a loader applies")
}

func TestAReleaseNeedsNoMoreMemoryThanOneListOfItsFiles(t *testing.T) {
	const files = 6000
	r, paths := newReleaser(t), []string{"model.safetensors"}
	for i := range files {
		paths = append(paths, fmt.Sprintf("samples/%d.txt", i))
	}
	r.commit(0, paths...)
	// A forced release lists the files once, as any did in the sixth release of Granary.
	for r.budget = 8 << 20; ; r.budget += r.budget / 20 {
		if status, text := r.release(true); status == 200 && r.requests > 1 {
			break
		} else if status != 413 {
			t.Fatalf("with %d bytes: %d %s", r.budget, status, text)
		}
	}
	if status, text := r.release(false); status != 200 {
		t.Errorf("with %d bytes: %d %s", r.budget, status, text)
	}
}
