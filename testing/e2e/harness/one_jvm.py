"""Runs clients' commands in JVMs that last, since most of a short command's time goes on starting one."""

import json
import select
import subprocess
import threading
from pathlib import Path

COMMANDS = ("inspect", "dataset", "ingest", "delete", "explain", "run", "status")
COMMANDS += ("user", "audit", "jobs", "cancel", "versions", "tag")


class LastingJvms:
    """Keeps a JVM for each environment and working folder. Commands take turns, so each has a client's whole heap."""

    def __init__(self, folder: Path, further_commands: tuple[str, ...] = ()) -> None:
        self.commands = COMMANDS + further_commands
        self._folder = folder
        self._jvms: dict[str, subprocess.Popen[bytes]] = {}
        self._turn = threading.Lock()

    def run(self, arguments: list[str], env: dict[str, str], cwd: Path | None, seconds: float) -> tuple[int, str, str]:
        """Returns the exit status, the standard output and the standard error."""
        key = repr((cwd, sorted(pair for pair in env.items() if pair[0] != "PYTEST_CURRENT_TEST")))
        with self._turn, open(self._folder / "stderr", "a+") as stray:
            if key not in self._jvms:
                command = [str(Path(__file__).with_name("command_loop.sh"))]
                pipe = subprocess.PIPE
                self._jvms[key] = subprocess.Popen(command, env=env, cwd=cwd, stdin=pipe, stdout=pipe, stderr=stray)
            jvm = self._jvms[key]
            assert jvm.stdin and jvm.stdout
            jvm.stdin.write(json.dumps(arguments).encode() + b"\n")
            jvm.stdin.flush()
            answer = jvm.stdout.readline() if select.select([jvm.stdout], [], [], seconds)[0] else b""
            # What a library prints by itself belongs to the command's standard error too.
            stray.seek(0)
            printed = stray.read()
            stray.truncate(0)
            if not answer:
                _end(self._jvms.pop(key))
                raise AssertionError(f"trixel {arguments} hung, or ended its JVM\n{printed}")
        status, stdout, stderr = json.loads(answer)
        return status, stdout, printed + stderr

    def close(self) -> None:
        for jvm in self._jvms.values():
            _end(jvm)


def _end(jvm: subprocess.Popen[bytes]) -> None:
    jvm.kill()
    jvm.communicate()
