package e2e

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"

	"granary/internal/gateway/admin"
	"granary/test/cluster"
)

// trainerScript defines a job with two shards. Each upload prints the commit that it ends with.
const trainerScript = `
import os
def add(path, size=200_000):
    return CommitOperationAdd(path, os.urandom(size))
def commit(*operations):
    return api.create_commit(repo, list(operations), commit_message="Upload").oid
def upload():
    print(commit(add("a.safetensors"), add("b.safetensors")))
def rename(old, new):
    commit(CommitOperationCopy(old, new), CommitOperationDelete(old))
api.create_repo(repo)
`

// The hub has the default grace, so that no wait of the rule's can be scaled down to nothing.
func TestRetentionKeepsWholeCheckpoints(t *testing.T) {
	c := start(t)
	train := func(client, repo, script string) (wholes []string) {
		return strings.Fields(hubCall(t, c.Client(client), fmt.Sprintf("repo = %q%s%s", repo, trainerScript, script)))
	}
	expect := func(repo string, removed, kept []string) {
		t.Helper()
		granary(t, c, "gc")
		download := func(commits []string) error {
			return tryHub(c.Client(cluster.Current), fmt.Sprintf("for c in %q.split(): snapshot_download(%q, revision=c)", strings.Join(commits, " "), repo))
		}
		must(t, download(kept))
		for i := range removed {
			refused(t, download(removed[i:i+1]), "was removed: the retention rule")
		}
	}
	const threeAndOneMore = "for _ in range(4): upload()\n"
	for i, mishap := range []string{
		`for _ in range(3): commit(add("a.safetensors"))`,
		`rename("b.safetensors", "c.safetensors"); rename("c.safetensors", "d.safetensors")`,
		`for _ in range(3): commit(add("runs/events.out.tfevents.1.host", 2000))`,
	} {
		repo := fmt.Sprint("admin/run", i)
		wholes := train(stockClients[i], repo, threeAndOneMore+mishap)
		granary(t, c, "retain", repo, "--last", "3")
		expect(repo, wholes[:1], wholes[1:])
	}

	// In each of these crash loops, the dying uploads look like checkpoints.
	for i, job := range []string{`
for _ in range(4): print(commit(add("a.safetensors"), add("b.safetensors")))
for rank in "abababab": commit(add(rank + ".safetensors"))`, `
for ranks in ["ab", "ab", "ab", "abc"]: print(commit(*[add(rank + ".pt") for rank in ranks]))
for _ in range(4): commit(add("a.pt"), add("b.pt"))`, `
for step in range(8):
    rotation = [CommitOperationDelete(f"step-{step-1}/")] if step else []
    commit(*rotation, add(f"step-{step}/model.safetensors"))
    if step < 4: print(commit(CommitOperationAdd(f"step-{step}/index.json", b"%d" % step)))`,
	} {
		repo := fmt.Sprint("admin/loop", i)
		wholes := train(stockClients[i], repo, job)
		granary(t, c, "retain", repo, "--last", "2")
		expect(repo, wholes[:2], wholes[[]int{2, 3, 2}[i]:]) // What has all the files of the second job's first three takes their place.
	}

	// Nothing goes from a job that splits its checkpoints itself, until it tags them.
	const split, why = "admin/split", `admin/split keeps 7 uploads on "main" beyond --last: its checkpoints seem to come in pieces`
	wholes := train(cluster.Current, split, `
for _ in range(3):
    commit(add("a.safetensors"))
    print(commit(add("b.safetensors")))
for rank in "abab": commit(add(rank + ".safetensors"))`)
	mentions(t, granary(t, c, "retain", split, "--last", "2", "--dry-run"), why)
	mentions(t, granary(t, c, "retain", split, "--last", "2"), why)
	mentions(t, granary(t, c, "gc"), why)
	expect(split, nil, wholes)
	for _, whole := range wholes[1:] {
		hubCall(t, c.Client(cluster.Current), fmt.Sprintf("api.create_tag(%q, tag='v%.4s', revision=%[2]q)", split, whole))
	}
	expect(split, wholes[:1], wholes[1:])

	// A move to an owner with a default takes nothing, and a dry run names all that its own rule then takes.
	granary(t, c, "org", "add", "lab")
	granary(t, c, "retain", "lab", "--last", "1")
	wholes = train(cluster.Current, "admin/moved", `
for _ in range(2): print(commit(add("a.safetensors")))
api.move_repo(repo, "lab/moved")`)
	expect("lab/moved", nil, wholes)
	var tried admin.Retention
	must(t, c.JSON(&tried, "retain", "lab/moved", "--remove", "--dry-run", "--json"))
	if d := tried.DryRun; d.Files != 1 || d.Later != nil {
		t.Fatalf("the dry run gave %+v", d)
	}
	granary(t, c, "retain", "lab/moved", "--remove")
	expect("lab/moved", wholes[:1], wholes[1:])
}

// A checkpoint is all the files that its upload named, so one that never changes neither keeps the first nor makes the newest count twice.
func TestRetentionKeepsExactlyTheLastCheckpointsOfEitherClient(t *testing.T) {
	c := start(t)
	for _, client := range []string{"push", cluster.Current} {
		repo, stock := "admin/by-"+client, c.Client(cluster.Current)
		var commits []string
		send := func(step byte) {
			dir := contents{"model.bin": noise(step, 200_000), "tokenizer.model": noise(0, 200_000), "config.json": []byte("{}")}.inFolder(t)
			if client == "push" {
				granary(t, c, "push", repo, dir)
			} else {
				hubCall(t, c.Client(client), fmt.Sprintf("api.create_repo(%q, exist_ok=True); api.upload_folder(repo_id=%[1]q, folder_path=%q)", repo, dir))
			}
			commits = append(commits, strings.TrimSpace(hubCall(t, stock, fmt.Sprintf("print(api.repo_info(%q).sha)", repo))))
		}
		for step := range byte(4) {
			send(step + 1)
		}
		hubCall(t, stock, fmt.Sprintf("api.delete_files(%q, ['*.bin', '*.model'])", repo))
		send(4)
		if said := granary(t, c, "retain", repo, "--last", "2"); strings.Contains(said, "beyond") {
			t.Errorf("with %s, retain said: %s", client, said)
		}
		granary(t, c, "gc")
		for i, commit := range commits {
			err := tryHub(stock, fmt.Sprintf("snapshot_download(%q, revision=%q)", repo, commit))
			if i < 2 {
				refused(t, err, "was removed: the retention rule")
			} else {
				must(t, err)
			}
		}
	}
}

// The file lacks so little that only its header shows it.
func TestReleasesAndRetentionSeeACutFile(t *testing.T) {
	const name, why = "model.safetensors", `"model.safetensors" is cut short`
	const header = `{"w":{"dtype":"U8","shape":[9000],"data_offsets":[0,9000]}}`
	c := start(t)
	p := newPusher(t, c)
	var commits []string
	var versions []contents
	for step, size := range []int{9000, 9000, 8999} {
		files := contents{name: slices.Concat(binary.LittleEndian.AppendUint64(nil, uint64(len(header))), []byte(header), noise(byte(step), size))}
		commits, versions = append(commits, p.push(anyAmount, repo, files.inFolder(t)).Commit), append(versions, files)
	}
	mentions(t, granary(t, c, "retain", repo, "--last", "1"), why)
	granary(t, c, "gc")
	_, err := p.Pull(repo, "--revision", commits[0])
	refused(t, err, "the retention rule")
	puller(p).pull(versions[1], anyAmount, repo, "--revision", commits[1])
	_, err = c.Granary("release", repo, "prod", "main")
	refused(t, err, why)
}
