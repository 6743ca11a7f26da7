package gitfetch

// This file refuses a fetch if git would check out wrong bytes, such as a pointer in place of a large file, or would show
// a fresh checkout as modified. That happens when .gitattributes disagrees with how the files are stored, and git itself
// would report success.
//
// Any commit that is sent may be checked out, so all of them are judged. For the ancestors of the wanted commits only
// the bytes count, since no later commit can mend them.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"slices"

	"github.com/go-git/go-git/v5/plumbing"

	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/gitobj"
	"granary/internal/format/gitrules"
	"granary/internal/gateway/api"
	"granary/internal/gateway/memory"
)

// UncheckedHeader asks for commits as they are, as a mirror or someone who means to repair them needs.
const UncheckedHeader = "Granary-Unchecked"

const (
	// The matching of patterns may take firstSteps, and stepsPerFile more for each file.
	firstSteps, stepsPerFile = 1 << 28, 1 << 16
	// maxRulesFile is the largest .gitattributes or .lfsconfig that is read.
	maxRulesFile = 4 * gitrules.MaxFile
	// A pointer as git-lfs writes it has a length in this range.
	shortestPointer, longestPointer = 126, 150

	lfsConfigPath = ".lfsconfig"
)

var (
	pointerText = regexp.MustCompile(`^version https://git-lfs\.github\.com/spec/v1\r?\noid sha256:[0-9a-f]{64}\r?\nsize \d+\s*$`)
	// skipping finds the settings with which git-lfs leaves pointers and reports success.
	skipping = regexp.MustCompile(`(?im)^[^#;\n]*\b(fetchinclude|fetchexclude|skipdownloaderrors)\s*(=\s*\S|$)`)
)

// flaw is why git cannot check out a tree.
type flaw string

func (f flaw) Error() string { return string(f) }

func flawf(format string, args ...any) error { return flaw(fmt.Sprintf(format, args...)) }

// checker judges the trees of one fetch.
type checker struct {
	ctx       context.Context
	repo      Repo
	stepsLeft int
	sound     map[soundKey]bool
	onlyBytes bool // a file may show as modified
	// trustsRoot says that the root's .gitattributes is known to give every file the right filter.
	trustsRoot bool
}

// soundKey identifies a check that has succeeded and need not be repeated. For a folder, under has its path and the ids
// of the .gitattributes files above it. For a file's content, under is the name of the test.
type soundKey struct {
	folder trees.PageID
	file   gitobj.Oid
	under  string
}

// checkSent judges the commits that a client is sent, first those that it wants and then their ancestors.
func checkSent(ctx context.Context, repo Repo, sent []*revisions.Commit, wants []plumbing.Hash) error {
	c := &checker{ctx: ctx, repo: repo, stepsLeft: firstSteps, sound: map[soundKey]bool{}}
	wanted := map[gitobj.Oid]bool{}
	for _, id := range wants {
		wanted[gitobj.Oid(id)] = true
	}
	for _, commit := range sent {
		if !wanted[commit.ID] {
			continue
		}
		if err := c.checkTree(commit); err != nil {
			return refusal(err, commit.ID, "--single-branch")
		}
	}
	c.onlyBytes = true
	for _, commit := range sent {
		if wanted[commit.ID] {
			continue
		}
		if err := c.checkAncestor(commit); err != nil {
			return refusal(err, commit.ID, "--shallow-exclude="+commit.ID.String())
		}
	}
	return nil
}

// refusal words a flaw for the user, and passes on any other error. leaveOut is git's option for a clone without the commit.
func refusal(err error, commit gitobj.Oid, leaveOut string) error {
	found, ok := errors.AsType[flaw](err)
	if !ok {
		return err
	}
	return api.Errorf(http.StatusConflict, "git cannot check out commit %s rightly: %s.\n"+
		"Use `hf download`, or leave that commit out with `git clone %s`, or take it as it is with `git -c http.extraHeader=%s:1`.",
		commit, found, leaveOut, UncheckedHeader)
}

func (c *checker) checkTree(commit *revisions.Commit) error {
	config, err := c.rulesFile(commit.Root, lfsConfigPath)
	if err != nil {
		return err
	}
	if setting := skipping.FindSubmatch(config.text); setting != nil {
		return flawf("%s sets %s, so large files could stay pointers", lfsConfigPath, setting[1])
	}
	return c.checkFolder(commit.Root, trees.TreeEntry{Page: commit.Root}, rules{})
}

// rules is the attributes that apply in a folder. Git reads .gitattributes from its index during a checkout, and from
// the disk afterwards. It parses the two slightly differently, so a file must be right under both.
type rules struct {
	inIndex, onDisk *gitrules.Attributes
	files           string // the ids of the files that they come from
}

func (r rules) below(prefix string, file rulesFile) rules {
	text := string(file.text)
	next := rules{inIndex: r.inIndex.Below(prefix, text), files: r.files + fmt.Sprint(len(prefix), file.id)}
	next.onDisk = next.inIndex
	if onDisk := gitrules.AsOnDisk(text); onDisk != text || r.onDisk != r.inIndex {
		next.onDisk = r.onDisk.Below(prefix, onDisk)
	}
	return next
}

type rulesFile struct {
	id   gitobj.Oid
	text []byte // empty if there is no such file
}

