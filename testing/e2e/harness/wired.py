"""A federation from `configure`, in which one node's routes to the others pass through proxies that can be cut."""

import contextlib
import os
import re
import shlex
import socket
import subprocess
import threading
import time
from random import SystemRandom

from .cluster import REPOSITORY, eventually, trixel
from .room import room, shares_for


class Proxy(contextlib.ExitStack):
    """Once it is closed, its connections end and new ones are refused."""

    def __init__(self, near, far, reply_bytes_a_second=float("inf")):
        super().__init__()
        listener = socket.create_server(near)
        self.port = listener.getsockname()[1]
        self.callback(_end, listener)
        threading.Thread(target=self._serve, args=(listener, far, reply_bytes_a_second), daemon=True).start()

    def _serve(self, listener, far, rate):
        with contextlib.suppress(OSError):
            while True:
                caller, callee = listener.accept()[0], socket.socket()
                self.callback(_end, caller, callee)
                callee.connect_ex(far)
                for way in (caller, callee, float("inf")), (callee, caller, rate):
                    threading.Thread(target=_relay, args=way, daemon=True).start()


def _relay(source, target, rate):
    with contextlib.suppress(OSError):
        while data := source.recv(16_384):
            target.sendall(data)
            time.sleep(len(data) / rate)
    _end(source, target)


def _end(*sockets):
    for each in sockets:
        with contextlib.suppress(OSError):
            each.shutdown(socket.SHUT_RDWR)
        each.close()


class Wired(contextlib.ExitStack):
    """Each node has a loopback address of its own. `lone` names the one whose routes can be cut."""

    def __init__(self, folder, sizes, lone):
        super().__init__()
        self.folder, self.lone, self.nodes, self.routes = folder, lone, {}, {}
        self.names = [f"{site}-{number + 1}" for site, size in sizes.items() for number in range(size)]
        self.net = "127.{}.{}".format(*SystemRandom().sample(range(100, 250), 2))

    def start(self):
        self.enter_context(room(shares_for(len(self.names))))
        (self.folder / "hosts").write_text("".join(f"{site_of(name)} {name}\n" for name in self.names))
        trixel("configure", self.folder / "hosts", "-o", self.folder / "federation", allow_small=True).succeeded()
        # Only the nodes can look up these hosts.
        trixel("found", config=self.folder / "federation" / self.names[0] / "node.yaml").succeeded()
        direct = {name: f"{self.net}.{number}" for number, name in enumerate(self.names, 1)}
        seen = {name: dict(direct) for name in [*self.names, "client"]}
        for number, other in enumerate(name for name in self.names if name != self.lone):
            self.routes[other] = self.enter_context(contextlib.ExitStack())
            for first, (caller, callee) in (100, (self.lone, other)), (150, (other, self.lone)):
                seen[caller][callee] = f"{self.net}.{first + number}"
                for port in 7400, 7401:
                    self.routes[other].enter_context(Proxy((seen[caller][callee], port), (direct[callee], port)))
        for name, addresses in seen.items():
            (self.folder / f"{name}.hosts").write_text("".join(f"{at} {host}\n" for host, at in addresses.items()))
        for name in self.names:
            self._start(name, direct[name])
        self.await_sound()

    def _start(self, name, address):
        config = self.folder / "federation" / name / "node.yaml"
        rest = re.sub(r"(?m)^(dir|listen):.*\n", "", config.read_text())
        config.write_text(f"{rest}dir: {self.folder / name}\nlisten: {address}\n")
        env = os.environ | self._names_of(name) | {"TRIXEL_HEAP": "384m"}
        with open(self.folder / f"{name}.log", "ab") as log:
            command = [REPOSITORY / "trixel", "node", "--config", config]
            self.nodes[name] = subprocess.Popen(command, env=env, stdout=log, stderr=log)
        self.callback(self.kill, name)

    def _names_of(self, who):
        return {"JAVA_TOOL_OPTIONS": f"-Djdk.net.hosts.file={self.folder / who}.hosts -XX:ActiveProcessorCount=2"}

    def call(self, *arguments, **options):
        """As a client of the first site."""
        files = [f"{site_of(self.names[0])}.env", "operator.token.env"]
        lines = [line for file in files for line in (self.folder / "federation" / file).read_text().splitlines()]
        env = dict(shlex.split(line)[1].split("=", 1) for line in lines)
        return trixel(*arguments, env=env | self._names_of("client"), **options)

    def await_sound(self):
        eventually(lambda: self.call("status", check=True).status == 0, "the federation is sound", pause=1)

    def cut(self, *sites):
        for other, route in self.routes.items():
            if site_of(other) in sites:
                route.close()

    def kill(self, *names):
        for name in names:
            self.nodes[name].kill()
            self.nodes[name].wait()


def site_of(name):
    return name.rsplit("-", 1)[0]
