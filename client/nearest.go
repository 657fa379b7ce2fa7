package client

import (
	"context"
	"net"
	"sync"
	"time"

	"github.com/pilgrim-cloud/declog/internal/net/rpc"
)

const (
	// If the first connection takes longer than connectionRaceDelay, raceSize endpoints race. With three regions,
	// one of them is in the client's own with a probability of 99.9%.
	connectionRaceDelay = 10 * time.Millisecond
	raceSize            = 16
)

// racingDialer finds a near endpoint by TCP handshakes, which cost a validator no cryptography.
type racingDialer struct {
	dial func(ctx context.Context, network, address string) (net.Conn, error)
	// winners maps an address to the net.Conn that has won a race, until the transport takes it.
	winners sync.Map
}

func newRacingDialer() *racingDialer { return &racingDialer{dial: rpc.DialConnection} }

// dialConnection is the transport's dial function.
func (d *racingDialer) dialConnection(ctx context.Context, network, address string) (net.Conn, error) {
	if connection, isFound := d.winners.LoadAndDelete(address); isFound {
		return connection.(net.Conn), nil
	}
	return d.dial(ctx, network, address)
}

// findNearest returns the candidate that accepts a connection first, and the duration of its handshake. It returns nil if none does.
func (d *racingDialer) findNearest(ctx context.Context, candidates []*endpoint) (nearest *endpoint, roundTrip time.Duration) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	headStart, endHeadStart := context.WithTimeout(ctx, connectionRaceDelay)
	defer endHeadStart()
	var dials sync.WaitGroup
	var winner sync.Once
	for _, target := range candidates[:min(len(candidates), raceSize)] {
		dials.Go(func() {
			defer endHeadStart()
			startedAt := time.Now()
			connection, err := d.dial(ctx, "tcp", target.address)
			if err != nil {
				return
			}
			if winner.Do(func() { nearest, roundTrip = target, time.Since(startedAt) }); nearest != target {
				connection.Close()
				return
			}
			d.keepConnection(target.address, connection)
			cancel()
		})
		if <-headStart.Done(); ctx.Err() != nil {
			break
		}
	}
	dials.Wait()
	return nearest, roundTrip
}

func (d *racingDialer) keepConnection(address string, connection net.Conn) {
	if earlier, isFound := d.winners.Swap(address, connection); isFound {
		earlier.(net.Conn).Close()
	}
	time.AfterFunc(baseHedgeDelay, func() {
		if d.winners.CompareAndDelete(address, connection) {
			connection.Close()
		}
	})
}
