// A sandbox's state, kept in shardkeep. Run `shardkeep up` first.
//
//	example save NAME < FILE   adds the file to the session, which it creates or takes over
//	example load NAME > FILE   takes the session over, and prints all that was saved
//	example delete NAME
package main

import (
	"errors"
	"fmt"
	"io"
	"os"

	"example/shardkeep"
)

func save(client *shardkeep.Client, name string) error {
	session, err := client.Create(name)
	if errors.Is(err, shardkeep.Error{Code: "exists"}) {
		session, err = client.Resume(name)
	}
	if err != nil {
		return err
	}
	defer session.Close()
	data, err := io.ReadAll(os.Stdin)
	if err != nil {
		return err
	}
	return session.Extend(data, true) // Critical, so that it survives any three racks.
}

func load(client *shardkeep.Client, name string) error {
	session, err := client.Resume(name)
	if err != nil {
		return err
	}
	defer session.Close()
	data, err := session.Restore()
	if err == nil {
		_, err = os.Stdout.Write(data)
	}
	return err
}

func run(words []string) error {
	commands := map[string]func(*shardkeep.Client, string) error{
		"save": save, "load": load, "delete": (*shardkeep.Client).Delete,
	}
	if len(words) != 2 || commands[words[0]] == nil {
		return errors.New("usage: example save|load|delete NAME")
	}
	client, err := shardkeep.Connect()
	if err != nil {
		return err
	}
	defer client.Close()
	return commands[words[0]](client, words[1])
}

func main() {
	if err := run(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}
