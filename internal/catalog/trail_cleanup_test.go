package catalog_test

func init() {
	unaudited["it stores a bundle in another way, and changes no file"] = []string{"RedoSwap"}
}
