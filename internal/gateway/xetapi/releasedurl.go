package xetapi

import (
	"time"

	"granary/internal/catalog"
	"granary/internal/clock"
	"granary/internal/format/bundle"
	"granary/internal/gateway/api"
)

// releasedPass is what the first release signs into a URL's path. During an upgrade
// either release may be given the other's URLs, so ours carry one too until the
// cluster's version has risen.
type releasedPass struct {
	_       struct{} `cbor:",toarray"`
	Expires int64
	Ref     bundle.Ref
	Ranges  []byteRange
	Of      releasedSource
}

type releasedSource struct {
	_    struct{} `cbor:",toarray"`
	Repo catalog.RepoID
	File catalog.SHA256
	// Terms is a digest of the file's terms. A gateway of the first release answers 403 only if it
	// matches the file's, so it is left zero.
	Terms uint64
}

// releasedPassLifetime is short because a released gateway checks no access.
const releasedPassLifetime = time.Hour

func (p urlPass) forReleasedGateway() releasedPass {
	old := releasedPass{Expires: clock.Now().Add(releasedPassLifetime).Unix(), Ref: p.Ref,
		Of: releasedSource{Repo: p.Holder.Repo, File: p.File}}
	for _, s := range p.Spans {
		old.Ranges = append(old.Ranges, byteRange{From: s.From, To: s.To})
	}
	return old
}

func (old releasedPass) upgraded() urlPass {
	p := urlPass{Expires: old.Expires, Holder: api.Admission{Repo: old.Of.Repo}, File: old.Of.File, Ref: old.Ref, released: true, releasedPath: true}
	for _, r := range old.Ranges {
		p.Spans = append(p.Spans, chunkRange{From: r.From, To: r.To})
	}
	return p
}
