package main

import (
	"fmt"
	"reflect"
	"time"

	"github.com/alecthomas/kong"
)

// refuseNegativeTimes makes every flag that takes a length of time refuse a negative one, unless it has the tag `signed`.
// A negative grace or lifetime would be over before it began.
func refuseNegativeTimes(parser *kong.Kong) error {
	return kong.Visit(parser.Model, func(node kong.Visitable, next kong.Next) error {
		if flag, ok := node.(*kong.Flag); ok && !flag.Tag.Has("signed") {
			switch flag.Target.Interface().(type) {
			case time.Duration, *time.Duration:
				flag.Mapper = lengthOfTime{flag.Mapper}
			}
		}
		return next(nil)
	})
}

type lengthOfTime struct{ kong.Mapper }

func (m lengthOfTime) Decode(ctx *kong.DecodeContext, target reflect.Value) error {
	typed := ctx.Scan.Peek().String()
	if err := m.Mapper.Decode(ctx, target); err != nil {
		return err
	}
	if reflect.Indirect(target).Int() < 0 {
		return fmt.Errorf("%s is negative, and this must be a length of time such as 90s or 720h", typed)
	}
	return nil
}
