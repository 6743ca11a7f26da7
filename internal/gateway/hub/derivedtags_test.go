package hub_test

import (
	"strings"
	"testing"

	"granary/internal/gateway/hub/hubtest"
)

func TestASearchByADerivedTagIsAnsweredFromCardsOrRefused(t *testing.T) {
	r := newRig(t)
	r.CommitLines(hubtest.File("README.md", []byte("---\ntags: [gguf]\n---\n")))
	for _, search := range []string{"models?filter=safetensors", "models?filter=gguf&filter=base_model:finetune:a/b", "datasets?filter=format:csv"} {
		r.Want(501, "ann", "GET /api/"+search, "")
	}
	r.Want(200, "ann", "GET /api/models?filter=unused", "")
	if a := r.Want(200, "ann", "GET /api/models?filter=gguf", ""); !strings.Contains(a.Body, "ann/model") {
		t.Errorf("the listing is %s", a.Body)
	}
}
