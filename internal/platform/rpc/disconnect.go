package rpc

import "errors"

var errDisconnected = errors.New("another connection to the peer has failed")

// CloseConnection fails the outstanding calls to address. The next call connects again.
func (c *Client) CloseConnection(address string) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if connection := c.connections[address]; connection != nil {
		connection.cancel(errDisconnected)
	}
}
