package rpc

import "context"

type refusalObserverKey struct{}

// ObserveRefusals returns a context with which a submission calls onRefusal whenever a validator refuses it because of
// its load. The submission continues. onRefusal must be safe for concurrent use.
func ObserveRefusals(ctx context.Context, onRefusal func()) context.Context {
	return context.WithValue(ctx, refusalObserverKey{}, onRefusal)
}

// ReportRefusal calls the function of ObserveRefusals, if ctx has one.
func ReportRefusal(ctx context.Context) {
	if onRefusal, isObserved := ctx.Value(refusalObserverKey{}).(func()); isObserved {
		onRefusal()
	}
}
