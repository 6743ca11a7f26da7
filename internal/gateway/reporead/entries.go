package reporead

import (
	"path"
	"strings"

	"granary/internal/catalog/repos/trees"
)

// ETag identifies a file's content, and is the name under which the stock client caches it.
func ETag(e trees.TreeEntry) string {
	if e.Kind == trees.Large {
		return e.SHA256.String()
	}
	return e.Oid.String()
}

// imageTypes lists the formats that a model card can show.
var imageTypes = map[string]string{
	".png": "image/png", ".jpg": "image/jpeg", ".jpeg": "image/jpeg", ".gif": "image/gif", ".webp": "image/webp", ".svg": "image/svg+xml",
}

// ImageType returns the media type of a file that is served as an image, and "" for any other file.
func ImageType(name string) string { return imageTypes[strings.ToLower(path.Ext(name))] }
