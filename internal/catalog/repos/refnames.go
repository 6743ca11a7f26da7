package repos

// This file says what a new branch or tag may be called.

import (
	"regexp"
	"strings"

	"granary/internal/catalog"
)

// badRefName is git's rule, and also keeps out names that would read as another revision.
var badRefName = regexp.MustCompile(`[\x00-\x20\x7f~^:?*\[\\\x{FFFD}]|\.\.|@\{|//|(^|/)\.|\.lock(/|$)|^[/-]|[/.]$|^refs/|^(|@|HEAD|[0-9a-fA-F]{40})$`)

func isValidRefName(name string) bool {
	return len(name) <= maxPathPart && !badRefName.MatchString(name)
}

func invalidRefName(name string) error {
	return catalog.Refuse(catalog.Invalid, "%.255q is not a valid name for a branch or tag", name)
}

// unusableRefName matches valid names that clients cannot use. The stock client takes 64 digits for a commit id, and
// keeps pull requests in a folder named refs. Git has a file named HEAD beside the branches, and adds ".lock" to a name.
var unusableRefName = regexp.MustCompile(`^([0-9a-f]{64}|refs)$|^HEAD/`)

const maxUsableRefName = maxPathPart - len(".lock")

// refName gives the full name of a branch or tag, and its twin: the same name as the other kind.
func refName(name string, tag bool) (own, twin string) {
	if tag {
		return TagPrefix + name, BranchPrefix + name
	}
	return BranchPrefix + name, TagPrefix + name
}

// checkUsable refuses a name that would break clients. Git and the stock client keep each ref in a file of
// that name, so with both "exp" and "exp/lora" git can clone nothing. The stock client has one folder for both kinds.
func checkUsable(v *catalog.View, repo catalog.RepoID, name string) error {
	if v.Version() < catalog.V2 {
		return nil
	}
	if len(name) > maxUsableRefName || unusableRefName.MatchString(name) {
		return catalog.Refuse(catalog.Invalid, "git or huggingface_hub could not use a branch or tag named %q", name)
	}
	for _, prefix := range []string{BranchPrefix, TagPrefix} {
		var other string
		for _, below := range refs.Scan(v, refKey(repo, prefix+name+"/"), nil) {
			other = below.Name
			break
		}
		for end := strings.LastIndexByte(name, '/'); end > 0 && other == ""; end = strings.LastIndexByte(name[:end], '/') {
			if refs.Has(v, refKey(repo, prefix+name[:end])) {
				other = prefix + name[:end]
			}
		}
		if other != "" {
			return catalog.Refuse(catalog.Invalid, "%s exists, and clients cannot hold both that and %q: one would be the other's folder", other, name)
		}
	}
	return nil
}
