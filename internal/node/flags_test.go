package node

import "testing"

func TestSizesThatCouldBeMisreadAreRefused(t *testing.T) {
	for text, want := range map[string]Size{"0": 0, "1000": 1000, "512MiB": 512 << 20, "4GB": 4e9, "4gb": 4e9, "100kB": 1e5,
		"1.5TB": 15e11, "1.5 GB": 15e8, "12.5MB": 125e5, "0.125GiB": 128 << 20, "2G": 2e9, "7 B": 7} {
		var got Size
		if err := got.UnmarshalText([]byte(text)); err != nil || got != want {
			t.Errorf("%q became %d, %v", text, got, err)
		}
	}
	for _, text := range []string{"", "1,5GB", "1,500GB", "1,000", ",5GB", "1.500GB", "1.000.000", "1.5", "0.5B", "1 5GB",
		"100Mb", "1Gib", "-1GB", "1e3", "GB", "1GB2", "9999EB", "5GBs"} {
		var got Size
		if got.UnmarshalText([]byte(text)) == nil {
			t.Errorf("%q became %d", text, got)
		}
	}
}
