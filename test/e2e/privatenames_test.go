package e2e

import (
	"os/exec"
	"testing"

	"granary/test/cluster"
)

// reuseNames frees the names of private repositories in every way, and then uses each as a job would.
const reuseNames = `
import subprocess, sys
from pathlib import Path
from huggingface_hub import *

tag, sample = sys.argv[1:]
hf = str(Path(sys.executable).with_name("hf"))
def upload(repo, *flags):
    return subprocess.run([hf, "upload", repo, sample, *flags], capture_output=True, text=True)
class Model(ModelHubMixin):
    def _save_pretrained(self, save_directory):
        (save_directory / "weights.txt").write_text("secret")
        (save_directory / "README.md").write_text("A card, since making one would need Jinja2.")

for name in ["renamed", "moved", "deleted", "pushed"]:
    create_repo(f"admin/{name}-{tag}", private=True)
create_repo(f"admin/data-{tag}", private=True, repo_type="dataset")
move_repo(f"admin/renamed-{tag}", f"admin/new-{tag}")
move_repo(f"admin/moved-{tag}", f"lab/moved-{tag}")
delete_repo(f"admin/deleted-{tag}")
delete_repo(f"admin/pushed-{tag}")
delete_repo(f"admin/data-{tag}", repo_type="dataset")
for args in [[f"admin/renamed-{tag}"], [f"admin/moved-{tag}"], [f"admin/DELETED-{tag}"], [f"admin/data-{tag}", "--repo-type=dataset"]]:
    assert (done := upload(*args)).returncode == 0, done.stderr
Model().push_to_hub(f"admin/pushed-{tag}")
assert dataset_info(f"admin/data-{tag}").private, "the dataset is public"
`

// askForPrivate must publish nothing, although the caller may commit or open a pull request.
const askForPrivate = `
import subprocess, sys
from pathlib import Path
from huggingface_hub import *

hf = str(Path(sys.executable).with_name("hf"))
for flags in [[], ["--create-pr"]]:
    done = subprocess.run([hf, "upload", "admin/open", sys.argv[1], "--private", *flags], capture_output=True, text=True)
    assert done.returncode != 0 and "is public" in done.stdout + done.stderr, done
assert list_repo_files("admin/open") == [".gitattributes"] and not list(get_repo_discussions("admin/open"))
assert not model_info("admin/open").private
`

func TestWhatWasMeantToBePrivateStaysSo(t *testing.T) {
	c := start(t, "--hosts=30", "--gc-grace=1s")
	outsider, admin := newTenant(t, c, "outsider"), c.Client(cluster.Current)
	granary(t, c, "org", "add", "lab")
	must(t, errOf(admin.Python(`from huggingface_hub import *
create_repo("admin/open")
for name in ["js", "copy", "import", "meant"]:
    create_repo("admin/" + name, private=True)
    delete_repo("admin/" + name)`)))
	for _, version := range []string{cluster.Current, cluster.V132, cluster.V036} {
		client := c.Client(version)
		if _, err := client.Python(reuseNames, version, "privatenames_test.go"); err != nil {
			t.Errorf("%s: %v", version, err)
		}
		for _, client.Token = range []string{outsider.Token, c.Token} {
			if _, err := client.Python(askForPrivate, "privatenames_test.go"); err != nil {
				t.Errorf("%s: %v", version, err)
			}
		}
	}

	// The names stay private when their deletions can no longer be undone.
	granary(t, c, "gc")
	granary(t, c, "gc")
	refused(t, errOf(c.Granary("undelete", "admin/copy")), "--gc-grace")
	must(t, errOf(admin.Python(`from huggingface_hub import *
duplicate_repo("admin/open", "admin/copy")
create_repo("admin/meant", private=False)`)))
	must(t, errOf(admin.JavaScript(`import { createRepo } from "@huggingface/hub";
const hub = { hubUrl: process.env.HF_ENDPOINT, accessToken: process.env.HF_TOKEN };
await createRepo({ repo: "admin/js", ...hub });
const status = await createRepo({ repo: "admin/open", private: true, ...hub }).catch((e) => e.statusCode);
if (status !== 400) throw new Error("asking for a public repository as a private one gave " + status);`)))
	importer := exec.Command(c.Program(), "import", "admin/open", "--from", c.Gateways()[1], "--to", "admin/import")
	importer.Env = []string{"HF_ENDPOINT=" + c.Endpoint, "HF_TOKEN=" + c.Token, "GRANARY_SOURCE_TOKEN=" + c.Token, "TMPDIR=" + t.TempDir()}
	must(t, errOf(cluster.Output(importer)))
	if got := outsider.listed(); got != "admin/meant admin/open outsider/private" {
		t.Errorf("an outsider sees %s", got)
	}
}
