// Keeps each line of its input as a block, through `shardkeep serve`. It first prints what the
// session has. It needs no cgo and no module:  go run . SOCKET SESSION
package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/url"
	"os"
	"time"
)

type failure struct {
	Code                       string `json:"error"`
	Message, Owner, Generation string
}

func (f failure) Error() string { return f.Code + ": " + f.Message }

type session struct {
	client               http.Client
	name, me, generation string
}

func (s *session) send(method, path string, body []byte) (int, []byte, error) {
	address := "http://localhost/v1/sessions/" + url.PathEscape(s.name) + path
	request, err := http.NewRequest(method, address, bytes.NewReader(body))
	if err != nil {
		return 0, nil, err
	}
	if token := os.Getenv("SHARDKEEP_TOKEN"); token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	if s.generation != "" {
		request.Header.Set("Shardkeep-Generation", s.generation)
	}
	answer, err := s.client.Do(request)
	if err != nil {
		return 0, nil, err
	}
	defer answer.Body.Close()
	if generation := answer.Header.Get("Shardkeep-Generation"); generation != "" {
		s.generation = generation
	}
	data, err := io.ReadAll(answer.Body)
	return answer.StatusCode, data, err
}

// call repeats the request for a minute, while its outcome is unknown or the trouble may pass.
func (s *session) call(method, path string, body []byte) (_ []byte, err error) {
	for end := time.Now().Add(time.Minute); time.Now().Before(end); time.Sleep(time.Second / 10) {
		var status int
		var data []byte
		var failed failure
		if status, data, err = s.send(method, path, body); err != nil {
			continue
		}
		if status < 300 {
			return data, nil
		}
		if err = json.Unmarshal(data, &failed); err != nil {
			break
		}
		err = failed
		if failed.Owner == s.me { // An answer to us was lost.
			s.generation = failed.Generation
		} else if status != 503 && status != 504 {
			break
		}
	}
	return nil, err
}

func must(data []byte, err error) []byte {
	if err != nil {
		log.Fatal(err)
	}
	return data
}

func main() {
	host, _ := os.Hostname()
	// No other worker has this label.
	s := session{name: os.Args[2], me: fmt.Sprint(host, " ", os.Getpid(), time.Now().UnixNano())}
	s.client.Transport = &http.Transport{
		DialContext: func(context.Context, string, string) (net.Conn, error) {
			return net.Dial("unix", os.Args[1])
		},
	}

	owner := "?owner=" + url.QueryEscape(s.me)
	_, err := s.call("PUT", owner, nil)
	if failed, ok := err.(failure); ok && failed.Code == "exists" {
		_, err = s.call("POST", "/resume"+owner, nil)
	}
	must(nil, err)

	length := 0
	for frames := must(s.call("GET", "/frames", nil)); len(frames) > 0; length++ {
		var frame struct{ Size int }
		line, rest, _ := bytes.Cut(frames, []byte("\n"))
		must(nil, json.Unmarshal(line, &frame))
		fmt.Printf("had %s\n", rest[:frame.Size])
		frames = rest[frame.Size:]
	}

	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); length++ {
		must(s.call("POST", fmt.Sprint("/blocks?critical=true&index=", length), lines.Bytes()))
		fmt.Println("kept", lines.Text())
	}
}
