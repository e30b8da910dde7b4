// Elements and axes. All text goes in as textContent, so nothing from a run is ever read as markup.

const COLOUR = {
  good: "#14866d",
  poor: "#d98a00",
  wrong: "#d3261a",
  uncovered: "#a12fb0",
  none: "#9aa39d",
  ink: "#1d2420",
  blue: "#2f62b5",
  grid: "#e9ece8",
};

const SVG_NAMESPACE = "http://www.w3.org/2000/svg";

const byId = (id) => document.getElementById(id);

function add(parent, tag, attributes = {}, text = "") {
  const element = document.createElementNS(tag === "svg" ? SVG_NAMESPACE : parent.namespaceURI, tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.textContent = text;
  return parent.appendChild(element);
}

// A figure is a number, null where nothing was counted, or "inf".
function shown(value, digits, unit = "") {
  if (value === null) return "–";
  return value === "inf" ? "no fix" : value.toFixed(digits) + unit;
}
const percent = (share) => shown(share === null ? null : 100 * share, 2, "%");
const counted = (count) => count.toLocaleString("en");
const plural = (count, one, many = `${one}s`) => `${counted(count)} ${count === 1 ? one : many}`;

function addToKey(key, [sign, colour, text]) {
  const entry = add(key, "span");
  add(entry, "i", { style: `color: ${colour}` }, sign);
  entry.append(text);
}

function setKey(id, title, entries) {
  const key = byId(id);
  key.replaceChildren();
  if (title) add(key, "b", {}, title);
  for (const entry of entries) addToKey(key, entry);
}

// The smallest of 1, 2, 5, 10, 20, ... that is at least `least`.
function roundStep(least) {
  const decade = 10 ** Math.floor(Math.log10(least));
  return decade * [1, 2, 5, 10].find((factor) => factor * decade >= least * 0.999);
}

function ticksOf(axis, pixels) {
  if (axis.ticks) return axis.ticks;
  const step = roundStep(Math.max(axis.to - axis.from, 1) / Math.max(pixels, 2));
  const ticks = [];
  for (let k = Math.ceil(axis.from / step); k * step <= axis.to; ++k)
    ticks.push([k * step, +(k * step).toPrecision(6)]);
  return ticks;
}

// An axis is {from, to, title}, and may list its own ticks as [value, label].
class Chart {
  constructor(svg, height, xAxis, yAxis) {
    this.svg = svg;
    this.svg.replaceChildren();
    this.svg.setAttribute("height", height);
    Object.assign(this, { xAxis, yAxis, left: 44, top: 6 });
    this.right = this.svg.clientWidth - 14;
    this.bottom = height - (xAxis.title ? 34 : xAxis.ticks?.length === 0 ? 2 : 18);
    this.drawAxes(height);
  }

  x(value) {
    return (
      this.left + ((value - this.xAxis.from) / (this.xAxis.to - this.xAxis.from)) * (this.right - this.left)
    );
  }

  y(value) {
    return (
      this.bottom - ((value - this.yAxis.from) / (this.yAxis.to - this.yAxis.from)) * (this.bottom - this.top)
    );
  }

  drawAxes(height) {
    const { svg, xAxis, yAxis } = this;
    for (const [value, label] of ticksOf(
      xAxis,
      (this.right - this.left) / (14 + 8 * String(Math.round(xAxis.to)).length),
    )) {
      this.line(
        [
          [value, yAxis.from],
          [value, yAxis.to],
        ],
        COLOUR.grid,
      );
      add(svg, "text", { x: this.x(value), y: this.bottom + 14, "text-anchor": "middle" }, label);
    }
    for (const [value, label] of ticksOf(yAxis, (this.bottom - this.top) / 18)) {
      this.line(
        [
          [xAxis.from, value],
          [xAxis.to, value],
        ],
        COLOUR.grid,
      );
      add(
        svg,
        "text",
        { x: this.left - 5, y: this.y(value) + 4, "text-anchor": "end" },
        label >= 1000 ? `${label / 1000}k` : label,
      );
    }
    add(
      svg,
      "text",
      { x: (this.left + this.right) / 2, y: height - 4, "text-anchor": "middle" },
      xAxis.title,
    );
    const turn = `translate(11 ${(this.top + this.bottom) / 2}) rotate(-90)`;
    add(svg, "text", { transform: turn, "text-anchor": "middle" }, yAxis.title);
  }

  // A point whose y is null leaves a gap.
  line(points, stroke, attributes = {}) {
    const steps = points.map(([x, y], k) => {
      if (y === null) return "";
      const place = `${this.x(x).toFixed(1)} ${this.y(y).toFixed(1)}`;
      return k === 0 || points[k - 1][1] === null ? `M${place}h0.1` : `L${place}`;
    });
    return add(this.svg, "path", {
      d: steps.join(""),
      fill: "none",
      stroke,
      "stroke-linecap": "round",
      "stroke-linejoin": "round",
      ...attributes,
    });
  }

  box(x0, x1, y0, y1, fill, attributes = {}) {
    const [x, y] = [this.x(x0), this.y(y1)];
    const size = { width: Math.max(this.x(x1) - x, 2), height: Math.max(this.y(y0) - y, 1) };
    return add(this.svg, "rect", { x, y, ...size, fill, ...attributes });
  }
}

// From pale for 0 to dark for 1, evenly in lightness.
function shade(level) {
  const t = Math.min(Math.max(level, 0), 1);
  return `hsl(${70 + 130 * t} 55% ${93 - 76 * t}%)`;
}
