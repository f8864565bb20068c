package gateway

import (
	"net"
	"net/netip"
	"slices"
	"testing"
)

func parseSourcePrefix(address string) netip.Prefix {
	return getSourcePrefix(net.TCPAddrFromAddrPort(netip.MustParseAddrPort(address)))
}

func TestBurstOfHandshakesDoesNotDelayOthers(t *testing.T) {
	queue, waitersByName := newHandshakeQueue(1), map[string]<-chan struct{}{}
	burstPrefix, otherPrefix := parseSourcePrefix("192.0.2.1:1"), parseSourcePrefix("192.0.2.2:1")
	<-queue.requestSlot(burstPrefix, false)
	for _, name := range []string{"new1", "new2", "new3", "new4"} {
		waitersByName[name] = queue.requestSlot(burstPrefix, false)
	}
	waitersByName["started"] = queue.requestSlot(burstPrefix, true)
	waitersByName["other"] = queue.requestSlot(otherPrefix, false)
	for _, expected := range []string{"started", "other", "new1", "new4", "new2", "new3"} {
		queue.releaseSlot()
		var grantedNames []string
		for name, granted := range waitersByName {
			select {
			case <-granted:
				grantedNames = append(grantedNames, name)
				delete(waitersByName, name)
			default:
			}
		}
		if !slices.Equal(grantedNames, []string{expected}) {
			t.Fatalf("granted=%v, expected %s", grantedNames, expected)
		}
	}
	if queue.releaseSlot(); queue.freeSlotCount != 1 || len(queue.sources) != 0 {
		t.Errorf("freeSlotCount=%d and %d sources, expected 1 and 0", queue.freeSlotCount, len(queue.sources))
	}
}

func TestSourcePrefixIdentifiesOneHost(t *testing.T) {
	for address, expected := range map[string]string{
		"192.0.2.1:1": "192.0.2.1/32", "[::ffff:192.0.2.1]:2": "192.0.2.1/32", "[2001:db8:0:1::5]:3": "2001:db8:0:1::/64",
	} {
		if prefix := parseSourcePrefix(address); prefix.String() != expected {
			t.Errorf("address=%s has prefix=%s, expected %s", address, prefix, expected)
		}
	}
}
