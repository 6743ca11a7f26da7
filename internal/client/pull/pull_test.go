package pull

import (
	"net/http"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"

	"granary/internal/client/hubcall"
	"granary/internal/client/pull/folder"
	"granary/internal/format/recipe"
)

type absentHub struct{}

func (absentHub) RoundTrip(*http.Request) (*http.Response, error) { return nil, syscall.ECONNREFUSED }

func pullerOfAbsentHub() *Puller {
	return &Puller{Revision: "main", Hub: &hubcall.Client{Endpoint: "http://hub.test", Type: "model", Repo: "a/b",
		Token: func() string { return "" }, HTTP: &http.Client{Transport: absentHub{}}}}
}

func TestAnOutageWhileAskingAboutLocalFilesDoesNotEndAPull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		try, files := &pullTry{Puller: pullerOfAbsentHub()}, []folder.Base{{ETag: strings.Repeat("a", 64)}}
		if recipes, err := try.fetchRecipes(t.Context(), recipe.Request{Local: true}, files); err != nil || len(recipes) != 1 {
			t.Errorf("asking about a local file gave %v, %v", recipes, err)
		}
		if _, err := try.fetchRecipes(t.Context(), recipe.Request{}, files); err == nil {
			t.Error("the pull went on without the recipe of a file that it needs")
		}
	})
}

func TestAURLIsNotTakenForAFolder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := pullerOfAbsentHub()
		p.CacheDir = "s3:/bucket/hub" // as HF_HOME=s3://bucket gives
		if _, err := p.Pull(t.Context()); err == nil || !strings.Contains(err.Error(), "is a URL") {
			t.Errorf("the pull gave %v", err)
		}
	})
}

func TestAPullOfABucketSaysWhatToUse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := pullerOfAbsentHub()
		p.Hub.Type = "bucket"
		if _, err := p.Pull(t.Context()); err == nil || !strings.Contains(err.Error(), "hf sync hf://buckets/a/b") {
			t.Errorf("the pull gave %v", err)
		}
	})
}
