package hub

import (
	"cmp"
	"encoding/json"
	"slices"
	"strings"

	"granary/internal/catalog"
	"granary/internal/catalog/repos/browsing"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/gateway/api"
	"granary/internal/gateway/modelinfo"
)

// expansions holds the fields of a repository's description that are sent only if the caller asks
// for them.
type expansions struct {
	Safetensors json.RawMessage `json:"safetensors,omitempty"`
	Config      json.RawMessage `json:"config,omitempty"`
	ModelIndex  json.RawMessage `json:"model-index,omitempty"`
	WidgetData  json.RawMessage `json:"widgetData,omitempty"`
	PaperID     json.RawMessage `json:"paperswithcode_id,omitempty"`
	MainSize    *int64          `json:"mainSize,omitempty"`
	Storage     int             `json:"storageVersion,omitempty"`
	Spaces      []string        `json:"spaces,omitzero"`
	Providers   []string        `json:"inferenceProviderMapping,omitzero"`
}

// expandable lists the fields for which the hub has a true answer. No repository here has Spaces,
// inference or a resource group, so for those the answer is "none".
var expandable = strings.Fields(`author cardData config createdAt disabled downloads gated inference inferenceProviderMapping
	lastModified library_name likes mainSize model-index paperswithcode_id pipeline_tag private resourceGroup safetensors
	sha siblings spaces storageVersion tags usedStorage widgetData xetEnabled`)

// cardFields lists the optional fields that come from the card.
var cardFields = []string{"model-index", "widgetData", "paperswithcode_id"}

// expandFields lists the optional fields that the caller asked for.
func (c *call) expandFields() []string {
	query := c.Request.URL.Query()
	return slices.Concat(query["expand"], query["expand[]"])
}

func (c *call) expanded(field string) bool { return slices.Contains(c.expandFields(), field) }

// checkExpand refuses a request for a field that the hub cannot give, rather than leave it out
// silently.
func (c *call) checkExpand() error {
	if c.flag("securityStatus") {
		return notImplemented("securityStatus: files are not scanned")
	}
	for _, field := range c.expandFields() {
		if !slices.Contains(expandable, field) {
			return notImplemented("expand=" + field[:min(len(field), 40)])
		}
	}
	return nil
}

func (c *call) wantsConfig() bool { return c.flag("config") || c.expanded("config") }

// expand fills in the fields that the caller asked for. One that the revision lacks stays empty.
func (c *call) expand(out *expansions, repo catalog.RepoID, at revisions.Commit) (err error) {
	if err := c.checkExpand(); err != nil {
		return err
	}
	if c.expanded("storageVersion") {
		out.Storage = 2 // which tells the stock client that a commit may name a file by its Xet hash
	}
	if c.expanded("spaces") {
		out.Spaces = []string{}
	}
	if c.expanded("inferenceProviderMapping") {
		out.Providers = []string{}
	}
	if c.expanded("mainSize") {
		main, err := api.Fresh(c.Lookup, revisions.Resolve{Repo: repo})
		if err != nil {
			return err
		}
		out.MainSize = &main.Size
	}
	if at.Card.Data != (catalog.SHA256{}) && slices.ContainsFunc(cardFields, c.expanded) {
		var card map[string]json.RawMessage
		data, err := api.Forever(c.Lookup, browsing.GetBlob{Repo: repo, SHA256: at.Card.Data})
		if err = cmp.Or(err, json.Unmarshal(data, &card)); err != nil {
			return err
		}
		out.ModelIndex, out.WidgetData, out.PaperID = card["model-index"], card["widget"], card["paperswithcode_id"]
	}
	var badConfig error
	if c.wantsConfig() {
		out.Config, badConfig = c.modelInfo.Config(c.readerOf(repo), at)
	}
	if c.expanded("safetensors") {
		out.Safetensors, err = c.modelInfo.Parameters(c.readerOf(repo), at)
	}
	if err != nil && !modelinfo.Unusable(err) {
		return err
	}
	return cmp.Or(badConfig, err)
}
