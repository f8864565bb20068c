package localcluster

import "testing"

func TestFreeRangeIsNotReturnedTwiceBeforeItsUse(t *testing.T) {
	firstPort, err := FindFreePorts()
	if err != nil {
		t.Fatal(err)
	}
	if reserveRange(firstPort) == nil {
		t.Fatalf("first_port=%d was reserved twice", firstPort)
	}
}
