// Package sim is the deterministic simulation of a whole cluster. It consists of tests only.
//
// It runs the shipped replica, consensus, ledger, evidence and storage code on one goroutine, with simulated time,
// network and disks. One seed determines the committee, the load, the faults and every interleaving. The checkers see
// only what leaves a replica: messages, signatures, disk contents and answers. docs/internals/testing.md lists the faults and
// the checks, and explains how to replay a seed.
package sim
