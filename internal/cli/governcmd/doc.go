// Package governcmd has the commands with which operators calibrate and govern a log.
package governcmd
