// Error against bound. A cell is [bound, error, fixes, grade], where the first two count steps of a logarithmic scale,
// and the grade is the worst of those fixes that break this bound.

function logAxis(from, to, title) {
  const ticks = [];
  for (let power = Math.ceil(from); power <= to; ++power) ticks.push([power, +`1e${power}`]);
  const thirds = to - from > 3 ? [] : ticks.map(([power]) => [power + Math.log10(3), +`3e${power}`]);
  return { from, to, title, ticks: [...ticks, ...thirds].filter(([value]) => value <= to) };
}

function drawBoundPlot(id, name) {
  const [cells, { per_decade }] = [run.plot[id], run.plot];
  const decades = (k, pick, least) => cells.reduce((end, cell) => pick(end, cell[k] / per_decade), least);
  const x = logAxis(Math.floor(decades(0, Math.min, 1)), decades(0, Math.max, 2.4) + 0.1, `${name} bound, m`);
  const y = logAxis(-1, Math.max(x.to, decades(1, Math.max, 0) + 0.1), `${name} error, m`);
  const chart = new Chart(byId(id), 220, x, y);
  const corners = [
    [x.from, x.from],
    [x.to, x.to],
    [x.to, y.to],
    [x.from, y.to],
  ];
  chart.line(corners, "none", { fill: COLOUR.wrong + "14" });
  const most = cells.reduce((count, cell) => Math.max(count, cell[2]), 2);
  for (const [bound, error, count, grade] of cells) {
    const edges = [bound, bound + 1, error, error + 1].map((cell) => cell / per_decade);
    const isWrong = grade >= WRONG_OUTSIDE_ENVELOPE;
    const fill = isWrong ? GRADES[grade].colour : shade(0.2 + (0.8 * Math.log(count)) / Math.log(most));
    const cell = chart.box(...edges, fill, {
      class: isWrong ? "cell wrong" : "cell",
      stroke: isWrong ? fill : "none",
    });
    add(cell, "title", {}, plural(count, "fix", "fixes"));
  }
  chart.line(corners.slice(0, 2), COLOUR.wrong);
}

function drawBounds() {
  byId("bounds-panel").hidden = !figures.scored;
  if (!figures.scored) return;
  drawBoundPlot("horizontal", "Horizontal");
  drawBoundPlot("vertical", "Vertical");
  setKey("bounds-key", `All ${plural(figures.fixes, "fix", "fixes")} of the run`, [
    ["■", shade(0.6), "inside the bound; darker is more"],
    ...GRADES.slice(WRONG_OUTSIDE_ENVELOPE).map(({ colour, name }) => ["■", colour, name]),
  ]);
}
