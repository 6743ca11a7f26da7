package e2e

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"granary/bench/checkpoint"
	"granary/test/cluster"
)

// BenchmarkPullCost prints what one server receives, and the CPU time that it spends,
// beside `hf download`. It needs about 25 GB of temporary space.
func BenchmarkPullCost(b *testing.B) {
	const size, files = 1e9, 4
	c := cluster.New(b, cluster.Options{})
	for _, change := range []checkpoint.Change{checkpoint.Tensors, checkpoint.Rows, checkpoint.Layout, checkpoint.Everything} {
		name, ours, stock := "admin/"+string(change), c.Client(cluster.Current), c.Client(cluster.Current)
		old := checkpoint.New(rand.Uint64(), size, files)
		must(b, upload(c.Client(cluster.Current), name, old))
		must(b, ours.PullCommand(b.Context(), name).Run())
		_, err := stock.HF("download", name)
		must(b, err)
		next := old.Next(change)
		must(b, upload(c.Client(cluster.Current), name, next))
		_, err = c.Await(cluster.Drained)
		must(b, err)

		cost := func(cmd *exec.Cmd) string {
			before := metric(b, c.Nodes("gateway"), "granary_gateway_sent_bytes_total")
			must(b, cmd.Run())
			sent := metric(b, c.Nodes("gateway"), "granary_gateway_sent_bytes_total") - before
			cpu := cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
			return fmt.Sprintf("%.2f MB, %.2f CPU s/GB", sent/1e6, cpu.Seconds()/(float64(next.Size())/1e9))
		}
		oursCost := cost(ours.PullCommand(b.Context(), name))
		stockCost := cost(stock.Command(b.Context(), "hf", "download", name))
		fmt.Printf("%s: %.2f MB changed, in %.2f MB of new chunks; granary pull %s; hf download %s\n", change,
			float64(next.Changed)/1e6, float64(chunksLacking(contentsOf(b, next), contentsOf(b, old)))/1e6, oursCost, stockCost)
		must(b, errors.Join(os.RemoveAll(ours.Home), os.RemoveAll(stock.Home)))
	}
}

// BenchmarkPatchCost is BenchmarkPullCost for real weights. GRANARY_CHECKPOINTS names a folder that
// bench/finetune has filled.
func BenchmarkPatchCost(b *testing.B) {
	dir := os.Getenv("GRANARY_CHECKPOINTS")
	if dir == "" {
		b.Skip("GRANARY_CHECKPOINTS is not set")
	}
	c := cluster.New(b, cluster.Options{})
	for _, pair := range [][2]string{{"base", "last-layers-100"}, {"base", "lora-100"}, {"base", "full-10"}, {"base", "full-100"},
		{"base", "full-1000"}, {"full-900", "full-1000"}} {
		name, holder, fresh := "admin/"+pair[0]+"-to-"+pair[1], c.Client(cluster.Current), c.Client(cluster.Current)
		publish := func(version string) float64 {
			path := filepath.Join(dir, version+".safetensors")
			_, err := c.Client(cluster.Current).HF("upload", name, path, "model.safetensors")
			must(b, err)
			info, err := os.Stat(path)
			must(b, err)
			return float64(info.Size())
		}
		publish(pair[0])
		must(b, holder.PullCommand(b.Context(), name).Run())
		size := publish(pair[1])
		cost := func(server *cluster.Client) string {
			sent := metric(b, c.Nodes("gateway"), "granary_gateway_sent_bytes_total")
			spent := metric(b, c.Nodes("gateway"), "process_cpu_seconds_total")
			cmd := server.PullCommand(b.Context(), name)
			must(b, cmd.Run())
			sent = metric(b, c.Nodes("gateway"), "granary_gateway_sent_bytes_total") - sent
			spent = metric(b, c.Nodes("gateway"), "process_cpu_seconds_total") - spent
			cpu := cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
			must(b, os.RemoveAll(server.Home))
			return fmt.Sprintf("%.3f of the size, CPU s/GB %.1f here and %.1f at the gateway", sent/size, cpu.Seconds()/size*1e9, spent/size*1e9)
		}
		fmt.Printf("%s: with nothing %s; with the base %s\n", name, cost(fresh), cost(holder))
	}
}
