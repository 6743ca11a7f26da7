package hub_test

import (
	"strings"
	"testing"

	"granary/internal/gateway/hub/hubtest"
)

func TestAPushOfDatasetsMustSayWhetherItWantsAPrivateRepository(t *testing.T) {
	const push = "datasets/5.2.0; hf_hub/2.9.0; python/3.11.7"
	r := newRig(t)
	r.User("bob")
	info := func(status int, token, name, agent string) string {
		t.Helper()
		return hubtest.Decode[struct{ ID string }](r.Want(status, token, "GET /api/datasets/"+name, "", "User-Agent", agent)).ID
	}
	create := func(status int, token, name, more string) string {
		t.Helper()
		answer := r.Want(status, token, "POST /api/repos/create", `{"type": "dataset", "name": "`+name+`"`+more+`}`, "User-Agent", push)
		_, told, _ := strings.Cut(hubtest.Decode[struct{ URL string }](answer).URL, "/datasets/")
		return told
	}
	info(200, "ann", create(200, "ann", "old", ""), push)
	r.Want(200, "ann", "POST /api/repos/move", `{"type": "dataset", "fromRepo": "ann/old", "toRepo": "ann/Rows"}`)
	for _, name := range []string{"ann/Rows", "ann/rows", "ANN/ROWS", "ANN/rOWS"} {
		info(404, "ann", name, push)
	}
	create(200, "ann", "MNIST", "")
	create(200, "ann", "cifar", "")
	for _, name := range []string{"ann/mnist", "ANN/mnist", "ANN/CIFAR"} {
		info(404, "ann", name, push)
	}
	create(400, "ann", "Rows", `, "visibility": "private"`)
	info(200, "ann", create(409, "ann", "Rows", ""), push)

	for token, name := range map[string]string{"ann": "ann/old", "bob": "ann/Rows"} {
		info(404, token, name, push)
		create(400, token, name, `, "visibility": "private"`)
		if told := info(200, token, create(409, token, name, ""), push); !strings.EqualFold(told, "ann/Rows") {
			t.Errorf("the push of %s to %s goes to %s", token, name, told)
		}
	}

	// None of these has a reason to create the repository.
	info(200, "ann", create(200, "ann", "secret", `, "visibility": "private"`), push)
	info(200, "ann", "ann/Rows/revision/main", push)
	for _, agent := range []string{push + "; pyarrow/22.0.0", "unknown/None; hf_hub/2.9.0"} {
		if got := info(200, "ann", "ann/Rows", agent); got != "ann/Rows" {
			t.Errorf("%s is told the name %s", agent, got)
		}
	}
}
