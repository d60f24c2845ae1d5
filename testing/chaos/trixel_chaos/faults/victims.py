"""Maps a schedule's victims, which are initial members, to the nodes that have replaced them when the fault comes."""

import re
from collections import Counter
from dataclasses import replace
from pathlib import Path
from random import Random

from . import disks


class Victims:
    def __init__(self, cluster):
        self.cluster = cluster
        self._initial_members = {site: cluster.names(site) for site in cluster.sites()}
        self._places = {name: name for name in cluster.names()}

    def of(self, fault, cue):
        self._pass_on_places()
        random = Random(fault.seed)
        match fault.scope:
            case "leader":
                return replace(fault, nodes=[self._leader()])
            case "entry" | "mergers":
                url = cue["urls"][0] if cue else self.cluster.nodes()[0]["url"]
                entry = next(node for node in self.cluster.nodes() if node["url"] == url)
                if fault.kind.startswith("partition"):
                    site, rest = entry["site"], [each for each in self._initial_members if each != entry["site"]]
                    cuts = [(site, each) for each in rest] + [(each, site) for each in rest]
                    return replace(fault, cuts=cuts, sites=[site])
                others = [name for name in self.cluster.names(entry["site"]) if name != entry["name"]]
                return replace(fault, nodes=others if fault.scope == "mergers" else [entry["name"]])
            case "site+movers":
                changing = max(self._initial_members, key=lambda site: len(self.cluster.names(site)))
                site = random.choice([each for each in self._initial_members if each != changing])
                movers = random.sample(self.cluster.names(changing), 2)
                return replace(fault, nodes=self.cluster.names(site) + movers, sites=[site])
        nodes, absent, silent = map(self._present, (fault.nodes, fault.absent, fault.silent))
        return replace(fault, nodes=nodes, absent=absent, silent=silent)

    def _present(self, names):
        """All of a site's initial members stand for all its nodes."""
        whole = [site for site, initial_members in self._initial_members.items() if set(initial_members) <= set(names)]
        newcomers = [name for site in whole for name in self.cluster.names(site)]
        return list(dict.fromkeys([self._places[name] for name in names] + newcomers))

    def _pass_on_places(self):
        for site, initial_members in self._initial_members.items():
            present = self.cluster.names(site)
            for initial_member in initial_members:
                if self._places[initial_member] not in present:
                    self._places[initial_member] = next(name for name in present if name not in self._places.values())

    def _leader(self):
        """No command names it. It has the most votes of the latest term, in the files that Ratis keeps."""
        votes = Counter()
        for node in self.cluster.nodes():
            for path in Path(node["dir"], disks.CATALOG).glob("raft/*/*/current/raft-meta"):
                if vote := re.search(r"term=(\d+)\s+votedFor=(\S+)_", path.read_text()):
                    votes[int(vote[1]), vote[2]] += 1
        return max(votes, key=lambda vote: (vote[0], votes[vote]))[1]
