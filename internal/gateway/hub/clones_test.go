package hub_test

import (
	"bytes"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"granary/internal/catalog"
	"granary/internal/format/gitobj"
	"granary/internal/gateway/hub/hubtest"
	"granary/internal/gateway/ingest/ingesttest"
	"granary/internal/must"
)

var cloneSeeds = flag.Int("clone-seeds", 12, "how many random histories are cloned")

// cloner runs git and git-lfs as ann, with none of this machine's settings.
type cloner struct {
	*rig
	home string
}

func newCloner(r *rig) cloner {
	if _, err := exec.LookPath("git-lfs"); err != nil {
		r.T.Fatal("this test needs git-lfs")
	}
	c := cloner{r, r.T.TempDir()}
	must.Get(c.git(".", "lfs", "install", "--skip-repo"))
	must.Get(c.git(".", "config", "--global", "credential.helper", "!f() { echo username=ann; echo password=ann; }; f"))
	return c
}

func (c cloner) git(dir string, args ...string) (string, error) {
	cmd := exec.CommandContext(c.T.Context(), "git", args...)
	cmd.Dir = filepath.Join(c.home, dir)
	cmd.Env = []string{"PATH=" + os.Getenv("PATH"), "HOME=" + c.home, "GIT_CONFIG_NOSYSTEM=1", "GIT_TERMINAL_PROMPT=0"}
	var said bytes.Buffer
	cmd.Stderr = &said
	out, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("git %q: %w: %s", args, err, &said)
	}
	return string(out), err
}

func (c cloner) clone(flags ...string) (dir string, err error) {
	dir = filepath.Base(must.Get(os.MkdirTemp(c.home, "")))
	_, err = c.git(".", append([]string{"clone", c.URL + "/ann/model", dir}, flags...)...)
	return dir, err
}

// asItIs has the hub send a revision without judging it.
const asItIs = "--config=http.extraHeader=Granary-Unchecked: 1"

// compare says how a clone's bytes differ from those of the hub's main.
func (c cloner) compare(dir string) error {
	for _, entry := range hubtest.Pages[struct{ Type, Path string }](c.Hub, hubtest.Model+"/tree/main?recursive=true", func() {}) {
		if entry.Type != "file" {
			continue
		}
		got, _ := os.ReadFile(filepath.Join(c.home, dir, entry.Path)) // a missing file differs too
		if string(got) != c.Want(200, "ann", "GET /ann/model/resolve/main/"+entry.Path, "").Body {
			return fmt.Errorf("%s is %.200q", entry.Path, got)
		}
	}
	return nil
}

// judge says how a clone differs from the hub's main, or is not clean.
func (c cloner) judge(dir string) error {
	if err := c.compare(dir); err != nil {
		return err
	}
	// Without the times in its index, git compares every file's content.
	must.Get(c.git(dir, "read-tree", "HEAD"))
	changed, err := c.git(dir, "status", "--porcelain")
	if changed != "" {
		return fmt.Errorf("git finds the changes %q", changed)
	}
	return err
}

func (r *rig) large(path, content string) string {
	stored := must.Get(r.Store.PutBytes(r.T.Context(), r.Ann, []byte(content)))
	return hubtest.Line("lfsFile", map[string]any{"path": path, "oid": stored[0].SHA256.String()})
}

// commitVerbatim adds no rules, as an import or the first release.
func (r *rig) commitVerbatim(lines ...string) {
	r.Want(200, "ann", "POST "+hubtest.Model+"/commit/main?verbatim=1", hubtest.Header+strings.Join(lines, ""))
}

// history makes random commits. A plain one has only rules that the hub can put right: filters, in the root's file.
type history struct {
	*rig
	rng   *rand.Rand
	plain bool
	files map[string]bool
	// hasBOM says that a byte order mark was used. Git then reads the rules in two ways, and the hub refuses if either is bad.
	hasBOM bool
	log    []string
}

func (h *history) pick(from ...string) string { return from[h.rng.IntN(len(from))] }

