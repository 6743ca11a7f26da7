package hub_test

import (
	"strings"
	"testing"

	"granary/internal/gateway/hub/hubtest"
)

func TestPathsInfoTakesTheMostPathsInTheStockClientsForm(t *testing.T) {
	form := strings.Repeat("paths=a&", 10_000) + "expand=False"
	newRig(t).Want(200, "ann", "POST "+hubtest.Model+"/paths-info/main", form, "Content-Type", "application/x-www-form-urlencoded")
}
