// The map from above, and under it the same devices seen from the south.

const ZOOM_RANGE_M = [5, 1e7];

// A canvas, with a function from a place [east, north, height] to its pixels.
class Drawing {
  constructor(id) {
    const canvas = byId(id);
    [this.width, this.height] = [canvas.clientWidth, canvas.clientHeight];
    canvas.width = this.width * devicePixelRatio;
    canvas.height = this.height * devicePixelRatio;
    this.pen = canvas.getContext("2d");
    this.pen.scale(devicePixelRatio, devicePixelRatio);
    this.pen.font = "11px system-ui, sans-serif";
    this.toPixels = null;
  }

  shows(place) {
    const [x, y] = this.toPixels(place);
    return x >= 0 && y >= 0 && x <= this.width && y <= this.height;
  }

  circle(place, radius, stroke, fill) {
    const { pen } = this;
    pen.beginPath();
    pen.arc(...this.toPixels(place), radius, 0, 2 * Math.PI);
    Object.assign(pen, { strokeStyle: stroke, fillStyle: fill });
    pen.fill();
    pen.stroke();
  }

  segment(from, to, stroke, lineWidth = 1) {
    const { pen } = this;
    pen.beginPath();
    pen.moveTo(...this.toPixels(from));
    pen.lineTo(...this.toPixels(to));
    Object.assign(pen, { strokeStyle: stroke, lineWidth });
    pen.stroke();
    pen.lineWidth = 1;
  }

  label(text, x, y) {
    this.pen.fillStyle = COLOUR.ink;
    this.pen.fillText(text, x, y);
  }

  // The worst grades lie on top, and the selected device on top of all.
  devices(states, selected, radius) {
    const others = states.filter((state) => state !== selected).sort((a, b) => a.grade - b.grade);
    for (const state of others) this.device(state, radius);
    if (selected) this.device(selected, radius + 3);
  }

  device({ truth, fix, grade }, radius) {
    const { colour } = GRADES[grade];
    if (figures.scored || !fix) this.circle(truth, radius, COLOUR.ink, fix ? "#fff" : colour);
    if (!fix) return;
    this.segment(truth, fix, colour);
    this.circle(fix, (figures.scored ? 0.7 : 1) * radius, colour, colour);
  }
}

function extremes(places, axis) {
  return places.reduce(
    ([low, high], place) => [Math.min(low, place[axis]), Math.max(high, place[axis])],
    [Infinity, -Infinity],
  );
}

class MapView {
  constructor(onPick) {
    Object.assign(this, {
      onPick,
      canvas: byId("map"),
      centre: [0, 0],
      extent: [100, 100],
      devices: [],
      isMoved: false,
    });
    listenToGestures(this.canvas, this);
    setKey("map-key", "", [
      ...(figures.scored ? [["○", COLOUR.ink, "truth"]] : []),
      ...GRADES.slice(0, figures.scored ? undefined : POOR + 1).map(({ colour, name }) => [
        "●",
        colour,
        name,
      ]),
      ["◯", COLOUR.blue, "bound"],
      ["╱", COLOUR.blue, "peer whose grid was used"],
    ]);
  }

  get pixelsPerMetre() {
    return Math.min(this.canvas.clientWidth / this.extent[0], this.canvas.clientHeight / this.extent[1]);
  }

  show({ venue, device, second }) {
    if (venue !== this.venue) {
      // Without truth, a device that never had a fix has no place.
      const devices = devicesOf(venue).filter(({ worst }) => figures.scored || worst);
      Object.assign(this, { venue, devices, isMoved: false });
      this.corners = this.cornersOf(devices);
    }
    const present = this.devices.map((each) => stateAt(each, second)).filter(Boolean);
    this.states = new Map(present.map((state) => [state.device.id, state]));
    this.second = second;
    this.selected = this.states.get(device?.id);
    if (!this.isMoved) this.fit();
    this.draw();
  }

  cornersOf(devices) {
    const places = devices.flatMap(({ home, points }) =>
      points.map(([, east, north]) => [(home[0] + east) / 10, (home[1] + north) / 10]),
    );
    const [east, north] = [extremes(places, 0), extremes(places, 1)];
    return places.length ? [0, 1].map((k) => [east[k], north[k]]) : [[0, 0]];
  }

  // To the venue through the whole run, and to the selected fix if that lies outside it.
  fit() {
    const places = [...this.corners, this.selected?.fix ?? this.corners[0]];
    const spans = [extremes(places, 0), extremes(places, 1)];
    this.centre = spans.map(([low, high]) => (low + high) / 2);
    this.extent = spans.map(([low, high]) => 1.05 * (high - low) + 50);
  }

  // Brings the selected device and its fix into view, at the user's zoom if both fit.
  reveal() {
    const { truth, fix = truth } = this.selected ?? {};
    const isShown = () => this.above.shows(truth) && this.above.shows(fix);
    if (!truth || isShown()) return;
    this.centre = [0, 1].map((k) => (truth[k] + fix[k]) / 2);
    this.draw();
    if (isShown()) return;
    this.isMoved = false;
    this.fit();
    this.draw();
  }

