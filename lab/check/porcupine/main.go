// Reads one session a line from the file given, and prints Porcupine's verdict on each.
package main

import (
	"encoding/json"
	"log"
	"math"
	"os"
	"runtime"
	"sync"
	"time"

	"github.com/anishathalye/porcupine"
)

const (
	timeoutPerSession = 10 * time.Second
	maxCalls          = 50_000 // Porcupine's memory grows with the square of this.
	maxSearches       = 8
)

type history struct {
	Session string
	Calls   []*call
}

func judge(calls []*call) porcupine.CheckResult {
	if len(calls) > maxCalls {
		return porcupine.Unknown
	}
	countDependents(calls)
	operations := []porcupine.Operation{
		{Input: &call{Kind: "over"}, Call: math.MaxInt64 - 2, Return: math.MaxInt64 - 1},
	}
	for _, c := range calls {
		end := int64(math.MaxInt64)
		if !c.InDoubt {
			end = *c.End
		}
		operations = append(operations, porcupine.Operation{Input: c, Call: c.Start, Return: end})
	}
	return porcupine.CheckOperationsTimeout(model, operations, timeoutPerSession)
}

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: porcupine SESSIONS.jsonl")
	}
	file, err := os.Open(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	verdicts := map[string]porcupine.CheckResult{}
	var lock sync.Mutex
	var searches sync.WaitGroup
	room := make(chan struct{}, int(math.Min(maxSearches, float64(runtime.NumCPU()))))
	for decoder := json.NewDecoder(file); decoder.More(); {
		var next history
		if err := decoder.Decode(&next); err != nil {
			log.Fatal(err)
		}
		room <- struct{}{}
		searches.Add(1)
		go func() {
			defer searches.Done()
			verdict := judge(next.Calls)
			<-room
			lock.Lock()
			defer lock.Unlock()
			verdicts[next.Session] = verdict
		}()
	}
	searches.Wait()
	if err := json.NewEncoder(os.Stdout).Encode(verdicts); err != nil {
		log.Fatal(err)
	}
}
