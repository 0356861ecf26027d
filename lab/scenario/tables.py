"""Reads TOML tables strictly, with errors that say where the mistake is."""

import difflib

from lab.errors import LabError

REQUIRED = object()


class Table:
    """Use it in `with`: on leaving, a key that nobody asked for is an error."""

    def __init__(self, where, values):
        if not isinstance(values, dict):
            raise LabError(f"{where} should be a table")
        self._where, self._values, self._known, self._missing = where, values, [], []

    def __enter__(self):
        return self

    def __exit__(self, failure, *_):
        if failure:
            return
        for key in self._values:
            if key not in self._known:
                close = difflib.get_close_matches(key, self._known, 1)
                hint = f"did you mean {close[0]!r}?" if close else f"use {', '.join(self._known)}"
                raise LabError(f"{self._where}: unknown key {key!r}; {hint}")
        if self._missing:
            raise LabError(f"{self._where}: {self._missing[0]!r} is missing")

    def get(self, key, convert, default=REQUIRED):
        self._known.append(key)
        if key not in self._values:
            if default is REQUIRED:
                self._missing.append(key)  # Reported later: a misspelling explains more.
            return default
        try:
            return convert(self._values[key])
        except LabError as error:
            raise LabError(f"{self._where}: {key}: {error}") from None


def _checked(is_right, expectation):
    def convert(value):
        if not is_right(value):
            raise LabError(f"{value!r} should be {expectation}")
        return value

    return convert


def _is_number(value):
    return type(value) in (int, float)


text = _checked(lambda value: isinstance(value, str) and value, "some text")
flag = _checked(lambda value: isinstance(value, bool), "true or false")
whole = _checked(lambda value: type(value) is int and value >= 0, "a whole number")
count = _checked(lambda value: type(value) is int and value > 0, "a whole number above 0")
number = _checked(lambda value: _is_number(value) and value >= 0, "a number, 0 or more")
share = _checked(lambda value: _is_number(value) and 0 <= value <= 1, "between 0 and 1")
array = _checked(lambda value: isinstance(value, list), "written in [[double brackets]]")
table = _checked(lambda value: isinstance(value, dict), "a table")


def one_of(*choices):
    return _checked(lambda value: value in choices, "one of " + ", ".join(choices))


def positive(convert):
    return lambda value: _checked(lambda x: x > 0, "above 0")(convert(value))
