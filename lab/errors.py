"""Defines the error that ends the lab with a message for its user, and no traceback."""


class LabError(Exception):
    """Something that the person running the lab can act on. Shown without a traceback."""
