package catalog_test

func init() {
	unaudited["it brings back lost bytes, and changes no file's content"] = []string{"HealFile", "ForgetRecipes"}
}
