// Holds the selection, and ties the controls and the address to the views.

const PLAY_STEP_MS = 200;
// Browsers refuse more than a few changes of address a second.
const ADDRESS_DELAY_MS = 300;

const slider = byId("time");
const view = new MapView((device) => select({ device }));
const timeline = new Timeline(seek);
const wrongCases = findAll(map.devices, (point) => point[4] >= WRONG_OUTSIDE_ENVELOPE);
let selection = {};
let player = null;
let addressTimer = null;

function writeAxis(id, title, { error, bound, soundBound, hypothesis, broken }) {
  const over = !broken ? "," : isNaN(soundBound) ? " over" : ` over sound bound ${soundBound.toFixed(1)} m,`;
  const errorText = figures.scored ? `error ${error.toFixed(1)} m${over} ` : "";
  const text = `${title}: ${errorText}bound ${bound.toFixed(1)} m${hypothesis ? ` (${hypothesis})` : ""}`;
  Object.assign(byId(id), { textContent: text, className: broken ? "failed" : "" });
}

function writeDetail({ device, second }) {
  const state = device && stateAt(device, second);
  const summary = byId("detail-state");
  for (const line of byId("detail").children) Object.assign(line, { textContent: "", className: "" });
  if (!device) return summary.append("No device was present for a whole second.");
  if (!state) return summary.append(`Device ${device.id} is not present at this time.`);
  add(summary, "i", { style: `color: ${GRADES[state.grade].colour}` }, "● ");
  summary.append(`Device ${device.id}${state.second === second ? "" : `, as of second ${state.second}`}: `);
  if (!state.fix) {
    const [status, code, sentence] = state.reason;
    summary.append(status.replace("_", " ") + (code ? ` (${code})` : ""));
    byId("detail-horizontal").textContent = sentence;
    return;
  }
  const grade = GRADES[state.grade].name + (state.breaksSoundBounds ? " of a sound bound" : "");
  summary.append(
    `${grade}, ${plural(peersOf(state).length, "peer")}, confidence ${state.confidence}%`,
  );
  writeAxis("detail-horizontal", "Horizontal", state.horizontal);
  writeAxis("detail-vertical", `Height ${state.fix[2].toFixed(1)} m`, state.vertical);
}

function showVenue({ venue }) {
  byId("venue").selectedIndex = venueChoices.indexOf(venue);
  byId("device").replaceChildren();
  for (const { id } of devicesOf(venue)) add(byId("device"), "option", { value: id }, id);
  for (const name of document.querySelectorAll(".venue-name")) name.textContent = venue.name ?? "all venues";
  timeline.drawVenue(venue);
  listDevices(venue, chooseDevice);
  listCauses(venue);
  listWaits(venue);
}

// Draws only what the change touches.
function show(next, before = selection) {
  selection = next;
  const { venue, device, second } = next;
  if (venue !== before.venue) showVenue(next);
  if (venue !== before.venue || device !== before.device) timeline.drawDevice(device);
  byId("device").value = device?.id;
  slider.value = second;
  byId("now").textContent = `${second} s`;
  byId("epoch").textContent = `epoch ${run.start_epoch + second}`;
  writeDetail(next);
  drawImages(next);
  view.show(next);
  timeline.mark(second);
  holdHeights();
}

// These panels change with every second. They never shrink, so that what lies below them stays in place.
const CHANGING_PANELS = ["detail", "images-panel"];

function holdHeights() {
  for (const panel of CHANGING_PANELS.map(byId))
    panel.style.minHeight = `${panel.getBoundingClientRect().height}px`;
  document.body.style.setProperty("--bar-height", `${byId("selection").offsetHeight}px`);
}

// Makes room for the tallest images from the start, though the selected second may have none.
function reserveHeights() {
  for (const panel of CHANGING_PANELS.map(byId)) panel.style.minHeight = "";
  const fullest = fullestFrame();
  if (fullest) drawImages(fullest);
  holdHeights();
}

function select(change) {
  show({ ...selection, ...change });
  byId("unknown").textContent = "";
  clearTimeout(addressTimer);
  addressTimer = setTimeout(() => history.replaceState(null, "", addressOf(selection)), ADDRESS_DELAY_MS);
}

function followAddress() {
  clearTimeout(addressTimer);
  const { unknown, ...next } = selectionAt(location.hash);
  byId("unknown").textContent = unknown.length ? `This run has no ${unknown.join(" and no ")}.` : "";
  show(next);
  view.reveal();
}

