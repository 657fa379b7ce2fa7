// Package labcmd has the commands that create, load and test simulation clusters, and the parts of other commands
// that need such a cluster or generated cases.
package labcmd
