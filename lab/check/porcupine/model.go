// The sequential model of a session, against which Porcupine searches for a linearization.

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

	dependents int // The reads that saw what it wrote, or the calls of the owner that it made.
}

// A content or an owner that has been replaced never returns. So an order that replaces one before
// all the calls that depend on it is a dead end, and the model says so at once. Otherwise the search
// would find that out for each subset of the calls that overlap.
func countDependents(calls []*call) {
	reads, ownersCalls := map[uint64]int{}, map[int]int{}
	for _, c := range calls {
		if c.Kind == "read" {
			reads[c.Content]++
		}
		if c.dependsOnOwner() {
			ownersCalls[c.Handle]++
		}
	}
	for _, c := range calls {
		if c.makesOwner() {
			c.dependents = ownersCalls[c.Handle]
		} else if c.Kind == "append" || c.Kind == "write" {
			c.dependents = reads[c.Content]
		}
	}
}

func (c *call) makesOwner() bool { return c.Kind == "create" || c.Kind == "resume" }

func (c *call) dependsOnOwner() bool {
	return !c.InDoubt && !c.ReadOnly && !c.makesOwner() && c.Kind != "delete"
}

type block struct {
	content   uint64
	readsLeft int
}

func allRead(blocks []block) bool {
	for _, b := range blocks {
		if b.readsLeft > 0 {
			return false
		}
	}
	return true
}

func replaced(blocks []block, index int, b block) []block {
	blocks = append([]block(nil), blocks...)
	blocks[index] = b
	return blocks
}

// One session, as if it lived on a single machine that never fails.
type session struct {
	exists    bool
	owner     int
	callsLeft int // Of the owner.
	lastWrite int
	blocks    []block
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
		return !s.exists, session{exists: true, owner: c.Handle, callsLeft: c.dependents}
	case c.Kind == "delete":
		// Of two that race, both are told that the session is gone.
		return s.callsLeft == 0 && allRead(s.blocks), session{}
	case c.Kind == "resume":
		if s.callsLeft > 0 {
			return false, s
		}
		s.owner, s.callsLeft, s.lastWrite = c.Handle, c.dependents, 0
	case c.dependsOnOwner():
		s.callsLeft--
	}
	if !s.exists || (s.owner != c.Handle && !c.ReadOnly) {
		return false, s
	}
	switch c.Kind {
	case "resume", "open", "refresh":
		return c.Blocks == nil || *c.Blocks == len(s.blocks), s
	case "read":
		if *c.Index >= len(s.blocks) || s.blocks[*c.Index].content != c.Content {
			return false, s
		}
		s.blocks = replaced(s.blocks, *c.Index, block{c.Content, s.blocks[*c.Index].readsLeft - 1})
		return true, s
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
		s.blocks = append(s.blocks[:length:length], block{c.Content, c.dependents})
		return c.Index == nil || *c.Index == length, s
	case "truncate":
		if *c.Blocks >= length {
			return true, s
		}
		cut := s.blocks[*c.Blocks:]
		s.blocks = s.blocks[:*c.Blocks]
		return allRead(cut), s
	case "write":
		if *c.Index < length {
			old := s.blocks[*c.Index]
			s.blocks = replaced(s.blocks, *c.Index, block{c.Content, c.dependents})
			return old.readsLeft == 0, s
		}
	}
	return *c.Index < length || c.InDoubt, s // Refused as invalid, it holds up no later write.
}
