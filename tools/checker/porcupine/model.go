package main

import (
	"reflect"

	"github.com/anishathalye/porcupine"
)

// A call with its answer, as linearizable.py writes it.
type call struct {
	Kind     string
	Start    int64
	End      *int64
	InDoubt  bool `json:"in_doubt"`
	Handle   int
	ReadOnly bool `json:"read_only"`
	Index    *int
	Content  uint64
	Blocks   *int
	Number   int // Of a write. One handle's writes take effect in rising order.
	After    int // The write that must have taken effect before this one.
}

// One session, as if it lived on a single machine that never fails.
type session struct {
	exists    bool
	owner     int
	lastWrite int
	blocks    []uint64
	// The history is over. A call in doubt that never happened is placed after this point.
	over bool
}

var model = porcupine.Model{
	Init: func() interface{} { return session{} },
	Step: func(state, input, _ interface{}) (bool, interface{}) {
		return state.(session).step(input.(*call))
	},
	Equal: reflect.DeepEqual,
}

func (s session) step(c *call) (bool, session) {
	switch {
	case s.over || c.Kind == "over":
		return true, session{over: true}
	case c.Kind == "create":
		return !s.exists, session{exists: true, owner: c.Handle}
	case c.Kind == "delete":
		return true, session{} // Of two that race, both are told that the session is gone.
	case c.Kind == "resume":
		s.owner, s.lastWrite = c.Handle, 0
	}
	if !s.exists || (s.owner != c.Handle && !c.ReadOnly) {
		return false, s
	}
	switch c.Kind {
	case "resume", "open", "refresh":
		return c.Blocks == nil || *c.Blocks == len(s.blocks), s
	case "read":
		return *c.Index < len(s.blocks) && s.blocks[*c.Index] == c.Content, s
	}
	return s.write(c)
}

func (s session) write(c *call) (bool, session) {
	if c.ReadOnly || s.lastWrite < c.After || s.lastWrite > c.Number {
		return false, s
	}
	s.lastWrite = c.Number
	length := len(s.blocks)
	switch c.Kind {
	case "append":
		s.blocks = append(s.blocks[:length:length], c.Content)
		return c.Index == nil || *c.Index == length, s
	case "truncate":
		if *c.Blocks < length {
			s.blocks = s.blocks[:*c.Blocks]
		}
		return true, s
	case "write":
		if *c.Index < length {
			s.blocks = append([]uint64(nil), s.blocks...)
			s.blocks[*c.Index] = c.Content
		}
	}
	return *c.Index < length || c.InDoubt, s // Refused as invalid, it holds up no later write.
}
