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


def part_of(federation: Path, site: str) -> str:
    """The share of the load that a site's driver makes, as `--part` takes it."""
    names = sites(federation)
    if site not in names:
        raise SystemExit(f"{federation} has the sites {', '.join(names)}, but not {site}.")
    return f"{names.index(site) + 1}/{len(names)}"


def client_environment(federation: Path, site: str) -> dict[str, str]:
    """That of an operator at the site."""
    text = (federation / f"{site}.env").read_text() + (federation / "operator.token.env").read_text()
    settings = [word.partition("=") for word in shlex.split(text, comments=True) if word != "export"]
    return os.environ | {name: value for name, _, value in settings}