func (h *history) rules() (text string) {
	attributes := []string{"filter=lfs", "filter=lfs -text", "-filter", "!filter", "filter=other", "big", "-big", "binary"}
	if !h.plain {
		text = h.pick("", "", "", "", "", "", "\ufeff")
		h.hasBOM = h.hasBOM || text == "\ufeff"
		attributes = append(attributes, "text", "-text", "text=auto", "eol=crlf", "eol=lf", "text=auto eol=crlf", "crlf", "ident", "-ident",
			"working-tree-encoding=UTF-16", "working-tree-encoding=UTF-8", "dos")
	}
	for range 1 + h.rng.IntN(3) {
		text += h.pick("*", "*.dat", "*.dat", "*.txt", "a.*", "/b.dat", "sub/**", "deep/*", "[attr]big", "[attr]dos") + " " + h.pick(attributes...) + "\n"
	}
	return text
}

func (h *history) change() string {
	folder := h.pick("", "sub/", "sub/deep/")
	path, kind := folder+h.pick("a.dat", "b.dat", "a.txt", "b"), h.pick("large", "large", "regular", "regular", "rules", "delete")
	content := h.pick("one line", "unix\n", "dos\r\n", "both\r\n\n", "$Id$", "\x00\n\r\n", strings.Repeat("long\n", 1000))
	switch {
	case kind == "delete" && len(h.files) > 0:
		path = h.pick(slices.Sorted(maps.Keys(h.files))...)
		delete(h.files, path)
		h.log = append(h.log, "delete "+path)
		return hubtest.Line("deletedFile", map[string]any{"path": path})
	case kind == "rules" && h.plain:
		path, content = ".gitattributes", h.rules()
	case kind == "rules":
		path, content = folder+".gitattributes", h.rules()
	}
	h.files[path] = true
	h.log = append(h.log, fmt.Sprintf("%s %s %.100q", kind, path, content))
	if kind == "large" {
		return h.large(path, content)
	}
	return hubtest.File(path, []byte(content))
}

func TestACloneIsRefusedExactlyIfItWouldBeWrongOrDirty(t *testing.T) {
	for seed := range *cloneSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c := newCloner(newRig(t))
			h := &history{rig: c.rig, rng: rand.New(rand.NewPCG(uint64(seed), 0)), plain: seed%3 == 0, files: map[string]bool{}}
			follower, wasWrong := must.Get(c.clone()), false // wasWrong: an earlier commit is checked out with other bytes
			for range 8 {
				changes, verbatim := []string{h.change(), h.change(), h.change()}, h.rng.IntN(5) == 0
				// Only the Python client may delete a path that the same commit has written.
				c.Want(200, "ann", fmt.Sprint("POST ", hubtest.Model, "/commit/main?verbatim=", verbatim), hubtest.Header+strings.Join(changes, ""), "User-Agent", "hf_hub/0.36.0")
				h.log = append(h.log, fmt.Sprint("commit, verbatim: ", verbatim))
				fail := func(format string, args ...any) {
					t.Fatalf("%s\n%s", fmt.Sprintf(format, args...), strings.Join(h.log, "\n"))
				}

				dir, refusal := c.clone("--depth=1")
				if refusal != nil {
					if !strings.Contains(refusal.Error(), "git cannot check out") || h.plain && !verbatim {
						fail("%v", refusal)
					}
					dir, err := c.clone(asItIs)
					wasWrong = wasWrong || err != nil || c.compare(dir) != nil
					if err == nil && c.judge(dir) == nil && !h.hasBOM {
						fail("a good clone was refused: %v", refusal)
					}
					continue
				}
				if err := c.judge(dir); err != nil {
					fail("the clone succeeded, but %v", err)
				}
				if _, err := c.clone("--no-checkout"); wasWrong && err == nil {
					fail("a clone has an earlier commit that git checks out wrongly")
				} else if err != nil && (!strings.Contains(err.Error(), "--shallow-exclude") || !wasWrong && !h.hasBOM) {
					fail("a good history was refused: %v", err)
				}
				if _, err := c.git(follower, "pull"); err != nil && h.plain && !wasWrong {
					fail("a pull failed: %v", err)
				}
			}
		})
	}
}

