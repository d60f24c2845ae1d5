// Builds elements. Strings become text nodes and never markup, so users' words stay text.

export function element(tag, properties = {}, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children);
  return made;
}

export const panel = (title, ...children) => element("section", {}, element("h2", {}, title), ...children);
export const sized = (className, section) => Object.assign(section, { className });
export const note = (text) => element("p", { className: "note" }, text);
export const age = () => note(`As of ${new Date().toLocaleTimeString()}. Reload the page for newer figures.`);
export const controls = (...children) => element("div", { className: "controls" }, ...children);
export const button = (text, onclick, className = "") => element("button", { onclick, className }, text);
export const verdict = (isGood, text) => element("span", { className: isGood ? "good" : "bad" }, text);
export const showError = (text) => Object.assign(document.querySelector("[role=alert]"), { textContent: text, hidden: !text });

export function table(headings, rows) {
  const line = (tag, cells) => element("tr", {}, ...cells.map((cell) => element(tag, {}, cell)));
  return element("table", {}, line("th", headings), ...rows.map((cells) => line("td", cells)));
}

/** Leaves out the facts that are empty. */
export function facts(byName) {
  const known = Object.entries(byName).filter(([, value]) => value);
  return element("dl", {}, ...known.flatMap(([name, value]) => [element("dt", {}, name), element("dd", {}, value)]));
}

/** Tells the index of each choice. */
export function choice(label, names, onChoice) {
  const onchange = (event) => onChoice(event.target.selectedIndex);
  return element("label", {}, label, element("select", { onchange }, ...names.map((name) => new Option(name))));
}
