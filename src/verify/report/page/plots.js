// Error against bound, and the plots against time.

function drawBounds({ cells, per_decade }, figures) {
  const decades = (k, round, least) => cells.reduce((end, cell) => round(end, cell[k] / per_decade), least);
  const axis = (from, to, title) => {
    const ticks = [];
    for (let power = Math.ceil(from); power <= to; ++power) {
      for (const factor of [1, 3]) ticks.push([power + Math.log10(factor), +(factor * 10 ** power).toPrecision(1)]);
    }
    return { from, to, title, ticks: ticks.filter(([value]) => value <= to) };
  };
  const x = axis(Math.floor(decades(0, Math.min, 1)), decades(0, Math.max, 2.4) + 0.1, "Bound, m");
  const y = axis(-1, Math.max(x.to, decades(1, Math.max, 0) + 0.1), "Error, m");
  const chart = new Chart("bounds", 250, x, y);
  const corners = [[x.from, x.from], [x.to, x.to], [x.to, y.to], [x.from, y.to]];
  chart.line(corners, "none", { fill: COLOUR.wrong + "14" });
  const most = cells.reduce((count, cell) => Math.max(count, cell[2]), 2);
  for (const [bound, error, count] of cells) {
    const edges = [bound, bound + 1, error, error + 1].map((cell) => cell / per_decade);
    const fill = error > bound ? COLOUR.wrong : shade(0.2 + (0.8 * Math.log(count)) / Math.log(most));
    add(chart.box(...edges, fill, { class: "cell", "shape-rendering": "crispEdges" }), "title", {}, `${count} fixes`);
  }
  chart.line(corners.slice(0, 2), COLOUR.wrong);
  add(chart.svg, "text", { x: chart.left + 8, y: chart.top + 16 }, "Violation");
  byId("bounds-note").textContent =
    `${(figures.fixes - figures.uncovered_fixes).toLocaleString("en")} fixes inside the integrity envelope; darker is more. ` +
    `The worst error was ${figures.worst_error_over_bound.value.toFixed(2)} of its bound.`;
}

class Timeline {
  constructor({ figures, series }, onSeek) {
    Object.assign(this, { figures, series, onSeek, cursors: [] });
    this.time = { from: 0, to: Math.max(figures.duration_s, 1) };
    this.drawEvents();
    this.plot("rates", "Devices, %", 100, [
      [series.fixing, COLOUR.blue, "running, with a fix"],
      [series.good, COLOUR.good, "eligible, with a good fix"],
    ]);
    const spread = (name) => [
      [series[`${name}_max`], COLOUR.poor, "worst device"],
      [series[`${name}_p50`], COLOUR.blue, "median"],
    ];
    this.plot("latency", "Latency, ms", 250, spread("latency"), "deadline");
    this.time = { ...this.time, title: "Second of the run" };
    this.plot("link", "Link load over 5 s, kbit/s", figures.budget_kbit_s, spread("link"), "budget");
  }

  chart(id, height, xAxis, yAxis) {
    const chart = new Chart(id, height, xAxis, yAxis);
    const cursor = { y1: chart.top, y2: chart.bottom, stroke: COLOUR.ink };
    this.cursors.push([chart, add(chart.svg, "line", cursor)]);
    chart.svg.onclick = (event) => this.onSeek(((event.offsetX - chart.left) / (chart.right - chart.left)) * xAxis.to);
    return chart;
  }

  span({ at_s, for_s }) {
    return [at_s, at_s + for_s].map((second) => Math.min(Math.max(second, 0), this.time.to));
  }

  drawEvents() {
    const { events } = this.figures;
    const lanes = { from: -Math.max(events.length, 1), to: 0, ticks: [] };
    const chart = this.chart("events", 8 - 18 * lanes.from, { ...this.time, ticks: [] }, lanes);
    if (!events.length) add(chart.svg, "text", { x: chart.left + 4, y: chart.y(-0.7) }, "No events in this run");
    events.forEach((event, k) => {
      const [from, to] = this.span(event);
      chart.box(from, to, -k - 0.85, -k - 0.15, COLOUR.poor, { class: "event" });
      const recovery = event.recovery_s === "inf" ? "no recovery" : `recovery ${shown(event.recovery_s, 0, " s")}`;
      const label = `${event.kind}${event.venue ? ` in ${event.venue}` : ""}, ${recovery}`;
      const place = from > this.time.to - to ? { x: chart.x(from) - 5, "text-anchor": "end" } : { x: chart.x(to) + 5 };
      add(chart.svg, "text", { ...place, y: chart.y(-k - 0.72) }, label);
    });
  }

  plot(id, title, limit, lines, limitName) {
    const highest = Math.max(limit, 1, ...lines.flatMap(([values]) => values));
    const chart = this.chart(id, this.time.title ? 136 : 120, this.time, { from: 0, to: 1.05 * highest });
    for (const event of this.figures.events) chart.box(...this.span(event), 0, chart.yAxis.to, COLOUR.poor + "18");
    const key = lines.map(([, colour, name]) => ["━", colour, name]);
    if (limitName) {
      chart.line([[0, limit], [this.time.to, limit]], COLOUR.wrong, { "stroke-dasharray": "4 4" });
      key.push(["╍", COLOUR.wrong, limitName]);
    }
    for (const [values, colour] of lines) {
      const points = values.map((value, k) => [(k + 0.5) * this.series.step_s, value]);
      chart.line(points, colour, { "stroke-width": 1.5, class: "series" });
    }
    setKey(`${id}-key`, title, key);
  }

  mark(second) {
    for (const [chart, cursor] of this.cursors) {
      for (const end of ["x1", "x2"]) cursor.setAttribute(end, chart.x(second + 0.5));
    }
  }
}
