package hub

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"unicode/utf8"

	"granary/internal/format/modelcard"
	"granary/internal/gateway/api"
	"granary/internal/gateway/memory"
	"granary/internal/gateway/repowrite"
)

// validateCard checks a README's metadata. It needs no token, since ModelCard.validate sends none
// and nothing is read from the catalog. An upload does send its token, and then does not wait for
// memory behind callers who have none.
func (s *Server) validateCard(w http.ResponseWriter, r *http.Request) error {
	if r.Header.Get("Authorization") != "" {
		_, _, _ = s.Auth.Authenticate(r) // a token that fails is as good as none
	}
	warnings, err := checkCard(w, r)
	if errors.Is(err, memory.ErrBusy) {
		return err
	} else if err != nil {
		e := repowrite.InvalidCard(err)
		e.Fields = object{"errors": []object{{"message": e.Message}}, "warnings": []object{}}
		return e
	}
	return api.JSON(w, http.StatusOK, object{"errors": []object{}, "warnings": warnings})
}

func checkCard(w http.ResponseWriter, r *http.Request) (warnings []object, _ error) {
	readme, kind, err := readCard(w, r)
	if err != nil {
		return nil, err
	}
	if modelcard.Unclosed(readme) {
		return []object{{"message": "the first `---` has no closing one, so the card has no metadata"}}, nil
	}
	metadata := modelcard.Metadata(readme)
	if err := memory.Use(r.Context(), int64(len(metadata))+modelcard.ParseMemory(metadata)); err != nil {
		return nil, err
	}
	return []object{}, modelcard.Validate(metadata, kind)
}

// readCard reads a request to validate a README, and returns the README. It does not use api.ReadJSON, whose
// estimate of memory is far too high for a body that is one long string.
func readCard(w http.ResponseWriter, r *http.Request) (readme string, _ modelcard.Kind, _ error) {
	const most, small = 2 * repowrite.MaxRegular, 16 << 10
	size := r.ContentLength
	if size > most {
		return "", "", &http.MaxBytesError{Limit: most}
	} else if size < 0 {
		size = most
	}
	if size > small {
		// The metadata is not known until the body has been read, so reserve enough for the worst in a body of this
		// size.
		if err := memory.Expect(r.Context(), modelcard.WorstParseMemory(size)+3*size); err != nil {
			return "", "", err
		}
	}
	var body bytes.Buffer
	body.Grow(int(size) + bytes.MinRead)
	if _, err := body.ReadFrom(http.MaxBytesReader(w, r.Body, most)); err != nil {
		return "", "", err
	}
	if !utf8.Valid(body.Bytes()) {
		return "", "", errors.New("the request is not UTF-8")
	}
	var req struct{ Content, RepoType string }
	err := json.Unmarshal(body.Bytes(), &req)
	return req.Content, modelcard.Kind(fmt.Sprintf("%.20s", req.RepoType)), err
}
