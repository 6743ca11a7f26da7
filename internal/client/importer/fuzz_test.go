package importer

import (
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"granary/internal/client/hubcall"
	"granary/internal/format/gitobj"
)

// source is a hub that gives the same answers in turn, whatever it is asked.
type source struct {
	t       *testing.T
	answers []string
	link    string
}

func (s *source) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Host != "source.test" || !strings.HasPrefix(r.URL.Path, "/api/models/ann/model/") {
		s.t.Errorf("the token was sent to %s", r.URL)
	}
	if len(s.answers) == 0 {
		return &http.Response{StatusCode: http.StatusNotFound, Body: http.NoBody}, nil
	}
	body := io.NopCloser(strings.NewReader(s.answers[0]))
	s.answers = s.answers[1:]
	return &http.Response{StatusCode: http.StatusOK, Header: http.Header{"Link": {s.link}}, Body: body}, nil
}

func FuzzSource(f *testing.F) {
	a, b := strings.Repeat("a", 40), strings.Repeat("b", 40)
	f.Add(`{"sha":"`+a+`","gated":"auto"}`+"\n"+`{"branches":[{"name":"main","targetCommit":"`+a+`"}],"tags":[{"name":"v/1","targetCommit":"c"}]}`+"\n"+
		`{"sha":"`+b+`","lastModified":"2024-01-02T03:04:05.000Z"}`+"\n"+`[{"type":"file","path":"f","size":1,"oid":"`+a+`"}]`+"\n[]", `<https://other.test/?cursor=1>; rel="next"`)
	f.Fuzz(func(t *testing.T, answers, link string) {
		j := &Job{Tags: true, From: &hubcall.Client{Endpoint: "http://source.test", Type: "model", Repo: "ann/model", Token: func() string { return "token" },
			HTTP: &http.Client{Transport: &source{t, strings.Split(answers, "\n"), link}}}}
		want, err := j.selectCommits(t.Context())
		if err != nil {
			return
		}
		for _, refs := range []map[string]string{want.Branches, want.Tags} {
			for name, commit := range refs {
				if !gitobj.IsOid(commit) || !slices.Contains(want.commits, commit) {
					t.Fatalf("%q is to name %q, which is not among %q", name, commit, want.commits)
				}
			}
		}
		if last := want.commits[len(want.commits)-1]; last != want.Branches["main"] {
			t.Fatalf("the last commit is %s, in %+v", last, want)
		}
		_, _ = j.From.Files(t.Context(), want.commits[0]) // the source checks where the links lead
	})
}
