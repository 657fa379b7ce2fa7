// Command declog runs, uses and measures a replicated decision log.
package main

import "github.com/pilgrim-cloud/declog/internal/cli"

func main() { cli.Main() }
