// The run's data, and the address of a selection.
//
// A device is {id, stays, starts, home, peers, points, wrong, worst, rate}. A stay is [first second, venue], and a
// start is a second from which it runs and has signal. Its points are in order of time, and each is
//   [second, east, north, height, grade, ...]  followed by
//   [reason]                                   without a fix, or
//   [error east, north, up, bound h, v, hypothesis h, v, limits passed, confidence, mask]  with one.
// A fix that breaks only a sound bound ends with those: [h, v].
// Lengths are decimetres, and east and north count from `home`. The mask picks from `peers`.

const run = JSON.parse(byId("run").textContent);
const { figures, map, limits } = run;
const deviceById = new Map(map.devices.map((device) => [device.id, device]));
const [wholeRun, ...venues] = run.venues;
const worstVenuesFirst = [...venues].sort((a, b) => (a.rate ?? 2) - (b.rate ?? 2));
const lastSecond = map.devices.reduce((last, { points }) => Math.max(last, points.at(-1)[0]), 0);
const RATE_NAME = figures.scored ? "Good-fix rate" : "Availability";

const GRADES = [
  { colour: COLOUR.none, name: "no fix" },
  { colour: COLOUR.good, name: figures.scored ? "good fix" : `bound of at most ${limits.good_bound_m} m` },
  { colour: COLOUR.poor, name: figures.scored ? "poor fix" : "wider bound" },
  { colour: COLOUR.uncovered, name: "wrong, outside the envelope" },
  { colour: COLOUR.wrong, name: "violation" },
];
const [NO_FIX, GOOD, POOR, WRONG_OUTSIDE_ENVELOPE, VIOLATION] = GRADES.keys();

const devicesOf = (venue) =>
  map.devices.filter((device) => venue === wholeRun || device.stays.some(([, name]) => name === venue.name));

function venueOf({ stays }, second) {
  const [, found] = stays.findLast(([first]) => first <= second) ?? stays[0];
  return venues.find(({ name }) => name === found);
}

const isIn = (venue, { device, second }) => venue === wholeRun || venueOf(device, second) === venue;

function stateOfPoint(device, [second, east, north, height, grade, ...rest]) {
  const truth = [(device.home[0] + east) / 10, (device.home[1] + north) / 10, height / 10];
  if (grade === NO_FIX) return { device, second, truth, grade, reason: map.reasons[rest[0]] };
  const [offEast, offNorth, offUp, boundH, boundV] = rest.slice(0, 5).map((length) => length / 10);
  const [hypothesisH, hypothesisV, passed, confidence, mask, soundH, soundV] = rest.slice(5);
  return {
    ...{ device, second, truth, grade, confidence, mask },
    breaksSoundBounds: passed & 16,
    fix: [truth[0] + offEast, truth[1] + offNorth, truth[2] + offUp],
    horizontal: {
      error: Math.hypot(offEast, offNorth),
      bound: boundH,
      soundBound: soundH / 10,
      hypothesis: map.hypotheses[hypothesisH],
      broken: passed & 1,
      isWide: passed & 4,
      isFarOff: passed & 8,
    },
    vertical: {
      error: Math.abs(offUp),
      bound: boundV,
      soundBound: soundV / 10,
      hypothesis: map.hypotheses[hypothesisV],
      broken: passed & 2,
    },
  };
}

// In a long run, the state of the last second that the page holds. Null while the device has no records.
function stateAt(device, second) {
  const { points } = device;
  let [low, high] = [0, points.length];
  while (low < high) {
    const middle = (low + high) >> 1;
    if (points[middle][0] <= second) low = middle + 1;
    else high = middle;
  }
  const point = points[low - 1];
  if (!point || second > points.at(-1)[0] || second - point[0] >= map.stride_s) return null;
  return stateOfPoint(device, point);
}

// `second`, if the device is present then, and otherwise the nearest second in which it is.
function secondWith(device, second) {
  if (stateAt(device, second)) return second;
  const away = ([each]) => Math.abs(each - second);
  return device.points.reduce((a, b) => (away(b) < away(a) ? b : a))[0];
}

function peersOf({ device, mask = "" }) {
  return device.peers.filter((_, k) => (parseInt(mask[k >> 2] ?? "0", 16) >> (k & 3)) & 1);
}

// Each {device, second} whose point passes the test, in order of time.
function findAll(devices, test) {
  const found = devices.flatMap((device) =>
    device.points.filter(test).map(([second]) => ({ device, second })),
  );
  return found.sort((a, b) => a.second - b.second || a.device.id - b.device.id);
}

const worstFirst = (devices) => [...devices].sort((a, b) => (b.worst?.value ?? -1) - (a.worst?.value ?? -1));

// A selection is {venue, device, second}. An empty venue in the address is the whole run.
function addressOf({ device, second, venue = venueOf(device, second) }) {
  return `#${new URLSearchParams({ venue: venue.name ?? "", device: device?.id ?? "", second })}`;
}

// What the address leaves out takes its default. So does what the run lacks, and `unknown` then lists it.
function selectionAt(hash) {
  const words = new URLSearchParams(hash.slice(1));
  const unknown = [];
  const look = (key, find) => {
    const found = words.get(key) ? find(words.get(key)) : undefined;
    if (words.get(key) && found === undefined) unknown.push(`${key} ${words.get(key)}`);
    return found;
  };
  let venue =
    words.get("venue") === "" ? wholeRun : look("venue", (text) => venues.find(({ name }) => name === text));
  const present = devicesOf(venue ?? wholeRun);
  const device =
    look("device", (text) => deviceById.get(+text)) ??
    present.find(({ id }) => id === run.featured) ??
    present[0];
  const second =
    look("second", (text) => (/^\d+$/.test(text) && +text <= lastSecond ? +text : undefined)) ??
    firstSecondOf(device);
  if (!present.includes(device) || !venue) venue = device ? venueOf(device, second) : wholeRun;
  return { venue, device, second, unknown };
}

// The worst wrong fix, or else a fix in the middle of the run.
function firstSecondOf(device) {
  if (device?.wrong) return device.worst.second;
  const fixes = findAll(device ? [device] : [], (point) => point[4] !== NO_FIX);
  return fixes[fixes.length >> 1]?.second ?? device?.points[0][0] ?? 0;
}

const addLink = (parent, selection, text) => add(parent, "a", { href: addressOf(selection) }, text);
