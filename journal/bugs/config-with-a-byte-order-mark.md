# A config file with a byte order mark was refused

A tester, which is a model, saved `host.json` as Windows editors do. The node stopped with "invalid character 'ï'", which names nothing that an editor shows.

The JSON parser takes no mark. The file is read through `unicode.BOMOverride`, which also takes the UTF-16 that PowerShell writes. It costs nothing.

Test: `TestAConfigurationMayStartWithAByteOrderMark` in `cmd/granary`.
