class LabError(Exception):
    """Something that the person running the lab can act on. Shown without a traceback."""
