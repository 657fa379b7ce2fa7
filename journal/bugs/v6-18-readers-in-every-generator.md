# V6-18: bench started its readers in every generator

`--readers` and `--followers` counted per process, unlike the other flags. Eight generators with `--readers 50 --followers 4` ran 400 readers and 32 followers, under the same client keys.

The generators now divide the indexes among them, and a controller takes none. The test is `TestGeneratorsDivideTheReaders`.
