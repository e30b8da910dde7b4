// The map. A device is {id, venue, home, first_step, peers, points}, with a point for each step of the slider:
//   [east, north, 0, reason]                                                without a fix, or
//   [east, north, grade, error east, error north, bound, confidence, mask]  with one.
// Lengths are decimetres, and east and north count from `home`. The mask picks from `peers`.

const GRADES = [
  { colour: COLOUR.none, name: "no fix" },
  { colour: COLOUR.good, name: "good fix" },
  { colour: COLOUR.poor, name: "other fix" },
  { colour: COLOUR.wrong, name: "outside its bound" },
];
// More links than this are a smear, and slow to draw.
const MAX_LINKS = 5000;

function stateOf(device, step) {
  const point = device.points[step - device.first_step];
  if (!point) return null;
  const truth = [(device.home[0] + point[0]) / 10, (device.home[1] + point[1]) / 10];
  if (point[2] === 0) return { device, truth, grade: 0, reason: point[3] };
  const [, , grade, east, north, bound, confidence, mask] = point;
  const fix = [truth[0] + east / 10, truth[1] + north / 10];
  return { device, truth, grade, fix, error: Math.hypot(east, north) / 10, bound: bound / 10, confidence, mask };
}

function peersOf({ device, mask = "" }) {
  return device.peers.filter((_, k) => (parseInt(mask[k >> 2] ?? "0", 16) >> (k & 3)) & 1);
}

class MapView {
  constructor(map, onPick) {
    Object.assign(this, { map, canvas: byId("map"), centre: [0, 0], extent: [100, 100], step: 0, followed: null });
    this.pen = this.canvas.getContext("2d");
    this.listen(onPick);
    setKey("map-key", "", [
      ["○", COLOUR.ink, "truth"],
      ...GRADES.map(({ colour, name }) => ["●", colour, name]),
      ["◯", COLOUR.blue, "bound"],
      ["╱", COLOUR.blue, "peer whose grid was used"],
    ]);
  }

  get pixelsPerMetre() {
    return Math.min(this.canvas.clientWidth / this.extent[0], this.canvas.clientHeight / this.extent[1]);
  }

  toPixels([east, north]) {
    const { scale, width, height } = this.frame;
    return [width / 2 + (east - this.centre[0]) * scale, height / 2 - (north - this.centre[1]) * scale];
  }

  fit(devices) {
    const [low, high] = [[Infinity, Infinity], [-Infinity, -Infinity]];
    for (const device of devices) {
      for (const point of device.points) {
        for (const k of point ? [0, 1] : []) {
          low[k] = Math.min(low[k], (device.home[k] + point[k]) / 10);
          high[k] = Math.max(high[k], (device.home[k] + point[k]) / 10);
        }
      }
    }
    if (low[0] > high[0]) return;
    this.centre = [0, 1].map((k) => (low[k] + high[k]) / 2);
    this.extent = [0, 1].map((k) => 1.05 * (high[k] - low[k]) + 50);
  }

  listen(onPick) {
    const { canvas } = this;
    let dragged = 0;
    const move = (right, down) => {
      this.centre = [this.centre[0] + right / this.pixelsPerMetre, this.centre[1] - down / this.pixelsPerMetre];
    };
    canvas.onpointerdown = () => (dragged = 0);
    canvas.onpointermove = (event) => {
      if (event.buttons !== 1) return;
      dragged += Math.hypot(event.movementX, event.movementY);
      move(-event.movementX, -event.movementY);
      this.draw();
    };
    canvas.onwheel = (event) => {
      event.preventDefault();
      const [right, down] = [event.offsetX - canvas.clientWidth / 2, event.offsetY - canvas.clientHeight / 2];
      const factor = event.deltaY > 0 ? 1.25 : 0.8;
      if (this.extent[0] * factor < 5 || this.extent[0] * factor > 1e7) return;
      move(right, down);
      this.extent = this.extent.map((metres) => metres * factor);
      move(-right, -down);
      this.draw();
    };
    canvas.onclick = (event) => {
      const distance = ({ truth }) => {
        const [x, y] = this.toPixels(truth);
        return Math.hypot(x - event.offsetX, y - event.offsetY);
      };
      const near = [...this.states.values()].filter((state) => distance(state) < 20);
      if (dragged < 4 && near.length) onPick(near.sort((a, b) => distance(a) - distance(b))[0].device);
    };
  }

