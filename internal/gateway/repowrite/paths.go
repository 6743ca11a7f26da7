package repowrite

// This file refuses new files whose paths a client could not download or git could not check out. One such file
// breaks that for the whole repository. A file that exists can still be read, replaced and deleted.

import (
	"regexp"
	"slices"
	"strings"

	"granary/internal/catalog/repos/browsing"
	"granary/internal/gateway/api"
)

// maxFileName is the longest name that the stock client can download into a local folder. It writes a second file
// beside each one, whose name is longer by this suffix, and file systems allow 255 bytes.
const maxFileName = 255 - len(".metadata")

var (
	// On every system, the stock client refuses a part of a path that Windows would take for a root or a drive.
	windowsRoot = regexp.MustCompile(`(^|/)(\\|[^/]:)`)
	// Git refuses the names that NTFS takes for .git. It also refuses a folder called .gitmodules or .gitattributes, or
	// by any name that NTFS takes for one of those.
	gitFolder   = regexp.MustCompile(`(?i)(^|[/\\])(\.git|git~1)[. ]*($|[/\\:])`)
	gitFileName = regexp.MustCompile(`(?i)(^|[/\\])(\.git(modules|attributes)|git(mod|att)~[1-4]|gi7(eba|d29)~[1-9])[. ]*(:[^/]*)?/`)
	// HFS+ ignores these characters, so git does when it looks for its own names.
	invisible = regexp.MustCompile(`[\x{200c}-\x{200f}\x{202a}-\x{202e}\x{206a}-\x{206f}\x{feff}]`)
)

// pathProblem says why clients cannot use a path, or returns "" if they can.
func pathProblem(path string) string {
	switch {
	case len(path)-strings.LastIndexByte(path, '/')-1 > maxFileName:
		return "huggingface_hub cannot download a file with so long a name into a folder"
	case path == ".cache" || strings.HasPrefix(path+"/", ".cache/huggingface/"):
		return "huggingface_hub keeps its own files there"
	case hasDrive(path):
		return driveProblem
	case isGitsOwn(path):
		return "git keeps that name for itself"
	}
	return ""
}

const driveProblem = "huggingface_hub takes a name that starts with a backslash, or with one character and a colon, for a Windows drive"

func hasDrive(path string) bool {
	return strings.ContainsAny(path, `\:`) && windowsRoot.MatchString(path)
}

// RefuseDrive refuses a path that has the one of these problems which matters in a bucket too.
func RefuseDrive(path string) error {
	if hasDrive(path) {
		return api.Invalid("rename %q, since %s", path, driveProblem)
	}
	return nil
}

// isGitsOwn reports whether git refuses to check out a path because some file system could take it for one of git's
// own.
func isGitsOwn(path string) bool {
	if !strings.ContainsAny(path, "gG") {
		return false
	}
	path = invisible.ReplaceAllString(path, "")
	return gitFolder.MatchString(path) || gitFileName.MatchString(path)
}

// pathsPerLookup is how many paths one query asks about.
const pathsPerLookup = 1000

// CheckNewPaths refuses a path that clients cannot use, unless the writer's revision has a file there already.
func (w Writer) CheckNewPaths(paths []string) error {
	doubtful := slices.DeleteFunc(slices.Clone(paths), func(path string) bool { return pathProblem(path) == "" })
	for some := range slices.Chunk(doubtful, pathsPerLookup) {
		existing, err := api.Read(w.Lookup, browsing.GetPaths{Repo: w.Repo, Rev: w.Rev, Paths: some})
		if err != nil {
			return err
		}
		for i, info := range existing {
			if !info.Entry.IsFile() {
				return unusablePath(some[i])
			}
		}
	}
	return nil
}

func unusablePath(path string) error {
	return api.Invalid("rename %q, since %s", path, pathProblem(path))
}
