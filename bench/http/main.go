// The caller for the script beside it:  caller SOCKET append|resume SESSION COUNT
// It appends COUNT blocks of 4 KiB, or resumes a session of COUNT bytes into a warm buffer. It
// prints the seconds that each took, and after a resume the CRC-32 of its bytes.
package main

import (
	"bytes"
	"context"
	"fmt"
	"hash/crc32"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"strconv"
	"time"
)

var generation string
var client = http.Client{Transport: &http.Transport{
	DialContext: func(context.Context, string, string) (net.Conn, error) {
		return net.Dial("unix", os.Args[1])
	},
}}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func call(method, path string, body, into []byte) {
	request, err := http.NewRequest(method, "http://localhost/v1/sessions/"+os.Args[3]+path, bytes.NewReader(body))
	check(err)
	request.Header.Set("Authorization", "Bearer "+os.Getenv("SHARDKEEP_TOKEN"))
	if generation != "" {
		request.Header.Set("Shardkeep-Generation", generation)
	}
	answer, err := client.Do(request)
	check(err)
	defer answer.Body.Close()
	generation = answer.Header.Get("Shardkeep-Generation")
	_, err = io.ReadFull(answer.Body, into)
	check(err)
	rest, err := io.ReadAll(answer.Body)
	check(err)
	if answer.StatusCode >= 300 {
		log.Fatalf("%s: %s", answer.Status, rest)
	}
}

func main() {
	count, err := strconv.Atoi(os.Args[4])
	check(err)
	if os.Args[2] == "append" {
		call("PUT", "", nil, nil)
		for i, block := 0, make([]byte, 4096); i < count; i++ {
			began := time.Now()
			call("POST", fmt.Sprint("/blocks?index=", i), block, nil)
			fmt.Println(time.Since(began).Seconds())
		}
		return
	}
	buffer := bytes.Repeat([]byte{1}, count)
	began := time.Now()
	call("POST", "/resume", nil, nil)
	call("GET", "/bytes", nil, buffer)
	fmt.Println(time.Since(began).Seconds(), crc32.ChecksumIEEE(buffer))
}
