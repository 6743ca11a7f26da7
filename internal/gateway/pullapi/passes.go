package pullapi

// A trainer may squash its history, or have retention take a checkpoint, while servers are still pulling it, or before
// they have used it as the next patch's base. The bytes stay for the grace anyway. So with each recipe a caller gets a pass,
// which lets that token go on reading that file through these routes for passLife.
//
// A pass gives no access to the repository, which each request still needs. A user's purge in the repository voids all
// its passes, and a file that is read by a pass gets no new one.

import (
	"crypto/subtle"
	"fmt"
	"slices"
	"strings"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/clock"
	"granary/internal/format/recipe"
	"granary/internal/gateway/api"
	"granary/internal/gateway/signed"
	"granary/internal/rpc"
)

const passLife = 6 * time.Hour

// pass is what is signed. Its text has only the start of the SHA-256, Seen, Until and the signature.
type pass struct {
	Holder api.Admission
	File   catalog.SHA256
	// Seen is Versions.Data when the file was found. Unlike the last command it seldom changes, so that a fleet's passes
	// share their answers from the catalog.
	Seen  uint64
	Until int64 // in Unix seconds
}

const passForm = "%x.%x.%s"

// GivePasses makes the server give out passes, and honour them.
func (s *Server) GivePasses(secret *rpc.Signing) {
	s.passes = new(signed.New[pass](secret, "pull pass"))
}

// passesFor returns a pass for each of the files that is committed in the request's repository, if the caller has a token.
func (c *call) passesFor(names []string) string {
	versions, err := c.Cluster.Versions(c.Request.Context())
	if err != nil || c.passes == nil || c.caller.ID == 0 {
		return ""
	}
	var texts []string
	for _, name := range names {
		sum, _ := api.ParseSHA256(name)
		if _, err := api.Stable(c.Lookup, files.GetFile{Repo: c.repo.ID, SHA256: sum}); err == nil {
			texts = append(texts, recipe.PassPrefix(name)+c.signPass(sum, versions.Data))
		}
	}
	return strings.Join(texts, ",")
}

func (c *call) signPass(sum catalog.SHA256, seen uint64) string {
	p := pass{api.NewAdmission(c.Request, c.caller, c.repo), sum, seen, clock.Now().Add(passLife).Unix()}
	return fmt.Sprintf(passForm, p.Seen, p.Until, c.passes.Names(p)[0])
}

// checkPass fails unless the text is one that signPass has given to this caller for the file, and has not expired.
func (c *call) checkPass(sum catalog.SHA256, text string) (seen uint64, _ error) {
	p := pass{Holder: api.NewAdmission(c.Request, c.caller, c.repo), File: sum}
	var signature string
	_, malformed := fmt.Sscanf(text, passForm, &p.Seen, &p.Until, &signature)
	matches := func(right string) bool { return subtle.ConstantTimeCompare([]byte(right), []byte(signature)) == 1 }
	if malformed != nil || c.passes == nil || clock.Now().Unix() > p.Until ||
		!slices.ContainsFunc(c.passes.Names(p), matches) {
		return 0, catalog.Refuse(catalog.NotFound, "the request has no pass for the file")
	}
	return p.Seen, nil
}

// givenUpFile finds a file that the request's repository no longer has, if the request has a pass for it.
func (c *call) givenUpFile(sum catalog.SHA256) (files.Located, error) {
	_, text, _ := strings.Cut(","+c.Request.URL.Query().Get(recipe.PassesParameter), ","+recipe.PassPrefix(sum.String()))
	text, _, _ = strings.Cut(text, ",")
	seen, err := c.checkPass(sum, text)
	if err != nil {
		return files.Located{}, err
	}
	return api.Stable(c.Lookup, files.GetGivenUpFile{Repo: c.repo.ID, SHA256: sum, Seen: seen})
}
