// One device's correlation power over code delay, for each satellite: alone, and summed with its peers'.
// Values are tenths of a standard deviation of the noise.

function drawImage(id, delays, satellites) {
  const curves = satellites.map((satellite) => satellite[id].map((value) => value / 10));
  const highest = Math.max(5, ...curves.flat());
  const delayAxis = { from: delays[0], to: delays.at(-1), title: "Code delay from expected, m" };
  const chart = new Chart(id, 230, delayAxis, { from: -3, to: 1.05 * highest, title: "Power, noise σ" });
  chart.box(delayAxis.from, delayAxis.to, -3, 3, COLOUR.none + "45");
  curves.forEach((curve, k) => {
    if (!curve.length) return;
    const colour = `hsl(${(360 * k) / curves.length} 60% 42%)`;
    const points = curve.map((value, i) => [delays[i], Math.max(value, -3)]);
    const name = `G${String(satellites[k].prn).padStart(2, "0")}`;
    add(chart.line(points, colour, { "stroke-width": 1.5, class: "satellite" }), "title", {}, name);
    const [delay, power] = points[curve.indexOf(Math.max(...curve))];
    add(chart.svg, "circle", { cx: chart.x(delay), cy: chart.y(power), r: 3, fill: colour });
  });
}

function drawImages({ device, frames, delay_m, note }, second) {
  byId("images").hidden = !frames.length;
  byId("images-note").textContent = note;
  if (!frames.length) return;
  const frame = frames.reduce((a, b) => (Math.abs(b.second - second) < Math.abs(a.second - second) ? b : a));
  const hasOwn = frame.satellites.some(({ solo }) => solo.length);
  byId("solo-title").textContent = hasOwn ? "Alone" : "Alone: its own grid was not in the sum";
  byId("joint-title").textContent = `With ${frame.peers} peers`;
  byId("images-note").textContent =
    `Device ${device}, second ${frame.second}. A line is a satellite, and a dot its peak. ` +
    "The grey band is the noise, ±3 σ: note the two scales.";
  drawImage("solo", delay_m, frame.satellites);
  drawImage("joint", delay_m, frame.satellites);
}
