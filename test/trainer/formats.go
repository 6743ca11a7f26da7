package trainer

// This file has the files that training libraries write.

import (
	"archive/zip"
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"path"
	"strings"

	"granary/internal/must"
)

// Format names the files of a checkpoint. Weights and State have one string for each rank, with spaces between its files.
type Format struct {
	Weights []string // all of these are needed to load it
	State   []string // and these too to resume from it
	Frozen  string   // weights that are needed as well, and never change
}

var formats = []Format{
	{Weights: []string{"model.safetensors"}, State: []string{"optimizer.pt trainer_state.json"}},
	{Weights: []string{"adapter_model.safetensors"}, State: []string{"adapter_optimizer.pt"}},
	{Weights: []string{"model-00001-of-00002.safetensors model.safetensors.index.json", "model-00002-of-00002.safetensors"}, State: []string{"optimizer.bin"}},
	{Weights: []string{"__0_0.distcp __0_1.distcp .metadata", "__1_0.distcp __1_1.distcp"}, State: []string{"optim/__0_0.distcp optim/.metadata", "optim/__1_0.distcp"}},
	{Weights: []string{"mp_rank_00_model_states.pt", "mp_rank_01_model_states.pt"}, State: []string{"zero_pp_rank_0_optim_states.pt", "zero_pp_rank_1_optim_states.pt"}},
	{Weights: []string{"mm_projector.bin"}, State: []string{"moments.pt"}, Frozen: "vision.safetensors"},
	{Weights: []string{"last.pth.tar"}, State: []string{"adam.pth.tar"}},
	{Weights: []string{"best_model.zip"}, State: []string{"replay_buffer.pkl"}},
	{Weights: []string{"net.params"}, State: []string{"net.states"}},
	{Weights: []string{"generator.pt"}, State: []string{"generator_optimizer.pt"}},
}

// Written is a file with its bytes, which are valid in the format that its name promises unless it was cut.
type Written struct {
	Path, Content string
	Note          string // tells this version from the others in a history that is printed
}

// IsLarge reports whether retention can take the file.
func (w Written) IsLarge() bool { return path.Ext(w.Path) != ".json" }

// write makes a file of about the given size. An index names the shards that are given.
func write(name, note string, size int, shards []string) Written {
	var out bytes.Buffer
	payload := fmt.Sprintf("%-*s", size, name+" "+note)
	switch ending := path.Ext(name); {
	case strings.HasSuffix(name, ".index.json"):
		tensors := map[string]string{}
		for i, shard := range shards {
			tensors[fmt.Sprint("layer", i)] = shard
		}
		out.Write(must.Get(json.Marshal(map[string]any{"weight_map": tensors})))
	case ending == ".json":
		fmt.Fprintf(&out, "%q", note)
	case ending == ".metadata":
		text := strings.Join(shards, " ") + " " + note
		fmt.Fprintf(&out, "\x80\x02V%s\n.", text) // a pickle of one string
	case ending == ".safetensors":
		header := fmt.Sprintf(`{"w":{"dtype":"U8","shape":[%d],"data_offsets":[0,%[1]d]}}`, len(payload))
		out.Write(binary.LittleEndian.AppendUint64(nil, uint64(len(header))))
		out.WriteString(header + payload)
	case isOpaque(name):
		out.WriteString(payload)
	default:
		archive := zip.NewWriter(&out)
		must.Get(must.Get(archive.CreateHeader(&zip.FileHeader{Name: "data"})).Write([]byte(payload)))
		_ = archive.Close() // Writing to memory cannot fail.
	}
	return Written{name, out.String(), note}
}

// isOpaque reports whether nothing in a file says how long it should be.
func isOpaque(name string) bool {
	switch path.Ext(name) {
	case ".pkl", ".params", ".states", ".mp4":
		return true
	}
	return false
}

// cut leaves so many hundredths of a file. An opaque one loses at least half, since nobody could tell that it lacks a little.
func (w Written) cut(hundredths int) Written {
	if isOpaque(w.Path) {
		hundredths = min(hundredths, 50)
	}
	return Written{w.Path, w.Content[:len(w.Content)*hundredths/100], fmt.Sprintf("%s(cut to %d%%)", w.Note, hundredths)}
}
