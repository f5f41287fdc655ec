// Building and updating elements. Text from the study is never parsed as markup.

export const byId = (id) => document.getElementById(id);

function filled(node, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  node.append(...children);
  return node;
}

export function html(tag, attributes = {}, ...children) {
  return filled(document.createElement(tag), attributes, children);
}

export function svg(tag, attributes = {}, ...children) {
  return filled(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

// Leaves equal content alone, so that a refresh loses no selection, focus or open menu.
export function fill(parent, ...children) {
  const fresh = html("div", {}, ...children);
  if (fresh.innerHTML !== parent.innerHTML) parent.replaceChildren(...fresh.childNodes);
}

export function table(headings, rows) {
  const row = (tag, cells) => html("tr", {}, ...cells.map((cell) => html(tag, {}, cell)));
  const body = html("tbody", {}, ...rows.map((cells) => row("td", cells)));
  return html("table", {}, html("thead", {}, row("th", headings)), body);
}

export const note = (text) => html("p", { class: "quiet" }, text);

// `tone` is good, warn, bad or empty.
export const badge = (text, tone) => html("span", { class: `badge ${tone}` }, text);

// `choices` are [value, label] pairs.
export function offer(select, choices, chosen) {
  fill(select, ...choices.map(([value, label]) => html("option", { value }, label)));
  if (select.value !== String(chosen)) select.value = chosen;
}

// Like offer(), for a row of buttons. They are kept, so that no click falls between two refreshes.
export function offerButtons(group, choices, chosen, choose) {
  choices.forEach(([value, label], i) => {
    const button = group.children[i] ?? group.appendChild(html("button", { value }));
    fill(button, label);
    button.setAttribute("aria-pressed", value === chosen);
    button.onclick = () => choose(value);
  });
}

export function download(name, blob) {
  const href = URL.createObjectURL(blob);
  html("a", { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}

// Gives the canvas `density` pixels for each of the page's, and returns a context in the page's.
export function sharpContext(canvas, width, height, density = devicePixelRatio) {
  const size = [Math.round(width * density), Math.round(height * density)];
  if (canvas.width !== size[0] || canvas.height !== size[1]) [canvas.width, canvas.height] = size;
  const context = canvas.getContext("2d");
  context.setTransform(density, 0, 0, density, 0, 0);
  return context;
}

// How the name of a saved file begins.
export const fileStem = (study, { scenario, weights }, { sets }) =>
  [study.name, scenario, sets.length > 1 && weights].filter(Boolean).join("-");
