package terraform

// Write is one call that makes a provider create, update or delete an object.
type Write struct {
	// Account is that of the provider's credentials. It is empty except for AWS.
	Account string
}
