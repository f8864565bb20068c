package rpc

// A stateful firewall or a lack of ports prevents new connections while established ones continue. The peer then still
// answers on the connection for small messages, so nothing would replace it, and every large message would fail.

// findFallback returns the established connection of ClientOptions.Fallback to the same peer if the latest dial of c has
// failed, and otherwise nil.
func (c *clientConnection) findFallback() *clientConnection {
	client := c.client.fallback
	if client == nil || !c.hasDialFailed.Load() || c.client.ctx.Err() != nil {
		return nil
	}
	client.mutex.RLock()
	defer client.mutex.RUnlock()
	if fallback := client.connections[c.address]; fallback != nil && fallback.isEstablished.Load() && fallback.acceptsCalls() {
		return fallback
	}
	return nil
}
