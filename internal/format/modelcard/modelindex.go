package modelcard

import "fmt"

// checkModelIndex refuses evaluation results that would make huggingface_hub's ModelCard.load raise an exception.
func checkModelIndex(index any) error {
	if index == nil {
		return nil // the card has none
	}
	return eachItem("model-index", index, func(at string, model any) error {
		if err := needKeys(at, model, "name", "results"); err != nil {
			return err
		}
		return eachItem(at+".results", model.(object)["results"], checkResult)
	})
}

func checkResult(at string, value any) error {
	if err := needKeys(at, value, "task", "dataset", "metrics"); err != nil {
		return err
	}
	result := value.(object)
	if err := needKeys(at+".task", result["task"], "type"); err != nil {
		return err
	}
	if err := needKeys(at+".dataset", result["dataset"], "type", "name"); err != nil {
		return err
	}
	if hasOddSource(result) {
		return needKeys(at+".source", result["source"], "url")
	}
	return eachItem(at+".metrics", result["metrics"], func(at string, metric any) error { return needKeys(at, metric, "type", "value") })
}

// hasOddSource reports whether a result has a source that is no mapping, or has a name and no URL. Those are the faults in
// a model-index that the stock client does not pass over when it looks up a repository.
func hasOddSource(result object) bool {
	source, present := result["source"]
	fields, isMapping := source.(object)
	return present && (!isMapping || fields["name"] != nil && fields["url"] == nil)
}

func dropOddSources(index any) {
	models, _ := index.([]any)
	for _, model := range models {
		fields, _ := model.(object)
		results, _ := fields["results"].([]any)
		for _, value := range results {
			if result, _ := value.(object); hasOddSource(result) {
				delete(result, "source")
			}
		}
	}
}

func eachItem(at string, value any, check func(at string, item any) error) error {
	items, ok := value.([]any)
	if !ok {
		return fmt.Errorf("%s must be a list", at)
	}
	for i, item := range items {
		if err := check(fmt.Sprintf("%s[%d]", at, i), item); err != nil {
			return err
		}
	}
	return nil
}

// needKeys refuses anything but a mapping with these keys. A metric's value may be null, as a training run's can be.
func needKeys(at string, value any, keys ...string) error {
	fields, _ := value.(object)
	for _, key := range keys {
		if v, ok := fields[key]; !ok || v == nil && key != "value" {
			return fmt.Errorf("%s must be a mapping that has %q", at, key)
		}
	}
	return nil
}
