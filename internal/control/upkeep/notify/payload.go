package notify

import (
	"encoding/json"

	"granary/internal/catalog"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/webhooks"
	"granary/internal/format/gitobj"
	"granary/internal/must"
)

// payloadVersion is that of the public Hub's payload.
const payloadVersion = 3

type object = map[string]any

// payload is an event as the public Hub would send it.
func payload(h webhooks.Hook, e webhooks.Event) []byte {
	refs := make([]object, len(e.Refs))
	for i, u := range e.Refs {
		refs[i] = object{"ref": u.Ref, "oldSha": shaOrNull(u.Old), "newSha": shaOrNull(u.New)}
	}
	repo := repos.Repo{Type: e.Type, Name: e.Name}
	return must.Get(json.Marshal(object{
		"event": object{"action": "update", "scope": "repo.content"},
		"repo": object{
			"type": e.Type, "name": e.Name, "id": catalog.ObjectID(e.Repo), "private": e.Private, "headSha": shaOrNull(e.Head),
			"url":   object{"web": h.Hub + repo.Path(), "api": h.Hub + repo.APIPath()},
			"owner": object{"id": catalog.ObjectID(e.Owner)},
		},
		"updatedRefs": refs,
		"webhook":     object{"id": catalog.ObjectID(h.ID), "version": payloadVersion},
	}))
}

func shaOrNull(id gitobj.Oid) *string {
	if id == (gitobj.Oid{}) {
		return nil
	}
	return new(id.String())
}