  // Returns a function that puts the view back as it is.
  save() {
    const { centre, extent, isMoved } = this;
    return () => Object.assign(this, { centre, extent, isMoved }).drawSoon();
  }

  reset() {
    this.isMoved = false;
    this.fit();
    this.drawSoon();
  }

  pan(right, down) {
    const scale = this.pixelsPerMetre;
    this.centre = [this.centre[0] - right / scale, this.centre[1] + down / scale];
    this.isMoved = true;
    this.drawSoon();
  }

  zoom(factor, about) {
    const width = this.extent[0] / factor;
    if (factor > 1 ? width < ZOOM_RANGE_M[0] : width > ZOOM_RANGE_M[1]) return;
    const [right, down] = about
      ? [about[0] - this.canvas.clientWidth / 2, about[1] - this.canvas.clientHeight / 2]
      : [0, 0];
    this.pan(-right, -down);
    this.extent = this.extent.map((metres) => metres / factor);
    this.pan(right, down);
  }

  pick([x, y]) {
    const away = (place) => {
      const pixels = this.above.toPixels(place);
      return Math.hypot(pixels[0] - x, pixels[1] - y);
    };
    const distance = ({ truth, fix = truth }) => Math.min(away(truth), away(fix));
    const near = [...this.states.values()].filter((state) => distance(state) < 20);
    if (near.length) this.onPick(near.sort((a, b) => distance(a) - distance(b))[0].device);
  }

  drawSoon() {
    cancelAnimationFrame(this.request);
    this.request = requestAnimationFrame(() => this.draw());
  }

  draw() {
    const [above, scale, centre, { selected }] = [new Drawing("map"), this.pixelsPerMetre, this.centre, this];
    above.toPixels = ([east, north]) => [
      above.width / 2 + (east - centre[0]) * scale,
      above.height / 2 - (north - centre[1]) * scale,
    ];
    this.above = above;
    const states = [...this.states.values()];
    const drawBound = ({ fix, horizontal }, stroke, fill) => {
      if (fix) above.circle(fix, Math.max(horizontal.bound, 0) * scale, stroke, fill);
    };
    byId("link-count").textContent = "";
    if (byId("all-links").checked) {
      byId("link-count").textContent = `(${counted(this.drawLinks(states, COLOUR.blue + "18"))})`;
    }
    if (byId("all-bounds").checked) states.forEach((state) => drawBound(state, COLOUR.blue + "50", "#0000"));
    if (selected) {
      this.drawLinks([selected], COLOUR.blue + "48");
      drawBound(selected, COLOUR.blue, COLOUR.blue + "18");
    }
    const radius = scale < 0.4 ? 2 : 4;
    above.devices(states, selected, radius);
    const metres = roundStep(60 / scale);
    above.label(metres < 1000 ? `${metres} m` : `${metres / 1000} km`, 12, above.height - 17);
    above.pen.fillRect(12, above.height - 12, metres * scale, 2);
    this.drawSide(
      states.filter((state) => state === selected || above.shows(state.truth)),
      radius - 1,
    );
  }

  // Two devices that use each other's grids share one line. Returns the number of links, each way counted.
  drawLinks(states, stroke) {
    const drawn = new Map(states.map(({ device }) => [device.id, new Set()]));
    let links = 0;
    for (const state of states) {
      for (const id of peersOf(state)) {
        const peer = this.states.get(id) ?? (deviceById.has(id) && stateAt(deviceById.get(id), this.second));
        if (!peer) continue;
        ++links;
        if (drawn.get(id)?.has(state.device.id)) continue;
        drawn.get(state.device.id).add(id);
        this.above.segment(state.truth, peer.truth, stroke);
      }
    }
    return links;
  }

  drawSide(states, radius) {
    const side = new Drawing("side");
    if (!states.length) return;
    const [low, high] = extremes(
      states.flatMap(({ truth, fix = truth }) => [truth, fix]),
      2,
    );
    const step = roundStep(Math.max(high - low, 12) / 3);
    const [from, to] = [step * Math.floor(low / step - 0.2), step * Math.ceil(high / step + 0.2)];
    const y = (height) => side.height - 4 - ((height - from) / (to - from)) * (side.height - 18);
    side.toPixels = (place) => [this.above.toPixels(place)[0], y(place[2])];
    for (let height = from; height <= to; height += step) {
      side.pen.fillStyle = COLOUR.grid;
      side.pen.fillRect(0, y(height), side.width, 1);
      side.label(`${height} m`, 4, y(height) - 2);
    }
    const { fix, vertical } = this.selected ?? {};
    const end = (sign) => [fix[0], fix[1], fix[2] + sign * vertical.bound];
    if (fix) side.segment(end(-1), end(1), COLOUR.blue + "40", 14);
    side.devices(states, this.selected, radius);
  }
}