  draw() {
    const { canvas, pen } = this;
    this.frame = { scale: this.pixelsPerMetre, width: canvas.clientWidth, height: canvas.clientHeight };
    canvas.width = this.frame.width * devicePixelRatio;
    canvas.height = this.frame.height * devicePixelRatio;
    pen.scale(devicePixelRatio, devicePixelRatio);
    const present = this.map.devices.map((device) => stateOf(device, this.step)).filter(Boolean);
    this.states = new Map(present.map((state) => [state.device.id, state]));
    const visible = present.filter(({ truth }) => {
      const [x, y] = this.toPixels(truth);
      return x > -50 && y > -50 && x < this.frame.width + 50 && y < this.frame.height + 50;
    });
    const followed = this.states.get(this.followed?.id);
    if (byId("all-links").checked) this.drawLinks(visible, COLOUR.blue + "14");
    if (byId("all-bounds").checked) visible.forEach((state) => this.drawBound(state, COLOUR.blue + "50", "#0000"));
    if (followed) {
      this.drawLinks([followed], COLOUR.blue + "48");
      this.drawBound(followed, COLOUR.blue, COLOUR.blue + "18");
    }
    const radius = this.frame.scale < 0.4 ? 2 : 4;
    visible.sort((a, b) => a.grade - b.grade).forEach((state) => this.drawDevice(state, state === followed ? 6 : radius));
    this.drawScale();
  }

  circle(place, radius, stroke, fill) {
    const { pen } = this;
    pen.beginPath();
    pen.arc(...this.toPixels(place), radius, 0, 2 * Math.PI);
    Object.assign(pen, { strokeStyle: stroke, fillStyle: fill });
    pen.fill();
    pen.stroke();
  }

  segment(from, to, stroke) {
    const { pen } = this;
    pen.beginPath();
    pen.moveTo(...this.toPixels(from));
    pen.lineTo(...this.toPixels(to));
    pen.strokeStyle = stroke;
    pen.stroke();
  }

  drawLinks(states, stroke) {
    let drawn = 0;
    for (const state of states) {
      if (drawn > MAX_LINKS) return;
      for (const id of peersOf(state)) {
        if (this.states.has(id)) this.segment(state.truth, this.states.get(id).truth, stroke);
        ++drawn;
      }
    }
  }

  drawBound({ fix, bound }, stroke, fill) {
    if (fix) this.circle(fix, Math.max(bound, 0) * this.frame.scale, stroke, fill);
  }

  drawDevice({ truth, fix, grade }, radius) {
    const { colour } = GRADES[grade];
    this.circle(truth, radius, COLOUR.ink, fix ? "#fff" : colour);
    if (!fix) return;
    this.segment(truth, fix, colour);
    this.circle(fix, 0.7 * radius, colour, colour);
  }

  drawScale() {
    const { pen, frame } = this;
    const metres = roundStep(60 / frame.scale);
    Object.assign(pen, { fillStyle: COLOUR.ink, font: "11px system-ui, sans-serif" });
    pen.fillRect(12, frame.height - 12, metres * frame.scale, 2);
    pen.fillText(metres < 1000 ? `${metres} m` : `${metres / 1000} km`, 12, frame.height - 17);
  }

  describeFollowed() {
    if (!this.followed) return "No device was present for a whole second.";
    const state = this.states.get(this.followed.id);
    const name = `Device ${this.followed.id}`;
    if (!state) return `${name} is not present at this time.`;
    if (!state.fix) return `${name}, ${this.map.reasons[state.reason]}`;
    return (
      `${name}, ${GRADES[state.grade].name}: error ${state.error.toFixed(1)} m, bound ${state.bound.toFixed(1)} m, ` +
      `confidence ${state.confidence}%, ${peersOf(state).length} peers`
    );
  }
}
