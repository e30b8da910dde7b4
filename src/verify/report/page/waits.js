// A rider's figures: the rates at any age, and the waits at each start, such as a train's stop, and the lost seconds.

const WAIT_CAUSES = { entry: "Start", return: "Back from a fault", signal: "Signal back" };

const waitStarts = map.devices.flatMap((device) =>
  (device.starts ?? []).map((from) => ({ device, from, venue: venueOf(device, from) })),
);

const waitText = (wait) => (wait === "inf" ? "never" : shown(wait, 1, " s"));

// An infinite wait fills the bar.
function addWaitBar(cell, { p50, p90 }, fullS) {
  const bar = add(cell, "div", { class: "bar", "aria-hidden": true });
  for (const wait of [p90, p50]) {
    const element = add(bar, "i", wait === "inf" ? { class: "never" } : {});
    element.style.width = `${wait === "inf" ? 100 : (100 * wait) / fullS}%`;
  }
}

function addStartLabel(cell, start, selected) {
  const place = selected === wholeRun && venues.length > 1 ? `${start.venue}: ` : "";
  if (start.at_s === null) return cell.append(`${place}Later arrivals`);
  const second = Math.floor(start.at_s);
  const isOfStart = (venue) =>
    selected === wholeRun ? venue.copy_of === start.venue && !venue.of_guests : venue === selected;
  // The device whose own wait begins nearest to that time.
  const away = (found) => Math.abs(found.from - start.at_s);
  const [found] = waitStarts
    .filter(({ venue, from }) => from >= second && isOfStart(venue))
    .sort((a, b) => away(a) - away(b));
  const text = `${place}${WAIT_CAUSES[start.cause]} at ${+start.at_s.toFixed(1)} s`;
  addLink(cell, { venue: selected, ...found, second }, text);
}

function listLostSeconds(riders) {
  byId("ledger-panel").hidden = !figures.scored;
  const points = (share) => (share ? percent(share) : "");
  fillTable(
    "ledger",
    ["Cause", "Strict", "Forced", "Sound", "Try"],
    (riders?.lost_seconds ?? []).map(({ cause, strict, forced, sound, remedy }) => [
      cause,
      ...[strict, forced, sound].map(points),
      remedy,
    ]),
  );
}

// The checker counts a venue with all its copies.
function listWaits(venue) {
  byId("waits-panel").hidden = !figures.scored;
  const source = venue.of_guests ? figures.guests : figures;
  const riders = venue === wholeRun ? figures : source.riders_by_venue[venue.copy_of];
  listLostSeconds(riders);
  byId("any-age").textContent = riders
    ? `${venue.copy_of === venue.place ? "" : `All copies of ${venue.copy_of}. `}` +
      `Any-age rate ${percent(riders.any_age_rate)}, sound rate ${percent(riders.sound_rate)}. ` +
      `Median wait ${waitText(riders.wait_s.p50)}, 90th percentile ${waitText(riders.wait_s.p90)}.`
    : "";
  const starts = source.waits_by_start.filter((start) => venue === wholeRun || start.venue === venue.copy_of);
  const finite = starts.flatMap(({ wait_s }) => [wait_s.p50, wait_s.p90]).filter((wait) => wait !== "inf");
  const fullS = 1.1 * finite.reduce((a, b) => Math.max(a, b), 10);
  fillTable(
    "waits",
    ["Start", "Waits", "Median", "90%", "Never"],
    starts.map((start) => [
      (cell) => {
        addStartLabel(cell, start, venue);
        addWaitBar(cell, start.wait_s, fullS);
      },
      counted(start.wait_s.count),
      waitText(start.wait_s.p50),
      waitText(start.wait_s.p90),
      counted(start.wait_s.infinite),
    ]),
  );
}
