package repowrite

import (
	"bytes"
	"encoding/json"
	"regexp"
	"slices"
	"strings"

	"granary/internal/catalog/files"
	"granary/internal/catalog/repos"
	"granary/internal/gateway/api"
)

// FirstFile is a file that a request to create a repository brings along.
type FirstFile struct {
	Path     string `json:"path"`
	Content  string `json:"content"`
	Encoding string `json:"encoding"`
}

var licensePattern = regexp.MustCompile(`^\w[\w.+-]{0,79}$`)

// FirstCommitBody returns the body of the commit that a new repository is to start with, or nil if it needs none. A
// license becomes a README, unless the files include one. It refuses whatever that commit would refuse, so that a bad
// request creates no repository.
func FirstCommitBody(t repos.RepoType, fileList []FirstFile, license string) ([]byte, error) {
	if license != "" && !slices.ContainsFunc(fileList, func(f FirstFile) bool { return f.Path == repos.CardPath }) {
		if !licensePattern.MatchString(license) {
			return nil, api.Invalid("%.80q is not the name of a license, such as mit or apache-2.0", license)
		}
		fileList = append(fileList, FirstFile{Path: repos.CardPath, Content: "---\nlicense: " + license + "\n---\n"})
	}
	if len(fileList) == 0 {
		return nil, nil
	}
	var body bytes.Buffer
	lines, paths := json.NewEncoder(&body), map[string]bool{}
	// Writing to a Buffer cannot fail.
	_ = lines.Encode(map[string]any{"key": "header", "value": map[string]any{"summary": "Add the first files"}})
	for _, f := range fileList {
		_ = lines.Encode(map[string]any{"key": "file", "value": f})
		paths[f.Path] = true
	}
	trial := commitBody{kind: t, store: func([][]byte) ([]files.FileInfo, error) { return nil, nil }}
	if err := trial.read(bytes.NewReader(body.Bytes())); err != nil {
		return nil, err
	}
	for _, f := range fileList {
		if pathProblem(f.Path) != "" {
			return nil, unusablePath(f.Path)
		}
		for folder := f.Path; strings.Contains(folder, "/"); {
			if folder = folder[:strings.LastIndexByte(folder, '/')]; paths[folder] {
				return nil, api.Invalid("%q cannot be both a file and a folder", folder)
			}
		}
	}
	if license != "" && !slices.Contains(trial.cmd.Card.Tags, "license:"+license) {
		return nil, api.Invalid("the metadata in %s must say `license: %.80s`, or the request must name no license", repos.CardPath, license)
	}
	return body.Bytes(), nil
}

// CommitFirst commits a body from FirstCommitBody to the writer's repository, which has just been created as repo.
func (w Writer) CommitFirst(repo repos.Repo, lines []byte) error {
	body := w.newCommitBody(repo.Type)
	err := body.read(bytes.NewReader(lines))
	if err == nil {
		_, err = w.Commit(body.cmd)
	}
	if err != nil {
		e := api.Explain(err)
		return api.Errorf(e.Status, "%s was created, but its files may not have been committed, so upload them: %s", repo.Name, e.Message)
	}
	return nil
}
