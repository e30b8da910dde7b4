// The selected fix's correlation power over code delay: alone, and summed with its peers'.
//
// run.images.frames[device][second] is an error's text, or for each system [system, reach in m, PRNs, solo, joint].
// A negative PRN was not used in the fix. Solo and joint are [top, base64], with a byte for each satellite and tap:
// 1 to 255 span floor_sigma to top, in standard deviations of the noise, and 0 is no curve.

const NOISE_BAND_SIGMA = 3;
const POINTS_PER_TAP = 6;
const hasImages = Object.keys(run.images.frames).length > 0;

function unpack([top, text], satellites) {
  const bytes = [...atob(text)].map((character) => character.charCodeAt(0));
  const [taps, floor] = [bytes.length / satellites, run.images.floor_sigma];
  return Array.from({ length: satellites }, (_, k) =>
    bytes
      .slice(k * taps, (k + 1) * taps)
      .filter(Boolean)
      .map((byte) => floor + ((byte - 1) / 254) * (top - floor)),
  );
}

// A Catmull-Rom spline through the taps.
function smooth(taps, reach) {
  const at = (k) => taps[Math.min(Math.max(k, 0), taps.length - 1)];
  const last = (taps.length - 1) * POINTS_PER_TAP;
  return Array.from({ length: last + 1 }, (_, i) => {
    const [k, t] = [Math.floor(i / POINTS_PER_TAP), (i % POINTS_PER_TAP) / POINTS_PER_TAP];
    const [a, b, c, d] = [at(k - 1), at(k), at(k + 1), at(k + 2)];
    const power = b + (t / 2) * (c - a + t * (2 * a - 5 * b + 4 * c - d + t * (3 * (b - c) + d - a)));
    return [reach * ((2 * i) / last - 1), Math.max(power, run.images.floor_sigma)];
  });
}

function drawImage(svg, packed, reach, satellites) {
  const delayAxis = { from: -reach, to: reach, title: "Code delay, m" };
  const chart = new Chart(svg, 128, delayAxis, {
    from: run.images.floor_sigma,
    to: 1.06 * packed[0],
    title: "Power, σ",
  });
  chart.box(-reach, reach, -NOISE_BAND_SIGMA, NOISE_BAND_SIGMA, COLOUR.none + "45");
  const curves = unpack(packed, satellites.length);
  if (!curves.flat().length) add(svg, "text", { x: chart.left + 6, y: chart.top + 14 }, "No grid of its own");
  curves.forEach((taps, k) => {
    if (!taps.length) return;
    const { id, colour, isUsed } = satellites[k];
    const points = smooth(taps, reach);
    const style = {
      "stroke-width": 1.5,
      "stroke-dasharray": isUsed ? "none" : "3 3",
      class: "satellite",
      "data-id": id,
    };
    add(chart.line(points, colour, style), "title", {}, id);
    const [delay, power] = points.reduce((a, b) => (b[1] > a[1] ? b : a));
    add(svg, "circle", { cx: chart.x(delay), cy: chart.y(power), r: 2.5, fill: colour, "data-id": id });
  });
}

let markedSatellite = null;

function markSatellite() {
  const marks = [...byId("images").querySelectorAll("[data-id]")];
  const isShown = marks.some(({ dataset }) => dataset.id === markedSatellite);
  for (const mark of marks) mark.classList.toggle("dim", isShown && mark.dataset.id !== markedSatellite);
}

// A satellite keeps its colour while others come and go, since the order is that of all the run's images.
const skyOrder = run.images.systems.map(() => new Set());
for (const frame of Object.values(run.images.frames).flatMap(Object.values)) {
  if (typeof frame !== "string")
    frame.forEach(([system, , prns]) => prns.forEach((prn) => skyOrder[system].add(Math.abs(prn))));
}

