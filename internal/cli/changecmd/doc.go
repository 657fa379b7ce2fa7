// Package changecmd has the commands that submit, verify and gate changes.
package changecmd
