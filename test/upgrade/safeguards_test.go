package upgrade

import (
	"crypto/rand"
	"fmt"
	"strings"
	"testing"

	"granary/internal/catalog/repos/trash"
	"granary/test/cluster"
)

// lab is an organisation that uses what the second release added: retention, a quota, protection, a scoped token and undo.
type lab struct {
	in     installation
	name   string
	writer *cluster.Client
}

// makeMistakes fills two repositories, and then deletes a tag, a file and one of the repositories.
const makeMistakes = `
import sys, random, huggingface_hub as h
lab = sys.argv[1]
for name in ("kept", "deleted"):
    h.create_repo(f"{lab}/{name}", private=True)
    for version in range(3):
        h.upload_file(repo_id=f"{lab}/{name}", path_in_repo="w.bin", path_or_fileobj=random.Random(f"{lab}{name}{version}").randbytes(100_000))
        h.create_tag(f"{lab}/{name}", tag=f"t{version}")
h.create_tag(f"{lab}/kept", tag="v1")
h.upload_file(repo_id=f"{lab}/kept", path_in_repo="extra.bin", path_or_fileobj=random.Random(lab).randbytes(100_000))
h.permanently_delete_lfs_files(f"{lab}/kept", [f for f in h.list_lfs_files(f"{lab}/kept") if f.filename == "extra.bin"])
h.delete_tag(f"{lab}/kept", tag="t2")
h.delete_repo(f"{lab}/deleted")`

const checkUndone = `
import sys, random, pathlib, huggingface_hub as h
lab = sys.argv[1]
def read(name, path, revision):
    return pathlib.Path(h.hf_hub_download(f"{lab}/{name}", path, revision=revision)).read_bytes()
for name in ("kept", "deleted"):
    assert h.model_info(f"{lab}/{name}").private
    for version in range(3):
        assert read(name, "w.bin", f"t{version}") == random.Random(f"{lab}{name}{version}").randbytes(100_000)
assert read("kept", "extra.bin", "main") == random.Random(lab).randbytes(100_000)
try:
    h.delete_tag(f"{lab}/kept", tag="v1")
except h.errors.HfHubHTTPError as e:
    assert "protected" in str(e), e
else:
    sys.exit("a protected tag was deleted")`

func (in installation) leaveLab() lab {
	in.t.Helper()
	l := lab{in, "lab-" + strings.ToLower(rand.Text()), in.Client(cluster.Current)}
	user := l.name + "-writer"
	in.granary("org", "add", l.name)
	in.granary("user", "add", user)
	in.granary("org", "add-member", l.name, user, "--role", "write")
	in.granary("quota", l.name, "1GB")
	in.granary("retain", l.name, "--last", "5")
	in.granary("protect", "add", l.name, "--tag", "v*")
	l.writer.Token = in.granary("token", "create", user, "--scope", l.name)
	_, err := l.writer.Python(makeMistakes, l.name)
	must(in.t, err)
	return l
}

// undoAndCheck undoes each mistake, and reads everything back.
func (l lab) undoAndCheck() {
	in := l.in
	in.t.Helper()
	var mistakes []trash.Undoable
	must(in.t, in.JSON(&mistakes, "undo", "list", l.name+"/kept", "--json"))
	for _, mistake := range mistakes {
		in.granary("undo", fmt.Sprint(mistake.ID))
	}
	in.granary("undelete", l.name+"/deleted")
	_, err := l.writer.Python(checkUndone, l.name)
	must(in.t, err)
	if rule := in.granary("retain", l.name); !strings.Contains(rule, "last 5") {
		in.t.Errorf("the retention rule is now: %s", rule)
	}
}

func TestMistakesUnderAnEarlierReleaseAreUndoneAfterTheUpgrade(t *testing.T) {
	forEach(t, undoAfterTheUpgrade, secondRelease, thirdRelease, fifthRelease)
}

func undoAfterTheUpgrade(t *testing.T, from release) {
	in := start(t, from)
	lab := in.leaveLab()
	in.stopAndReplace()
	in.expectSound()
	lab.undoAndCheck()
}
