"""Reads the folder that `trixel configure` wrote for a list of hosts."""

import os
import re
import shlex
from dataclasses import dataclass
from pathlib import Path

LAUNCHER = Path(__file__).resolve().parents[4] / "trixel"


@dataclass(frozen=True)
class Node:
    name: str
    config: Path
    data: Path


def node_at(federation: Path, host: str) -> Node:
    listing = next(federation.glob("*/node.yaml")).read_text()
    names = {at: name for name, at in re.findall(r'- name: "(.*)"\n +site: .*\n +host: "(.*)"', listing)}
    if host not in names:
        raise SystemExit(f"No node in {federation} has the host {host}.")
    config = federation / names[host] / "node.yaml"
    (data,) = re.findall(r'^dir: "(.*)"', config.read_text(), re.MULTILINE)
    return Node(names[host], config, config.parent / data)


def sites(federation: Path) -> list[str]:
    return sorted(path.stem for path in federation.glob("*.env") if path.name != "operator.token.env")


@dataclass(frozen=True)
class Driver:
    """The `number`-th, from 1, of the `count` machines that make the load at each site."""

    federation: Path
    site: str
    number: int
    count: int

    @property
    def name(self) -> str:
        return self.site if self.count == 1 else f"{self.site}-{self.number}"

    def part(self) -> str:
        """Its share of the whole load, as `--part` takes it."""
        names = sites(self.federation)
        if self.site not in names:
            raise SystemExit(f"{self.federation} has the sites {', '.join(names)}, but not {self.site}.")
        return f"{(self.number - 1) * len(names) + names.index(self.site) + 1}/{len(names) * self.count}"

    def environment(self) -> dict[str, str]:
        """That of an operator at its site. Its own share of the site's nodes is listed first."""
        text = "".join((self.federation / f"{name}.env").read_text() for name in (self.site, "operator.token"))
        settings = dict(word.split("=", 1) for word in shlex.split(text, comments=True) if word != "export")
        urls = settings["TRIXEL_URL"].split(",")
        near = len(urls) // len(sites(self.federation))
        first = near * (self.number - 1) // self.count
        return os.environ | settings | {"TRIXEL_URL": ",".join(urls[first:near] + urls[:first] + urls[near:])}
