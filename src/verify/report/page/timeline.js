// The plots against time: of a venue or the whole run, and of the selected device.

const EVENT_LANE_PIXELS = 18;
const LETTER_PIXELS = 6.5;

// An event names a venue with all its copies, such as "block" for "block.3".
function concerns(event, { place, copy_of }) {
  return !place || !event.venue || event.venue === place || event.venue === copy_of;
}

class Timeline {
  constructor(onSeek) {
    Object.assign(this, {
      onSeek,
      cursors: new Map(),
      time: { from: 0, to: Math.max(figures.duration_s, lastSecond + 1) },
    });
  }

  drawVenue(venue) {
    const { series } = venue;
    // The checker measures the recovery of receivers alone.
    this.events = figures.events
      .filter((event) => concerns(event, venue))
      .map((event) => (venue.of_guests ? { ...event, recovery_s: null } : event));
    const steps = (name) => series[name].map((value, k) => [(k + 0.5) * series.step_s, value]);
    const spread = (name) => [
      [steps(`${name}_max`), COLOUR.poor, "worst device"],
      [steps(`${name}_p50`), COLOUR.blue, "median"],
    ];
    this.drawEvents(venue === wholeRun);
    const title =
      series.step_s > 1 ? `Devices, %, in the worst second of each ${series.step_s}` : "Devices, %";
    const rates = this.plot("rates", title, 100, [
      [steps("fixing"), COLOUR.blue, "running, with a fix"],
      [steps("good"), COLOUR.good, figures.scored ? "eligible, with a good fix" : "eligible and available"],
    ]);
    const wrong = [...series.wrong.keys()].filter((k) => series.wrong[k]);
    for (const k of wrong)
      rates.box(k * series.step_s, (k + 1) * series.step_s, 0, 10, COLOUR.wrong, { class: "wrong" });
    if (wrong.length) addToKey(byId("rates-key"), ["■", COLOUR.wrong, "wrong fixes"]);
    this.plot("latency", "Latency, ms", limits.deadline_ms, spread("latency"), "deadline");
    this.plot("link", "Link load over 5 s, kbit/s", figures.budget_kbit_s, spread("link"), "budget");
  }

  drawDevice(device) {
    const states = device?.points.map((point) => stateOfPoint(device, point)) ?? [];
    const line = (axis, part) =>
      states.map((state) => [
        state.second + 0.5,
        state.fix ? Math.log10(Math.max(state[axis][part], 1)) : null,
      ]);
    const lines = [
      [line("horizontal", "bound"), COLOUR.blue, "horizontal bound"],
      [line("vertical", "bound"), COLOUR.blue + "60", "vertical bound"],
    ];
    if (figures.scored) {
      lines.push(
        [line("horizontal", "error"), COLOUR.ink, "horizontal error"],
        [line("vertical", "error"), COLOUR.ink + "50", "vertical error"],
      );
    }
    const chart = this.chart(
      "track",
      150,
      { ...this.time },
      logAxis(-0.35, Math.max(2, highestOf(lines)) + 0.1),
    );
    this.drawLines("track", chart, `Device ${device?.id ?? ""}, m`, lines);
    addToKey(byId("track-key"), ["■", COLOUR.good, "its state, in the map's colours"]);
    // One box for each spell of a grade. The short ones come last, so that none is hidden.
    const starts = states.filter(({ grade }, k) => grade !== states[k - 1]?.grade);
    const spells = starts.map(({ second, grade }, k) => ({
      second,
      grade,
      end: starts[k + 1]?.second ?? states.at(-1).second + 1,
    }));
    for (const { second, end, grade } of spells.sort((a, b) => b.end - b.second - (a.end - a.second))) {
      chart.box(second, end, -0.35, -0.1, GRADES[grade].colour, { class: `grade-${grade}` });
    }
  }

