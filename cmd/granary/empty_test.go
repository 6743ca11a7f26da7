package main

import (
	"strings"
	"testing"
)

func TestAnEmptyArgumentIsRefused(t *testing.T) {
	for line, refused := range map[string]bool{
		"push|lab/model||--delete|*":      true,
		"push|lab/model|out|--exclude|":   true,
		"push|lab/model|out|--revision=":  true,
		"release|lab/model|prod||--wait":  true,
		"token|create|ann|--scope|":       true,
		"push|lab/model|--base||":         true,
		"push|lab/model|out|--base|":      false,
		"push|lab/model|--base=|out":      false,
		"push|lab/model|out|--message=x=": false,
		"push|lab/model|lr=":              false,
	} {
		if err := refuseEmpty(strings.Split(line, "|")); (err != nil) != refused {
			t.Errorf("%s gave %v", line, err)
		}
	}
}

func TestTheRefusalOfAnEmptyArgumentQuotesNoOther(t *testing.T) {
	if err := refuseEmpty([]string{"webhook", "add", "--secret", "hunter2", ""}); err == nil || strings.Contains(err.Error(), "hunter2") {
		t.Errorf("got %v", err)
	}
}
