// The user's jobs, or everyone's for an operator, and one job's progress and result.
import { call, TIMEOUT } from "./api.js";
import { button, element, note, panel, sized, table, verdict } from "./dom.js";
import { follow } from "./result.js";

export async function jobsPage(page, id) {
  if (id) return jobPage(page, id);
  const { jobs } = await call("ListJobs", { ...TIMEOUT, wantsStates: true });
  const cancel = (job) => button("Cancel", () => call("CancelJob", { job, ...TIMEOUT }).then(() => jobsPage(page)));
  const rows = jobs.map(({ job, user, state, snapshot }) => [
    element("a", { href: `#jobs/${job}` }, job),
    user,
    state === "FAILED" ? verdict(false, "failed") : state.toLowerCase(),
    snapshot,
    state === "RUNNING" ? cancel(job) : "",
  ]);
  page.replaceChildren(panel("Jobs", jobs.length ? table(["Job", "User", "State", "Snapshot", ""], rows) : note("There are none.")));
}

async function jobPage(page, id) {
  const [text, counters, picture] = [element("pre"), element("div"), element("div")];
  page.append(panel("Job", text, counters), sized("large", panel("Result", picture)));
  await follow(id, counters, picture, (layout) => (text.textContent = layout.jobText));
}
