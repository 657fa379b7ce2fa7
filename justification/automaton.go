package justification

import (
	"fmt"
	"regexp"
	"regexp/syntax"
	"slices"
	"sync"
	"sync/atomic"
	"unicode/utf8"
)

// maxAutomatonStates bounds the memory of one pattern to about 1 MiB.
const maxAutomatonStates = 1024

// automaton has the results of regexp.MatchString at one load per byte. It is a DFA whose states are built at their first use,
// and it leaves text outside ASCII, or beyond maxAutomatonStates, to regexp. It is safe for concurrent use.
type automaton struct {
	fallback *regexp.Regexp
	program  *syntax.Prog
	start    *automatonState

	mutex  sync.Mutex
	states map[string]*automatonState
}

type automatonState struct {
	next [utf8.RuneSelf]atomic.Pointer[automatonState]
	// counters holds the instructions that follow the previous character, and previous stands for that character's class, or is -1.
	counters   []uint32
	previous   rune
	isAccepted bool
}

// matchedState follows a match, whatever the remaining text.
var matchedState = &automatonState{}

func compileAutomaton(pattern string) (*automaton, error) {
	fallback, err := regexp.Compile(pattern)
	if err != nil {
		return nil, err
	}
	parsed, _ := syntax.Parse(pattern, syntax.Perl) // regexp.Compile has made the same two calls.
	program, _ := syntax.Compile(parsed.Simplify())
	a := &automaton{fallback: fallback, program: program, states: map[string]*automatonState{}}
	a.start = a.internState(nil, -1)
	return a, nil
}

func (a *automaton) matchString(text string) bool {
	state := a.start
	for index := range len(text) {
		if text[index] >= utf8.RuneSelf {
			return a.fallback.MatchString(text)
		}
		next := state.next[text[index]].Load()
		if next == nil {
			if next = a.addTransition(state, rune(text[index])); next == nil {
				return a.fallback.MatchString(text)
			}
		}
		if state = next; state == matchedState {
			return true
		}
	}
	return state.isAccepted
}

// addTransition returns nil if the automaton is full.
func (a *automaton) addTransition(state *automatonState, character rune) *automatonState {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(a.states) >= maxAutomatonStates {
		return nil
	}
	next := matchedState
	if counters, isMatched := a.advanceCounters(state, character); !isMatched {
		class := ' '
		if syntax.IsWordChar(character) {
			class = 'a'
		} else if character == '\n' {
			class = character
		}
		next = a.internState(counters, class)
	}
	state.next[character].Store(next)
	return next
}

func (a *automaton) internState(counters []uint32, previous rune) *automatonState {
	key := fmt.Sprint(counters, previous)
	if a.states[key] == nil {
		state := &automatonState{counters: counters, previous: previous}
		_, state.isAccepted = a.advanceCounters(state, -1)
		a.states[key] = state
	}
	return a.states[key]
}

// advanceCounters returns the sorted instructions that follow character, which is -1 at the end of the text, unless a match ends before it.
func (a *automaton) advanceCounters(state *automatonState, character rune) (counters []uint32, isMatched bool) {
	isVisited, context := make([]bool, len(a.program.Inst)), syntax.EmptyOpContext(state.previous, character)
	for queue := append(slices.Clone(state.counters), uint32(a.program.Start)); len(queue) > 0; queue = queue[1:] {
		if isVisited[queue[0]] {
			continue
		}
		isVisited[queue[0]] = true
		switch instruction := &a.program.Inst[queue[0]]; instruction.Op {
		case syntax.InstMatch:
			return nil, true
		case syntax.InstAlt, syntax.InstAltMatch:
			queue = append(queue, instruction.Out, instruction.Arg)
		case syntax.InstCapture, syntax.InstNop:
			queue = append(queue, instruction.Out)
		case syntax.InstEmptyWidth:
			if syntax.EmptyOp(instruction.Arg)&^context == 0 {
				queue = append(queue, instruction.Out)
			}
		case syntax.InstRune, syntax.InstRune1, syntax.InstRuneAny, syntax.InstRuneAnyNotNL:
			if character >= 0 && instruction.MatchRune(character) {
				counters = append(counters, instruction.Out)
			}
		case syntax.InstFail:
		}
	}
	slices.Sort(counters)
	return slices.Compact(counters), false
}
