"""Prints what Linux says this machine's open TCP connections have sent to some hosts, as a check of jobs' counters.

python testing/bench/python/sent_bytes.py HOST...

Run it on every node with the other sites' hosts, before and after some jobs, and add up the differences.
"""

import re
import socket
import subprocess
import sys


def sent_to(host):
    listing = subprocess.run(["ss", "-tinH", "dst", socket.gethostbyname(host)], capture_output=True, check=True)
    return sum(map(int, re.findall(rb"bytes_acked:(\d+)", listing.stdout)))


if __name__ == "__main__":
    print(sum(map(sent_to, sys.argv[1:])))
