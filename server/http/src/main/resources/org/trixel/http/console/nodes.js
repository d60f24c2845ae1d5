// The federation's sites, nodes and links.
import { call, request } from "./api.js";
import { age, facts, note, panel, sized, table, verdict } from "./dom.js";
import * as format from "./format.js";

const CLASSES = ["job", "ingest", "repair"];

export async function nodesPage(page) {
  const [status, metrics] = await Promise.all([call("Status"), request("metrics").then((response) => response.text())]);
  const down = status.nodes.filter((node) => !node.up).length;
  const summary = facts({
    Catalog: verdict(status.catalogAvailable, status.catalogAvailable ? `version ${status.version}` : "unavailable"),
    Nodes: verdict(!down, `${status.nodes.length - down} up, ${down} down`),
    "Fully replicated": verdict(status.fullyReplicated, status.fullyReplicated ? "yes" : "no"),
    "Survives now": status.survives,
    Promised: status.promised,
    "At risk": status.risk && verdict(!status.risk.belowCopyRule, riskOf(status.risk)),
  });
  const sites = d3.groups(status.nodes, (node) => node.site);
  page.append(
    sized("full", panel("Federation", summary, age())),
    ...sites.map(([site, nodes]) => panel(site, table(["Node", "Catalog", "State", "Stored"], nodes.map(nodeRow)))),
    sized("full", links(metrics, sites)),
  );
}

function riskOf({ belowCopyRule, withoutCopy }) {
  const percent = (share) => `${Math.ceil(100 * share)}%`;
  if (!belowCopyRule) return "nothing";
  return `${percent(belowCopyRule)} of tiles have too few copies` + (withoutCopy ? `; ${percent(withoutCopy)} have no complete copy that is up` : "");
}

function nodeRow(node) {
  const isNeeded = node.slots || node.voter || node.hasIdleSeat || (node.up && node.hasHintedCopies);
  const leaving = !node.draining ? "" : isNeeded ? ", draining" : ", drained";
  const role = node.leader ? "leader" : node.voter ? "voter" : "";
  const trouble = troubleOf(node);
  return [node.name, role, verdict(!trouble, (trouble || "up") + leaving), node.up ? format.bytes(node.bytesStored) : ""];
}

function troubleOf(node) {
  if (!node.up) return node.diskFault ? "disk failed" : "down";
  if (node.diskFull) return "disk full";
  if (node.missingPieces > 0) return `lacks ${format.count(node.missingPieces)} pieces`;
  return node.caughtUp ? "" : "catching up";
}

/** A node measures only its own use of the links. */
function links(metrics, sites) {
  const sample = (name) => metrics.split("\n").find((line) => line.startsWith(name + " "))?.split(" ")[1];
  const millis = (seconds) => (seconds ? `${Math.round(1000 * seconds)} ms` : "");
  const [, self, home] = metrics.match(/^trixel_node\{node="(.*?)".*site="(.*?)"/m);
  const rows = sites.filter(([site]) => site !== home).map(([site, nodes]) => [
    site,
    ...["round_trip", "queue"].map((kind) => (nodes.some((node) => node.up) ? millis(sample(`trixel_link_${kind}_seconds{to="${site}"}`)) : "no answer")),
    ...CLASSES.map((kind) => format.bytes(sample(`trixel_link_sent_bytes_total{class="${kind}",to="${site}"}`) ?? 0)),
  ]);
  const headings = ["To", "Round trip", "Queue", "Sent for jobs", "for ingests", "for repair"];
  return panel(`Links from ${self}`, rows.length ? table(headings, rows) : note("There is only one site."));
}
