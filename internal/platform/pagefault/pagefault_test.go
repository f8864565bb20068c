package pagefault

import "testing"

func TestMemoryAtTheAddressOfAClosedRegionIsNotRegistered(t *testing.T) {
	data := make([]byte, 1<<20)
	unregister := RegisterRegion(data, func() {})
	wasRegistered := IsRegistered(data)
	if unregister(); !wasRegistered || IsRegistered(data) {
		t.Errorf("is_registered=%v before and %v after the removal, expected true and false", wasRegistered, IsRegistered(data))
	}
}
