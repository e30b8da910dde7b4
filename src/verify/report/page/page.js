// Fills in the page, and ties the controls to the views.

const run = JSON.parse(byId("run").textContent);
const { figures, map } = run;
const slider = byId("time");
const view = new MapView(map, follow);
let timeline = null;
let player = null;

function writeHeader() {
  document.title = byId("title").textContent = `Canopy: ${figures.scenario}`;
  byId("subtitle").textContent = `${run.text.split("\n")[0]}; ${map.devices.length} devices in all`;
  const missing = figures.missing_machines.length;
  byId("verdict").classList.toggle("failed", !figures.passed);
  byId("verdict").textContent =
    (figures.breaches ? `Breaches of a promise: ${figures.breaches}.` : "No promise was broken.") +
    (missing ? ` ${missing} of ${figures.machines} machines are missing, and could not be checked.` : "") +
    (figures.scored ? "" : " No truth was given: errors are unknown, and colours follow the bounds alone.") +
    (figures.eligible_seconds ? "" : " The run is too short for rates and errors, which count from 30 s.");
  for (const [promise, { count, examples }] of Object.entries(figures.broken)) {
    add(byId("breaches"), "li", {}, `${promise} (${count}): ${examples[0]}`);
  }
  for (const [name, value] of [
    ["Good-fix rate", percent(figures.good_fix_rate)],
    ["Violations", figures.violations],
    ["Availability", percent(figures.availability)],
    ["Error, p95", shown(figures.error_h_m.p95, 1, " m")],
    ["Bound, median", shown(figures.bound_h_m.p50, 1, " m")],
    ["Latency, p99", shown(figures.latency_ms.p99, 0, " ms")],
    ["Link load", shown(figures.link_kbit_s.value, 0, " kbit/s")],
  ]) {
    const card = add(byId("headline"), "div");
    add(card, "dt", {}, name);
    add(card, "dd", {}, value);
  }
  byId("text").textContent = run.text;
}

function showMap() {
  view.draw();
  byId("detail").textContent = view.describeFollowed();
}

function showTime() {
  const second = slider.valueAsNumber * map.stride_s;
  byId("now").textContent = `${second} s, epoch ${run.start_epoch + second}`;
  view.step = slider.valueAsNumber;
  showMap();
  drawImages(run.images, second);
  timeline.mark(second);
}

function seek(second) {
  slider.value = Math.floor(second / map.stride_s);
  showTime();
}

function follow(device) {
  view.followed = device;
  byId("device").value = device.id;
  showMap();
}

// An index into map.venues, or -1 for all of them.
function chooseVenue(venue) {
  const devices = map.devices.filter((device) => venue < 0 || device.venue === venue);
  byId("venue").value = venue;
  view.fit(devices);
  if (!devices.includes(view.followed)) view.followed = devices.find((device) => stateOf(device, view.step)) ?? devices[0];
  if (view.followed) follow(view.followed);
}

function togglePlay() {
  clearInterval(player);
  const advance = () => seek(((slider.valueAsNumber + 1) % (+slider.max + 1)) * map.stride_s);
  player = player ? null : setInterval(advance, 200);
  byId("play").textContent = player ? "Pause" : "Play";
}

function drawAll() {
  drawBounds(run.plot, figures);
  timeline = new Timeline(run, seek);
  showTime();
}

function fillControls() {
  add(byId("venue"), "option", { value: -1 }, "All");
  const worstFirst = [...map.venues.entries()].sort(([, a], [, b]) => (a.good ?? 2) - (b.good ?? 2));
  for (const [k, { name, good }] of worstFirst) add(byId("venue"), "option", { value: k }, `${name} (${percent(good)})`);
  for (const { id } of map.devices) add(byId("device"), "option", { value: id }, id);
  slider.max = Math.max(Math.ceil(figures.duration_s / map.stride_s) - 1, 0);
  slider.value = view.step = Math.floor(slider.max / 2);
  slider.oninput = showTime;
  byId("play").onclick = togglePlay;
  byId("all-bounds").onchange = byId("all-links").onchange = showMap;
  byId("venue").onchange = (event) => chooseVenue(+event.target.value);
  byId("device").onchange = (event) => {
    view.followed = map.devices[event.target.selectedIndex];
    chooseVenue(view.followed.venue);
  };
}

document.body.classList.toggle("images-only", location.hash === "#images-only");
writeHeader();
fillControls();
view.followed = map.devices.find(({ id }) => id === run.images.device);
chooseVenue(view.followed?.venue ?? -1);
drawAll();
// Again, now that the plots have given the map its height.
showMap();
window.onresize = drawAll;
