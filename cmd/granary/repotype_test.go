package main

import (
	"strings"
	"testing"
)

func TestARepositoryTypeIsRefusedWhereItWouldBeIgnored(t *testing.T) {
	t.Setenv("HF_ENDPOINT", "http://hub.invalid")
	t.Setenv("HF_TOKEN", "token")
	parse := func(line string) error {
		_, err := newParser(t.Context()).Parse(strings.Fields(line))
		return err
	}
	for all, one := range map[string]string{
		"retain lab --last 1":                  "retain lab/corpus --last 1",
		"protect add lab --tag v*":             "protect add lab/corpus --tag v*",
		"protect remove lab --tag v*":          "protect remove lab/corpus --tag v*",
		"protect list lab":                     "protect list lab/corpus",
		"import lab --from http://old.invalid": "import lab/corpus --from http://old.invalid",
		"audit":                                "audit --repo lab/corpus",
		"undo list":                            "undo list lab/corpus",
	} {
		for _, flag := range []string{" --repo-type dataset", " --repo-type model"} {
			if err := parse(all + flag); err == nil || !strings.Contains(err.Error(), "only with one repository") {
				t.Errorf("granary %s: %v", all+flag, err)
			}
			if err := parse(one + flag); err != nil {
				t.Errorf("granary %s: %v", one+flag, err)
			}
		}
		if err := parse(all); err != nil {
			t.Errorf("granary %s: %v", all, err)
		}
	}
	if parse("import datasets/lab --from http://old.invalid") == nil {
		t.Error("an import of only an owner's datasets was accepted")
	}
	if parse("retain lab/corpus --repo-type space") == nil {
		t.Error("an unknown type was accepted")
	}
}
