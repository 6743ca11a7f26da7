package e2e

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"testing"
	"time"

	"granary/test/cluster"
)

// writeAfterRelease renames and publishes a private run, and then goes on as a job that knows only the old name.
const writeAfterRelease = `
import sys
from huggingface_hub import *
from huggingface_hub.errors import BadRequestError

run, release, folder = sys.argv[1:]
create_repo(run, private=True)
move_repo(run, release)
upload_file(repo_id=run, path_in_repo="early.txt", path_or_fileobj=b"early")
update_repo_settings(release, private=False)

for name, write in {
    "upload_folder": lambda: upload_folder(repo_id=run, folder_path=folder),
    "a pull request": lambda: upload_folder(repo_id=run, folder_path=folder, create_pr=True),
    "a discussion": lambda: create_discussion(run, "secret"),
    "a branch": lambda: create_branch(run, branch="secret", exist_ok=True),
    "a tag": lambda: create_tag(run, tag="secret", exist_ok=True),
    "a deletion": lambda: delete_file("early.txt", run),
    "a squash": lambda: super_squash_history(run),
    "push_to_hub of datasets, which asks for the name first": lambda: upload_folder(repo_id=repo_info(run).id, folder_path=folder),
}.items():
    try:
        write()
    except BadRequestError as e:
        assert release in str(e), e
    else:
        sys.exit(name + " followed the private name")
assert list_repo_files(release) == [".gitattributes", "early.txt"]
assert open(hf_hub_download(run, "early.txt")).read() == "early"
upload_folder(repo_id=release, folder_path=folder)
`

func TestNoWriteFollowsAPrivateNameIntoAPublicRepository(t *testing.T) {
	c := start(t)
	folder := noiseFolder(t, "w.safetensors")
	forEachClient(t, func(t *testing.T, version string) {
		run := "admin/run-" + version
		must(t, errOf(c.Client(version).Python(writeAfterRelease, run, "admin/release-"+version, folder)))
		refused(t, errOf(c.Granary("protect", "add", run, "--tag", "v*")), "private name")
		refused(t, errOf(c.Granary("retain", run, "--last", "1")), "private name")
	})
}

// lateBody runs a function before it gives its first byte.
type lateBody struct {
	io.ReadCloser
	before func()
}

func (b lateBody) Read(p []byte) (int, error) {
	b.before()
	return b.ReadCloser.Read(p)
}

func TestACommitThatIsUnderWayDoesNotFollowItsRepositoryIntoPublic(t *testing.T) {
	c := start(t)
	must(t, goClient(c).CreateRepo(t.Context(), "admin/run", true))
	release := sync.OnceFunc(func() {
		if _, err := c.Client(cluster.Current).Python(`from huggingface_hub import *
move_repo("admin/run", "admin/release")
update_repo_settings("admin/release", private=False)`); err != nil {
			t.Error(err)
		}
	})
	gateway, err := url.Parse(c.Gateways()[0])
	must(t, err)
	proxy := httputil.NewSingleHostReverseProxy(gateway)
	proxy.Transport = &http.Transport{ExpectContinueTimeout: time.Minute}
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.Contains(r.URL.Path, "/commit/") {
			// The gateway asks for the body only once it has made its own checks.
			r.Header.Set("Expect", "100-continue")
			r.Body = lateBody{r.Body, release}
		}
		proxy.ServeHTTP(w, r)
	}))
	defer front.Close()

	job := c.Client(cluster.Current)
	job.Endpoint = front.URL
	_, err = job.Python(`import sys, huggingface_hub as h
h.upload_folder(repo_id="admin/run", folder_path=sys.argv[1])`, noiseFolder(t, "w.safetensors"))
	refused(t, err, "private name")
	must(t, errOf(job.Python(`import huggingface_hub as h
assert h.list_repo_files("admin/release") == [".gitattributes"]`)))
}

// forgetTheType uploads to the names of private repositories, each time as the other type.
const forgetTheType = `
import subprocess, sys
from pathlib import Path
from huggingface_hub import *

tag, sample = sys.argv[1:]
hf = str(Path(sys.executable).with_name("hf"))
for name, was, given in [("rows", "dataset", "model"), ("deleted", "dataset", "model"), ("weights", "model", "dataset")]:
    repo = f"admin/{name}-{tag}"
    create_repo(repo, private=True, repo_type=was)
    if name == "deleted":
        delete_repo(repo, repo_type=was)
    subprocess.run([hf, "upload", repo, sample] + ["--repo-type=dataset"] * (given == "dataset"), check=True)
    assert repo_info(repo, repo_type=given).private, repo + " is public"
`

func TestAnUploadOfTheWrongTypeStaysPrivate(t *testing.T) {
	c := start(t)
	forEachClient(t, func(t *testing.T, version string) {
		must(t, errOf(c.Client(version).Python(forgetTheType, version, "formernames_test.go")))
	})
}