func TestClonesThatAreRefusedForOtherReasons(t *testing.T) {
	pointer := string(gitobj.Pointer([32]byte{1}, 5))
	for why, commit := range map[string]func(*rig){
		"is itself a pointer": func(r *rig) { r.CommitLines(r.large("copied.bin", pointer)) },
		".lfsconfig":          func(r *rig) { r.CommitLines(hubtest.File(".lfsconfig", []byte("[lfs]\n\tfetchExclude = *.bin\n"))) },
		"is a large file":     func(r *rig) { r.commitVerbatim(r.large("sub/.gitattributes", "# rules\n")) },
	} {
		t.Run(why, func(t *testing.T) {
			c := newCloner(newRig(t))
			c.CommitLines(c.large("w.bin", "weights"))
			commit(c.rig)
			if _, err := c.clone(); err == nil || !strings.Contains(err.Error(), why) {
				t.Errorf("the clone gave %v", err)
			}
		})
	}
}

func TestAnOldCommitThatWouldBeWrongStopsOnlyClonesThatHaveIt(t *testing.T) {
	for name, commit := range map[string]func(*rig){
		"no rule": func(r *rig) { r.commitVerbatim(r.large("sub/w.dat", "weights")) },
		"nested rule": func(r *rig) {
			r.CommitLines(r.large("sub/w.dat", "weights"), hubtest.File("sub/.gitattributes", []byte("* -filter\n")))
		},
		"conversion": func(r *rig) {
			r.CommitLines(hubtest.File("sub/w.dat", []byte("a\n")), hubtest.File(".gitattributes", []byte("*.dat eol=crlf\n")))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCloner(newRig(t))
			commit(c.rig)
			c.CommitLines(hubtest.File("sub/.gitattributes", nil), hubtest.File(".gitattributes", nil))
			_, err := c.clone()
			if err == nil || !strings.Contains(err.Error(), `"sub/w.dat"`) {
				t.Fatalf("the clone gave %v", err)
			}
			must.Do(c.judge(must.Get(c.clone(regexp.MustCompile(`--shallow-exclude=\w+`).FindString(err.Error())))))
			must.Do(c.judge(must.Get(c.clone(asItIs))))
		})
	}
}

func TestAnOldTagThatWouldShowAsModifiedStopsOnlyClonesThatHaveIt(t *testing.T) {
	c := newCloner(newRig(t))
	c.commitVerbatim(hubtest.File("small.bin", []byte("regular")), hubtest.File(".gitattributes", []byte("*.bin filter=lfs\n")))
	c.Want(200, "ann", "POST "+hubtest.Model+"/tag/main", `{"tag":"old"}`)
	c.CommitLines(hubtest.File("README.md", []byte("# Model")))
	if _, err := c.clone("--branch", "old"); err == nil || !strings.Contains(err.Error(), `"small.bin"`) {
		t.Errorf("the tag's clone gave %v", err)
	}
	must.Do(c.judge(must.Get(c.clone("--single-branch"))))
}

func TestTheFirstCommitAtVersion3ExceptsEarlierFiles(t *testing.T) {
	t.Parallel()
	r := serve(ingesttest.NewAt(t, catalog.V2))
	r.Ann = r.User("ann")
	c := newCloner(r)
	c.CommitLines(hubtest.File(".gitattributes", []byte("*.csv filter=lfs\n")), hubtest.File("a.csv", []byte("a,b\n")))
	if _, err := c.clone(); err == nil || !strings.Contains(err.Error(), `"a.csv" is a regular file`) {
		t.Errorf("the clone gave %v", err)
	}
	ingesttest.Do(r.Rig, catalog.RaiseVersion{To: catalog.V3})
	c.CommitLines(hubtest.File("other", nil))
	must.Do(c.judge(must.Get(c.clone())))
}
