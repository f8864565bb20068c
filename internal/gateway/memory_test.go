package gateway

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/platform/errcode"
)

func TestDecodedIDsAreCountedAndMakeOnlyTheirTenantWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &Gateway{}
		g.decodedMemory.initialize(256 << 20)
		body := []byte(`{"ids":[` + strings.Repeat(`"a",`, 99_999) + `"a"]}`)
		decodeIDs := func(tenantName string) (*exchange, error) {
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			e := &exchange{requestBody: body}
			e.reference.Tenant = tenantName
			_, err := decodeBody(ctx, g, e, e.parser.ParseGet)
			return e, err
		}
		var admitted []*exchange
		for len(admitted) < 10 {
			e, err := decodeIDs("busy")
			if errcode.GetCode(err) == errcode.Overloaded {
				break
			}
			requireNoError(t, err)
			admitted = append(admitted, e)
		}
		if len(admitted) < 2 || len(admitted) > 5 {
			t.Fatalf("admitted_count=%d, expected 2 to 5 requests of 24 MiB in half of 256 MiB", len(admitted))
		}
		otherName := "other"
		for g.decodedMemory.getTenantCounter(otherName) == g.decodedMemory.getTenantCounter("busy") {
			otherName += "x"
		}
		other, err := decodeIDs(otherName)
		requireNoError(t, err)
		time.AfterFunc(time.Second, func() {
			g.releaseExchange(other)
			g.releaseExchange(admitted[0])
		})
		_, err = decodeIDs("busy")
		requireNoError(t, err)
	})
}
