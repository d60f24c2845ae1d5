class Refused(Exception):
    """Bad input: the system must exit with status 2 and change nothing."""


def require(condition, message):
    if not condition:
        raise Refused(message)
