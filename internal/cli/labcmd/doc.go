// Package labcmd has the commands that create, load and test simulation clusters.
package labcmd
