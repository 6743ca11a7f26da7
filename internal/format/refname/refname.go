// Package refname says how branches, tags and pull requests are named, and which names are allowed.
package refname

import (
	"regexp"
	"strconv"
	"strings"
)

// The full names of refs start with these prefixes.
const (
	BranchPrefix = "refs/heads/"
	TagPrefix    = "refs/tags/"
	PullPrefix   = "refs/pr/"
	MainRef      = BranchPrefix + "main"
)

// PullRef is the full name of the ref that has a pull request's commits.
func PullRef(num int) string { return PullPrefix + strconv.Itoa(num) }

// PullNumber is the reverse of PullRef. It returns zero for a branch or a tag.
func PullNumber(ref string) int {
	num, _ := strconv.Atoi(strings.TrimPrefix(ref, PullPrefix))
	return num
}

// ImportedTag returns the name of the tag that an import gives to its copy of another hub's commit.
// A repository that has this tag resolves the other hub's commit id to the tagged commit.
func ImportedTag(id string) string { return "imported/" + id }

// PreparedTag returns the name of the tag that holds the revision which another tag's followers are preparing.
func PreparedTag(tag string) string { return "prepared/" + tag }

// Full gives the full name of a branch or tag. twin is the full name that a ref of the other kind would have.
func Full(name string, tag bool) (own, twin string) {
	if tag {
		return TagPrefix + name, BranchPrefix + name
	}
	return BranchPrefix + name, TagPrefix + name
}

// Split takes a full name apart, into "branch", "tag" or "pull" and the name that users know.
func Split(full string) (kind, name string) {
	if name, ok := strings.CutPrefix(full, BranchPrefix); ok {
		return "branch", name
	}
	if name, ok := strings.CutPrefix(full, TagPrefix); ok {
		return "tag", name
	}
	return "pull", full
}

// maxLength is the longest name of a file on most systems, in bytes.
const maxLength = 255

// invalid matches the names that git refuses, and those that would be read as another revision.
var invalid = regexp.MustCompile(`[\x00-\x20\x7f~^:?*\[\\\x{FFFD}]|\.\.|@\{|//|(^|/)\.|\.lock(/|$)|^[/-]|[/.]$|^refs/|^(|@|HEAD|[0-9a-fA-F]{40})$`)

// IsValid reports whether git would accept a branch or tag of this name, and read it as that ref.
func IsValid(name string) bool {
	return len(name) <= maxLength && !invalid.MatchString(name)
}

// unusable matches valid names that clients cannot use. The stock client takes 64 hex digits for a commit id, and
// keeps pull requests in a folder named refs. Git keeps a file named HEAD beside the branches.
var unusable = regexp.MustCompile(`^([0-9a-f]{64}|refs)$|^HEAD/`)

// IsUsable reports whether clients can use a valid name. The name must also be short enough for the ".lock" that git
// adds while it writes a ref.
func IsUsable(name string) bool {
	return len(name) <= maxLength-len(".lock") && !unusable.MatchString(name)
}
