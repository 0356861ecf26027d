"""A long-lived client of whichever release Python finds. It makes the calls on its standard input."""

import pickle
import sys

import shardkeep

client = shardkeep.connect(timeout=60)
handles = {}


def call(handle, method, *arguments, **options):
    if method in ("create", "resume", "open"):
        handles[handle] = getattr(client, method)(*arguments, **options)
        return None
    result = getattr(handles[handle] if handle else client, method)(*arguments, **options)
    return [tuple(each) for each in result] if method in ("blocks", "list") else result


while sys.stdin.buffer.peek():
    arguments, options = pickle.load(sys.stdin.buffer)
    try:
        answer = None, call(*arguments, **options)
    except shardkeep.Error as error:
        answer = type(error).__name__, str(error)
    pickle.dump(answer, sys.stdout.buffer)
    sys.stdout.flush()
