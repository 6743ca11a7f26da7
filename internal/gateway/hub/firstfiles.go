package hub

import (
	"bytes"
	"encoding/json"
	"regexp"
	"slices"
	"strings"

	"granary/internal/catalog"
	"granary/internal/gateway/api"
)

// firstFile is a file that a request to create a repository brings along.
type firstFile struct {
	Path     string `json:"path"`
	Content  string `json:"content"`
	Encoding string `json:"encoding"`
}

var licensePattern = regexp.MustCompile(`^\w[\w.+-]{0,79}$`)

// firstCommit returns the body of the commit that a new repository is to start with, or nil if it
// needs none. It refuses whatever that commit would refuse, so that a bad request creates nothing.
func firstCommit(t catalog.RepoType, files []firstFile, license string) ([]byte, error) {
	if license != "" && !slices.ContainsFunc(files, func(f firstFile) bool { return f.Path == catalog.CardPath }) {
		if !licensePattern.MatchString(license) {
			return nil, api.Invalid("%.80q is not the name of a license, such as mit or apache-2.0", license)
		}
		files = append(files, firstFile{Path: catalog.CardPath, Content: "---\nlicense: " + license + "\n---\n"})
	}
	if len(files) == 0 {
		return nil, nil
	}
	var body bytes.Buffer
	lines, paths := json.NewEncoder(&body), map[string]bool{}
	_ = lines.Encode(object{"key": "header", "value": object{"summary": "Add the first files"}}) // a Buffer takes everything
	for _, f := range files {
		_ = lines.Encode(object{"key": "file", "value": f})
		paths[f.Path] = true
	}
	trial := commitBody{kind: t, store: func([][]byte) ([]catalog.FileInfo, error) { return nil, nil }}
	if err := trial.read(bytes.NewReader(body.Bytes())); err != nil {
		return nil, err
	}
	for _, f := range files {
		for folder := f.Path; strings.Contains(folder, "/"); {
			if folder = folder[:strings.LastIndexByte(folder, '/')]; paths[folder] {
				return nil, api.Invalid("%q cannot be both a file and a folder", folder)
			}
		}
	}
	if license != "" && !slices.Contains(trial.cmd.Card.Tags, "license:"+license) {
		return nil, api.Invalid("the metadata in %s must say `license: %.80s`, or the request must name no license", catalog.CardPath, license)
	}
	return body.Bytes(), nil
}

// commitFirst commits a body from firstCommit to a repository that has just been created.
func (c *call) commitFirst(repo catalog.Repo, lines []byte) error {
	c.repo = repo
	body := c.newCommitBody(catalog.MakeCommit{User: c.caller.ID, Repo: repo.ID})
	err := body.read(bytes.NewReader(lines))
	if err == nil {
		_, err = withFiles(c, body.cmd, body.sums())
	}
	if err != nil {
		e := api.Explain(err)
		return api.Errorf(e.Status, "%s was created, but its files may not have been committed, so upload them: %s", repo.Name, e.Message)
	}
	return nil
}