func (c *checker) rulesFile(root trees.PageID, path string) (rulesFile, error) {
	e, err := c.repo.Stat(root, path)
	switch {
	case err != nil || !e.IsFile():
		return rulesFile{}, err
	case e.Kind == trees.Large:
		return rulesFile{}, flawf("%.200q is a large file, so git would read its pointer", path)
	case e.Size > maxRulesFile:
		return rulesFile{}, flawf("%.200q is too long to check", path)
	}
	var text bytes.Buffer
	err = c.repo.Send(&text, e)
	return rulesFile{e.Oid, text.Bytes()}, err
}

// once runs a check unless it has succeeded before.
func (c *checker) once(key soundKey, check func() error) error {
	if c.sound[key] {
		return nil
	}
	if err := check(); err != nil {
		return err
	}
	c.sound[key] = true
	return memory.Use(c.ctx, int64(objectMemory+len(key.under)))
}

func (c *checker) checkFolder(root trees.PageID, folder trees.TreeEntry, applying rules) error {
	prefix := folder.Name
	if prefix != "" {
		prefix += "/"
	}
	return c.once(soundKey{folder: folder.Page, under: prefix + applying.files}, func() error {
		file, err := c.rulesFile(root, prefix+trees.AttributesPath)
		if err != nil {
			return err
		}
		if c.trustsRoot && prefix == "" {
			file = usersPart(file)
		}
		if len(file.text) > 0 {
			size := gitrules.AttributesMemory(string(file.text))
			if err := memory.Use(c.ctx, size); err != nil {
				return err
			}
			defer memory.Done(c.ctx, size)
			applying = applying.below(prefix, file)
		}
		return eachEntry(c.repo, root, folder.Name, func(e trees.TreeEntry) error {
			if e.Kind == trees.Folder {
				return c.checkFolder(root, e, applying)
			}
			return c.checkFile(e, applying)
		})
	})
}

// spend counts steps of pattern matching, and fails when the fetch has used up its allowance.
func (c *checker) spend(steps int) error {
	c.stepsLeft -= steps
	if c.stepsLeft < 0 {
		return flawf("the rules in its %s files take too long to check", trees.AttributesPath)
	}
	return c.ctx.Err()
}

func (c *checker) checkFile(e trees.TreeEntry, applying rules) error {
	c.stepsLeft += stepsPerFile
	for _, attributes := range slices.Compact([]*gitrules.Attributes{applying.inIndex, applying.onDisk}) {
		treatment, err := attributes.Of(e.Name, c.spend)
		if err != nil {
			return err
		}
		if err := c.checkFilter(e, treatment); err != nil {
			return err
		}
		conversions := treatment.Conversions
		if c.onlyBytes {
			conversions = treatment.Rewrites
		}
		for _, conversion := range conversions() {
			if err := c.checkConversion(e, conversion); err != nil {
				return err
			}
		}
	}
	if e.Kind == trees.Large && !c.onlyBytes {
		return c.checkIsNoPointer(e, "the large file %.200q is itself a pointer, so git would show it as modified")
	}
	return nil
}

// checkIsNoPointer refuses a file whose content is a pointer. The format of the refusal takes the file's name.
func (c *checker) checkIsNoPointer(e trees.TreeEntry, format string) error {
	if e.Size < shortestPointer || e.Size > longestPointer {
		return nil
	}
	return c.checkContent(e, "pointer", pointerText.Match, flawf(format, e.Name))
}

// checkFilter requires that large files, and only they, go through git-lfs.
func (c *checker) checkFilter(e trees.TreeEntry, treatment gitrules.Treatment) error {
	switch filter, large := treatment["filter"], e.Kind == trees.Large; {
	case c.trustsRoot && (filter.File == "" || filter.File == trees.AttributesPath):
		return nil
	case large && e.Size == 0 && !c.onlyBytes:
		return flawf("the large file %.200q is empty, so git would show it as modified", e.Name)
	case large == treatment.IsLFS() || !large && e.Size == 0:
		return nil
	case !large && c.onlyBytes:
		return c.checkIsNoPointer(e, "the regular file %.200q is a pointer and has filter=lfs, so git would replace it")
	case !large:
		return flawf("%.200q is a regular file, but %.200q gives it filter=lfs, so git would show it as modified", e.Name, filter.File)
	case filter.File == "":
		return flawf("no rule gives the large file %.200q filter=lfs, so it would be only a pointer", e.Name)
	default:
		return flawf("%.200q gives the large file %.200q %.100s, so it would be only a pointer", filter.File, e.Name, filter.Attribute)
	}
}

// checkConversion refuses a file whose bytes git would alter, for example by changing its line endings.
func (c *checker) checkConversion(e trees.TreeEntry, conversion gitrules.Conversion) error {
	altered := flawf("%.200q gives %.200q %.100s, so git would change its bytes or show it as modified", conversion.File, e.Name, conversion.Attribute)
	switch {
	case e.Size == 0:
		return nil
	case conversion.Alters == nil:
		return altered
	case e.Kind == trees.Large: // git converts its pointer, which git-lfs reads with either line ending
		return nil
	}
	return c.checkContent(e, conversion.Kind, conversion.Alters, altered)
}

// checkContent reads a file, and returns found if bad says so. test names the question, so that it is asked only once
// for each content.
func (c *checker) checkContent(e trees.TreeEntry, test string, bad func([]byte) bool, found error) error {
	return c.once(soundKey{file: e.Oid, under: test}, func() error {
		if err := memory.Use(c.ctx, e.Size); err != nil {
			return err
		}
		defer memory.Done(c.ctx, e.Size)
		content := bytes.NewBuffer(make([]byte, 0, e.Size))
		if err := c.repo.Send(content, e); err != nil {
			return err
		}
		if bad(content.Bytes()) {
			return found
		}
		return nil
	})
}
