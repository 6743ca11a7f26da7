package hub_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"granary/internal/client/hubapi"
	"granary/internal/gateway/hub/hubtest"
	"granary/internal/gateway/memory"
	"granary/internal/must"
)

func TestEveryRankIsToldOfAGatewaysRefusal(t *testing.T) {
	r := newRig(t)
	asJSON := func(value any) string { return string(must.Get(json.Marshal(value))) }
	var senders [2]hubapi.Sender
	var state hubapi.PartState
	for part := range senders {
		senders[part] = hubapi.Sender{Step: "1", Part: part, ID: []byte{byte(part + 1)}}
		header := asJSON(hubapi.PartHeader{Sender: senders[part], Parts: 2})
		var files strings.Builder
		for i := range 4000 {
			files.WriteString(hubtest.File(fmt.Sprint(part, "/", i), []byte{}))
		}
		state = hubtest.Decode[hubapi.PartState](r.Want(http.StatusOK, "ann", fmt.Sprint("POST ", hubtest.Model, "/part/main?header=", len(header)), header+hubtest.Header+files.String()))
	}
	// Whichever answers last has a gateway that is too small to join the parts.
	statuses := make(chan int)
	for _, sender := range senders {
		go func() {
			status, answer := http.StatusOK, asJSON(hubapi.PartWait{Sender: sender, Confirm: state.Call})
			for waits := 0; status == http.StatusOK && waits < 6; waits++ {
				status = r.sendSlowly(memory.NewBudget(2<<20), "POST "+hubtest.Model+"/part-wait/main", answer, "", func() {})
			}
			statuses <- status
		}()
	}
	if first, second := <-statuses, <-statuses; first != http.StatusBadRequest || second != http.StatusBadRequest {
		t.Errorf("the ranks got %d and %d", first, second)
	}
}
