package piece

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAnyByteEndsASilence(t *testing.T) {
	for rate, silent := range map[int]bool{0: true, 1: false} {
		synctest.Test(t, func(t *testing.T) {
			ctx, stop := UntilSilent(t.Context(), time.Minute)
			defer stop()
			for range 600 {
				time.Sleep(time.Second)
				ReportProgress(ctx, rate)
			}
			if (ctx.Err() != nil) != silent {
				t.Errorf("at %d bytes a second, the context ends with %v", rate, ctx.Err())
			}
		})
	}
}

func TestATrickleIsAStallAndASlowLinkIsNot(t *testing.T) {
	for rate, stalls := range map[int]bool{0: true, 1: true, 300: true, 1000: false} {
		synctest.Test(t, func(t *testing.T) {
			ctx, stop := UntilStalled(t.Context(), time.Minute)
			defer stop()
			for range 3600 {
				time.Sleep(time.Second)
				ReportProgress(ctx, rate)
			}
			if (ctx.Err() != nil) != stalls {
				t.Errorf("at %d bytes a second, the context ends with %v", rate, ctx.Err())
			}
		})
	}
}
