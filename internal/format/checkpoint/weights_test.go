package checkpoint

import (
	"strings"
	"testing"
)

func TestATrainersStateIsToldFromWeightsByItsWholeName(t *testing.T) {
	for want, names := range map[bool]string{
		true: "sql-optimizer-7b.safetensors optimizer-7b.Q4_K_M.gguf scaler-net.onnx rng.pt sql-optimizer/model.safetensors learned_embeds.bin",
		false: "optimizer.pt step-1/optimizer.safetensors optimizer_0.pt scheduler.pt rng_state_3.pth random_states_0.pt opt_state.msgpack " +
			"recipe_state.pt optimizer/rank0.pt zero_pp_rank_0_mp_rank_00_optim_states.pt training_args.bin val/embeds.bin",
	} {
		for name := range strings.FieldsSeq(names) {
			if IsWeights(name) != want {
				t.Errorf("%s is weights: %t", name, !want)
			}
		}
	}
}
