// Package nodecmd has the commands that set up, run and inspect validators.
package nodecmd
