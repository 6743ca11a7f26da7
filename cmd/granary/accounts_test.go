package main

import (
	"strings"
	"testing"
)

func TestATokenThatWouldExpireAtOnceIsRefused(t *testing.T) {
	t.Setenv("HF_ENDPOINT", "http://hub.invalid")
	t.Setenv("HF_TOKEN", "token")
	for flag, refused := range map[string]bool{"": false, "--expires=1s": false, "--expires=0s": true, "--expires=-1h": true} {
		if _, err := newParser(t.Context()).Parse(strings.Fields("token create ann " + flag)); (err != nil) != refused {
			t.Errorf("%q gave %v", flag, err)
		}
	}
}
