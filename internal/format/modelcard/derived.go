package modelcard

import (
	"slices"
	"strings"
)

// The public Hub makes these tags from a repository's files, or from parts of its card that tagFields leaves out.
var (
	derivedTags     = strings.Fields("safetensors gguf onnx pytorch tf jax tflite coreml openvino rust joblib tensorboard")
	derivedPrefixes = strings.Fields(`base_model:finetune: base_model:adapter: base_model:quantized: base_model:merge:
		format: modality: library: annotations_creators: language_creators: source_datasets: arxiv: doi: region:`)
)

// IsDerivedTag reports whether the public Hub can give a repository a tag that its Summary lacks.
func IsDerivedTag(tag string) bool {
	return slices.Contains(derivedTags, tag) || slices.ContainsFunc(derivedPrefixes, func(prefix string) bool { return strings.HasPrefix(tag, prefix) })
}
