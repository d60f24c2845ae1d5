// An editor for a job, which runs it and draws its result.
import { call, session, TIMEOUT } from "./api.js";
import { describeDataset } from "./datasets.js";
import { button, controls, element, facts, note, panel, sized } from "./dom.js";
import * as format from "./format.js";
import { follow } from "./result.js";

const DAY = 86_400_000;
const PLAIN_YAML = /^(?!(null|true|false|yes|no|on|off)$)[a-z][\w.()"-]*$/i;
const EXAMPLE = `from: rain
join:
  cloud: {match: cell, within: 30m}
time: [2015-01-01, 2015-01-05]
where: cloud.mask == 0
group: {degrees: 1, time: day}
compute:
  clear_rain: mean(rain.rate)
  samples: count(rain.rate)
`;

export async function editorPage(page, dataset) {
  if (dataset) {
    sessionStorage.setItem("job", exampleFor(await describeDataset(dataset)));
    // Otherwise a reload, or going back, would put the example over the user's text.
    history.replaceState(history.state, "", "#editor");
  }
  const value = sessionStorage.getItem("job") ?? EXAMPLE;
  const oninput = () => sessionStorage.setItem("job", text.value);
  const text = element("textarea", { value, rows: 12, spellcheck: false, ariaLabel: "Job", oninput });
  const [counters, picture, address] = [element("div"), element("div", {}, note("Run a job to see its result here.")), element("div")];
  const submission = () => ({ id: crypto.randomUUID(), text: text.value, user: "console", ...TIMEOUT });
  const cancel = Object.assign(button("Cancel"), { hidden: true });

  function clear() {
    session.endCalls();
    cancel.hidden = true;
    for (const part of [counters, picture, address]) part.replaceChildren();
  }

  async function run({ detail: clicks, target }) {
    if (clicks > 1) return;
    clear();
    target.disabled = true;
    const { job, zarrUrl } = await call("Submit", { ...submission(), detached: true }).finally(() => (target.disabled = false));
    function offerAddress({ axes }) {
      if (axes.some((axis) => "cells" in axis)) return;
      address.replaceChildren(controls(button("Copy Zarr address", () => navigator.clipboard.writeText(zarrUrl))));
    }
    Object.assign(cancel, { hidden: false, onclick: () => call("CancelJob", { job, ...TIMEOUT }) });
    try {
      await follow(job, counters, picture, offerAddress);
    } catch (error) {
      if (error.name !== "AbortError") address.replaceChildren();
      throw error;
    } finally {
      cancel.hidden = true;
    }
  }

  async function explain() {
    clear();
    const plan = await call("Explain", submission());
    counters.replaceChildren(
      facts({
        Cells: format.count(plan.cells),
        Tiles: format.count(plan.tiles),
        Result: format.bytes(plan.resultBytes),
        "Between sites": format.bytes(plan.crossSiteBytes),
        Refused: plan.refusal,
      }),
    );
  }

  page.append(
    panel("Job", text, controls(button("Run", run, "primary"), button("Explain", explain), cancel), counters),
    sized("large", panel("Result", picture, address)),
  );
}

function exampleFor({ dataset, coverage }) {
  const times = coverage?.jobTimes;
  const [{ name, dimensions }] = dataset.variables;
  const start = times && Math.floor(times.start / DAY) * DAY;
  const variable = /^\w+$/.test(name) ? name : name.includes('"') ? `'${name}'` : `"${name}"`;
  const yaml = (text) => (PLAIN_YAML.test(text) ? text : JSON.stringify(text));
  const levels = dimensions.map((dimension) => `${yaml(dimension.name)}: ${dimension.values[0]}`).join(", ");
  return [
    `from: ${yaml(dataset.name)}`,
    times && `time: [${[start, start + DAY].map((day) => format.time(day, dataset.calendar)).join(", ")}]`,
    levels && `select: {${yaml(dataset.name)}: {${levels}}}`,
    "group: {degrees: 1}",
    `compute:\n  mean: ${yaml(`mean(${dataset.name}.${variable})`)}\n`,
  ].filter(Boolean).join("\n");
}
