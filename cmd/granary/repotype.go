package main

import (
	"errors"
	"strings"

	"granary/internal/catalog/repos"
)

// repoType is embedded by commands that name a repository.
type repoType struct {
	RepoType *repos.RepoType `enum:"model,dataset" help:"model (the default) or dataset."`
}

func (r repoType) split(path string) (repos.RepoType, string) {
	if kind, name := repos.SplitPath(path); kind != repos.Model {
		return kind, name
	}
	if r.RepoType == nil {
		return repos.Model, path
	}
	return *r.RepoType, path
}

// checkOneRepo refuses a type, by the flag or by a path such as datasets/lab, unless the path is that of one repository.
// What a command does for a whole owner, or for the whole hub, it does to models and datasets alike.
func (r repoType) checkOneRepo(path string) error {
	if _, name := r.split(path); (r.RepoType != nil || name != path) && !strings.Contains(name, "/") {
		return errors.New("a type of repository goes only with one repository, such as lab/corpus: without one, this command covers models and datasets alike")
	}
	return nil
}

// These are the commands that may name an owner, or nothing, in place of a repository. Kong calls Validate before Run.

func (s scope) Validate() error      { return s.checkOneRepo(s.Name) }
func (c *retainCmd) Validate() error { return c.checkOneRepo(c.Repo) }
func (c *importCmd) Validate() error { return c.checkOneRepo(c.Source) }
func (c *auditCmd) Validate() error  { return c.checkOneRepo(c.Repo) }
func (c *undoList) Validate() error  { return c.checkOneRepo(c.Repo) }
