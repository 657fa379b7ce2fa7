// Package readcmd has the commands that read and audit the log.
package readcmd