  chart(id, height, xAxis, yAxis) {
    const chart = new Chart(byId(id), height, xAxis, yAxis);
    if (id !== "events") {
      for (const event of this.events)
        chart.box(...this.span(event), yAxis.from, yAxis.to, COLOUR.poor + "18");
    }
    this.cursors.set(id, [
      chart,
      add(chart.svg, "line", { y1: chart.top, y2: chart.bottom, stroke: COLOUR.ink + "90" }),
    ]);
    chart.svg.onclick = (event) => {
      const perPixel = xAxis.to / (chart.right - chart.left);
      const right = event.clientX - chart.svg.getBoundingClientRect().left - chart.left;
      this.onSeek(right * perPixel, perPixel, id === "track");
    };
    return chart;
  }

  span({ at_s, for_s }) {
    return [at_s, at_s + for_s].map((second) => Math.min(Math.max(second, 0), this.time.to));
  }

  // Each event goes into the first lane that has room for it and its label.
  drawEvents(namesVenues) {
    const scale = new Chart(byId("events"), 0, this.time, { from: 0, to: 1 });
    const taken = [];
    const placed = this.events.map((event) => {
      const recovery =
        event.recovery_s === "inf"
          ? ", no recovery"
          : event.recovery_s === null
            ? ""
            : `, recovery ${shown(event.recovery_s, 0, " s")}`;
      const label = `${event.kind}${namesVenues && event.venue ? ` in ${event.venue}` : ""}${recovery}`;
      const [from, to] = this.span(event).map((second) => scale.x(second));
      const width = LETTER_PIXELS * label.length;
      const x =
        to + 5 + width < scale.right
          ? to + 5
          : from - 5 - width > 0
            ? from - 5 - width
            : Math.max(Math.min(from + 4, scale.right - width), 0);
      const [left, right] = [Math.min(from, x), Math.max(to, x + width)];
      const free = taken.findIndex((end) => end + 8 < left);
      const lane = free < 0 ? taken.length : free;
      taken[lane] = right;
      return { event, label, lane, place: x + width < from ? { x: from - 5, "text-anchor": "end" } : { x } };
    });
    const lanes = Math.max(taken.length, 1);
    const chart = this.chart(
      "events",
      8 + EVENT_LANE_PIXELS * lanes,
      { ...this.time, ticks: [] },
      { from: -lanes, to: 0, ticks: [] },
    );
    if (!placed.length) add(chart.svg, "text", { x: chart.left + 4, y: chart.y(-0.7) }, "No events");
    for (const { event, label, lane, place } of placed) {
      chart.box(...this.span(event), -lane - 0.85, -lane - 0.15, COLOUR.poor + "a0", { class: "event" });
      add(chart.svg, "text", { ...place, y: chart.y(-lane - 0.72) }, label);
    }
  }

  plot(id, title, limit, lines, limitName) {
    const chart = this.chart(id, 110, this.time, {
      from: 0,
      to: 1.05 * Math.max(limit, 1, highestOf(lines)),
    });
    this.drawLines(id, chart, title, lines);
    if (limitName) {
      chart.line(
        [
          [0, limit],
          [this.time.to, limit],
        ],
        COLOUR.wrong,
        { "stroke-dasharray": "4 4" },
      );
      addToKey(byId(`${id}-key`), ["╍", COLOUR.wrong, limitName]);
    }
    return chart;
  }

  drawLines(id, chart, title, lines) {
    for (const [points, colour] of lines)
      chart.line(points, colour, { "stroke-width": 1.5, class: "series" });
    setKey(
      `${id}-key`,
      title,
      lines.map(([, colour, name]) => ["━", colour, name]),
    );
  }

  mark(second) {
    for (const [chart, cursor] of this.cursors.values()) {
      for (const end of ["x1", "x2"]) cursor.setAttribute(end, chart.x(second + 0.5));
    }
  }
}

const highestOf = (lines) =>
  lines.flatMap(([points]) => points).reduce((highest, [, value]) => Math.max(highest, value), 0);