// Where a pixel is several seconds, a click near the start of an outage or a wrong fix lands on it.
// On the selected device's own plot, that is only ever one of its own. The device stays as it is.
function seek(second, secondsPerPixel, isOwnPlot) {
  const away = (found) => Math.abs(found.second - second);
  const isNear = (point) =>
    point[4] !== GOOD && point[4] !== POOR && Math.abs(point[0] - second) <= 3 * secondsPerPixel;
  const devices = isOwnPlot ? [selection.device].filter(Boolean) : devicesOf(selection.venue);
  const near = secondsPerPixel > 0.5 ? findAll(devices, isNear) : [];
  const own = near.filter(({ device }) => device === selection.device);
  const [found] = (own.length ? own : near).sort((a, b) => away(a) - away(b));
  const regular = Math.floor(Math.min(Math.max(second, 0), lastSecond) / map.stride_s) * map.stride_s;
  select({ second: found?.second ?? regular });
}

function chooseDevice(device) {
  select({ device, second: secondWith(device, selection.second) });
  view.reveal();
}

function chooseVenue(venue) {
  const devices = devicesOf(venue);
  const isPresent = (device) => stateAt(device, selection.second);
  select({
    venue,
    device: devices.includes(selection.device) ? selection.device : (devices.find(isPresent) ?? devices[0]),
  });
}

// The next one in time, or with a `direction` of -1 the last. It wraps round.
function goToWrongFix(direction) {
  const cases = direction > 0 ? wrongCases : [...wrongCases].reverse();
  const isBeyond = ({ second, device }) =>
    direction * (second - selection.second || device.id - selection.device.id) > 0;
  const found = cases.find(isBeyond) ?? cases[0];
  select({ ...found, venue: selection.venue === wholeRun ? wholeRun : venueOf(found.device, found.second) });
  view.reveal();
}

function togglePlay() {
  clearInterval(player);
  const advance = () => {
    const second = slider.valueAsNumber + map.stride_s;
    select({ second: second > lastSecond ? 0 : second });
  };
  player = player ? null : setInterval(advance, PLAY_STEP_MS);
  byId("play").textContent = player ? "Pause" : "Play";
}

const venueChoices = [wholeRun, ...worstVenuesFirst];

function fillControls() {
  for (const { name = "All", rate } of venueChoices)
    add(byId("venue"), "option", {}, `${name} (${percent(rate)})`);
  Object.assign(slider, { max: lastSecond, step: map.stride_s });
  slider.oninput = () => select({ second: slider.valueAsNumber });
  byId("play").onclick = togglePlay;
  byId("venue").onchange = (event) => chooseVenue(venueChoices[event.target.selectedIndex]);
  byId("device").onchange = (event) => chooseDevice(deviceById.get(+event.target.value));
  byId("all-bounds").onchange = byId("all-links").onchange = () => view.draw();
  byId("wrong-fixes").hidden = !wrongCases.length;
  byId("previous-wrong").onclick = () => goToWrongFix(-1);
  byId("next-wrong").onclick = () => goToWrongFix(1);
  byId("good-fix").textContent = figures.scored
    ? `A good fix is on time, within ${limits.good_error_m} m, and has a bound of at most ${limits.good_bound_m} m.`
    : "Without truth, a device is drawn at its own fixes.";
  byId("stride").textContent =
    map.stride_s > 1
      ? `The slider steps by ${map.stride_s} s. The page also holds each device's worst fix, and where its outages and wrong fixes begin.`
      : "";
}

// A link to the address that the page already has raises no event, though the selection may have moved on.
document.addEventListener("click", (event) => {
  const link = event.target.closest("a");
  // The address of an earlier selection must not overwrite the link's before the page has followed it.
  if (link) clearTimeout(addressTimer);
  if (link?.hash === location.hash) followAddress();
  if (link?.closest("#jumps")) byId("map").scrollIntoView({ block: "nearest" });
});

// The browser takes what lies under the bar for visible, and would leave the keyboard's focus there.
document.querySelector("main").addEventListener("focusin", ({ target }) => {
  const isHidden = target.getBoundingClientRect().top < byId("selection").getBoundingClientRect().bottom;
  if (isHidden && target.matches(":focus-visible")) target.scrollIntoView({ block: "nearest" });
});

document.body.classList.toggle("images-only", new URLSearchParams(location.hash.slice(1)).has("images-only"));
document.body.classList.toggle("no-images", !hasImages);
writeHeader();
fillControls();
reserveHeights();
followAddress();
drawBounds();
window.onhashchange = followAddress;

// A phone changes its height as it scrolls, which alters nothing here.
let drawnWidth = document.body.clientWidth;
window.onresize = () => {
  if (document.body.clientWidth === drawnWidth) return;
  drawnWidth = document.body.clientWidth;
  drawBounds();
  reserveHeights();
  show(selection, {});
};
