package hub

// push_to_hub of the datasets library asks repo_info whether its repository exists, and says whether it wants a private one only
// if the answer is no. Its private=True would so be lost on a public repository, and the rows be published. So that call is told
// that a public repository is missing. The library then asks to create it, which fails for private=True, and otherwise goes on.
// A push to a bucket does the same with bucket_info.
//
// Later in the push it calls repo_info again in the same way, and must then find the repository. By then it uses the name that it
// was last given. Names are the same in any case, so the hub gives it the name in a mixed case, and knows the later calls by that.

import (
	"net/http"
	"strings"
	"unicode"

	"granary/internal/catalog/accounts"
	"granary/internal/catalog/repos"
	"granary/internal/gateway/api"
)

// asToldToPush returns the repository with the name that an answer should give it.
func (c *call) asToldToPush(repo repos.Repo) repos.Repo {
	if !repo.Private && api.PushesDataset(c.Request, repo.Type) {
		repo.Name = mixedCase(repo.Name)
	}
	return repo
}

// askWhatPushWants refuses the repo_info with which a push to a public dataset begins. A push to a private dataset will never
// say what it wants, so one that a restore has withheld is kept private, as the push's commit would keep it anyway.
func (c *call) askWhatPushWants() (err error) {
	begins := api.PushesDataset(c.Request, c.repo.Type) && c.Request.PathValue("rev") == "" && c.name != mixedCase(c.repo.Name)
	if !begins || c.caller.MayChange() != nil {
		return nil
	}
	if c.repo, err = c.keepPrivate(c.repo); err != nil || c.repo.Private {
		return err
	}
	return &api.Error{Status: http.StatusNotFound, Code: string(repos.RepoNotFound),
		Message: c.repo.Name + " is public, so a push must first say whether it wants a private repository: run it again"}
}

// existing finds the repository that a request to create one should go on to use. A push may have been told that its dataset
// is missing, so for it that can be one which it may only read, or which has since been given another name.
func (c *call) existing(t repos.RepoType, name string) (repos.Repo, error) {
	if api.PushesDataset(c.Request, t) {
		repo, err := c.Auth.Repo(c.Request, c.caller, t, name, accounts.Read)
		if err == nil {
			err = c.Auth.CheckName(c.Request, repo, name)
		}
		return repo, err
	}
	return c.exactly(t, name, accounts.Write)
}

// mixedCase changes the case of every other letter. Changing all would give a spelling that users type, such as mit/mnist for MIT/MNIST.
func mixedCase(name string) string {
	letters := 0
	return strings.Map(func(r rune) rune {
		if !unicode.IsLetter(r) {
			return r
		}
		letters++
		switch {
		case letters%2 == 0:
			return r
		case unicode.IsUpper(r):
			return unicode.ToLower(r)
		}
		return unicode.ToUpper(r)
	}, name)
}
