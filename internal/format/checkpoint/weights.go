package checkpoint

// This file says which files are a model's weights.

import (
	"path"
	"regexp"
	"strings"
)

var (
	shardNumber = regexp.MustCompile(`-(\d+)-of-(\d+)`)
	digits      = regexp.MustCompile(`\d+`)
	// Both patterns capture the name of some weights, and the variant that the name of their index may have.
	safetensorsName = regexp.MustCompile(`^(.+)\.safetensors(?:\.index(\.\w+)?\.json)?$`)
	pickleName      = regexp.MustCompile(`^(?:pytorch_)?(.*(?:model|weights|adapter|lora|learned_embeds).*)\.bin(?:\.index(\.\w+)?\.json)?$`)
	// onnxData matches the files in which ONNX keeps the tensors of a large model.
	onnxData = regexp.MustCompile(`\.onnx[._]data(_\d+)?$`)
	// Trainers save these beside the weights and in the same formats, but nothing loads them to serve a model.
	// The whole name must say so, since a model can be called sql-optimizer-7b.
	trainingStateName = regexp.MustCompile(`(^|/)(optim(izer)?(_\d+)?/[^/]+|[^/]*_optim_states\.pt|` +
		`(optim|optimizer|scheduler|scaler|training_args|(opt|rng|random|recipe|train|training|trainer)_states?)([._-](states?|rank|shard|of|pt|(rank)?\d+))*\.\w+)$`)
	adapterName = regexp.MustCompile(`(?i)adapter|lora`)
)

// ending says what is known of the files that end in one way.
type ending struct {
	// isAskedFor says that they are weights, which a loader opens only if it is asked for that format.
	isAskedFor bool
	isTorch    bool // torch.save writes them, for a model or for an export
}

// endings lists the formats in which tensors are saved, besides the usual two.
var endings = map[string]ending{
	".pt": {true, true}, ".pth": {true, true}, ".ckpt": {true, true}, distributedShard: {isAskedFor: true}, ".gguf": {isAskedFor: true},
	".ggml": {isAskedFor: true}, ".onnx": {isAskedFor: true}, ".h5": {isAskedFor: true}, ".keras": {isAskedFor: true}, ".msgpack": {isAskedFor: true},
	".npz": {isAskedFor: true}, ".tflite": {isAskedFor: true}, ".nemo": {isAskedFor: true}, ".pdparams": {isAskedFor: true},
}

// IsSafetensors reports whether a path ends like a file whose header lists its tensors.
func IsSafetensors(name string) bool { return strings.EqualFold(path.Ext(name), ".safetensors") }

// weightsSuffix ends the name of each family of weights in the usual formats. No path can contain it, so such a name is
// never that of another family.
const weightsSuffix = "\x00"

// Family returns the name of a file's family: the names that a loader takes for the same thing. A file and its numbered
// forms, such as model-00001-of-00002.safetensors, are one family. So are weights in the two usual formats, safetensors
// and PyTorch's .bin, and their index.
func Family(name string) string {
	dir, base := path.Split(name)
	base = shardNumber.ReplaceAllString(base, "")
	for _, pattern := range []*regexp.Regexp{safetensorsName, pickleName} {
		if match := pattern.FindStringSubmatch(base); match != nil {
			return dir + match[1] + match[2] + weightsSuffix
		}
	}
	return dir + base
}

// UsualFormat is the Format of the weights that a loader opens unless it is asked for others.
const UsualFormat = "safetensors or bin"

// Format returns the format of a file of weights, or "" for any other file, an index included.
func Format(name string) string {
	switch {
	case path.Ext(name) == ".json" || trainingStateName.MatchString(name):
		return ""
	case strings.HasSuffix(Family(name), weightsSuffix):
		return UsualFormat
	case endings[path.Ext(name)].isAskedFor:
		return path.Ext(name)
	}
	return onnxData.FindString(name)
}

// IsWeights reports whether a file is by its name the weights of a model or an adapter, or a shard of them.
func IsWeights(name string) bool { return Format(name) != "" }

// ChangesAtEachStep reports whether a file is by its name a trainer's state, and not just its arguments.
func ChangesAtEachStep(name string) bool {
	return trainingStateName.MatchString(name) && !strings.Contains(name, "training_args")
}

// IsAdapter reports whether weights are by their name an addition to a model, and not a model.
func IsAdapter(name string) bool { return adapterName.MatchString(path.Base(name)) }

// ShardSet returns what the names of a file's shards have in common, which is all but their numbers.
func ShardSet(name string) string { return shardNumber.ReplaceAllString(name, "-of-") }