function satelliteOf(system, prn) {
  const rank = [...skyOrder[system]].indexOf(Math.abs(prn));
  return {
    id: run.images.systems[system].letter + String(Math.abs(prn)).padStart(2, "0"),
    colour: `hsl(${(360 * rank) / skyOrder[system].size} 65% ${rank % 2 ? 30 : 46}%)`,
    isUsed: prn > 0,
  };
}

function addSystem([system, reach, prns, solo, joint], peers) {
  const satellites = prns.map((prn) => satelliteOf(system, prn));
  const block = add(byId("images"), "div", { class: "system" });
  const key = add(block, "p", { class: "key" });
  add(key, "b", {}, run.images.systems[system].name);
  for (const { id, colour, isUsed } of satellites) {
    const entry = add(
      key,
      "button",
      { type: "button", "data-id": id, style: `border-bottom: 3px ${isUsed ? "solid" : "dotted"} ${colour}` },
      id,
    );
    entry.onclick = () => {
      markedSatellite = markedSatellite === id ? null : id;
      markSatellite();
    };
  }
  return [
    ["solo", "Alone", solo],
    ["joint", `With ${plural(peers, "peer")}`, joint],
  ].map(([kind, title, packed]) => {
    const figure = add(block, "figure", { class: kind });
    add(figure, "figcaption", {}, title);
    const svg = add(figure, "svg", {
      role: "img",
      "aria-label": `${run.images.systems[system].name}: ${title}`,
    });
    return () => drawImage(svg, packed, reach, satellites);
  });
}

function sayWhyNoImages(note, { venue, device, second }, state) {
  const seconds = Object.entries(run.images.frames[device.id] ?? {}).filter(
    ([, frame]) => typeof frame !== "string",
  );
  const error = run.images.frames[device.id]?.[second];
  const which = `Device ${device.id} has no images for second ${second}`;
  if (!figures.audit && !hasImages) {
    note.append(
      "There are no images. They are recomputed from what --audit keeps, and this run was made without it.",
    );
  } else if (!state?.fix) {
    note.append(`${which}, since it had no fix.`);
  } else if (error) {
    note.append(`${which}, since they cannot be recomputed: ${error}.`);
  } else {
    note.append(`${which} in this page, which keeps them for a share of the fixes.`);
    if (device.id !== run.featured) note.append(` "canopy report --device ${device.id}" keeps more of them.`);
  }
  if (!seconds.length) return;
  const nearest = seconds
    .map(([each]) => +each)
    .reduce((a, b) => (Math.abs(b - second) < Math.abs(a - second) ? b : a));
  note.append(" ");
  addLink(note, { venue, device, second: nearest }, `Go to second ${nearest}, which has them.`);
}

// The {device, second} whose images have the most satellites, if the page has any images.
function fullestFrame() {
  let fullest = null;
  for (const [id, frames] of Object.entries(run.images.frames)) {
    for (const [second, frame] of Object.entries(frames)) {
      const device = deviceById.get(+id);
      const count = Array.isArray(frame) ? frame.flatMap((system) => system[2]).length : 0;
      if (count > (fullest?.count ?? 0) && stateAt(device, +second))
        fullest = { device, second: +second, count };
    }
  }
  return fullest;
}

function drawImages(selection) {
  const { device, second } = selection;
  const note = byId("images-note");
  byId("images").replaceChildren();
  note.replaceChildren();
  if (!device) return;
  const [state, frame] = [stateAt(device, second), run.images.frames[device.id]?.[second]];
  if (!Array.isArray(frame)) return sayWhyNoImages(note, selection, state);
  // Every plot must be in place before any is measured.
  for (const draw of frame.flatMap((system) => addSystem(system, peersOf(state).length))) draw();
  markSatellite();
  note.textContent =
    `Device ${device.id}, second ${second}. A line is a satellite, dotted if the fix did not use it, and a dot is its peak. ` +
    `Each plot has its own scale, and the grey band is the noise, ±${NOISE_BAND_SIGMA} σ.`;
}
