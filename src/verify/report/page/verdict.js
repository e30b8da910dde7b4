// The top of the page: the verdict, the headline figures, and the ways to the fixes that deserve a look.

const wrongFixes = figures.violations + figures.uncovered_violations;

function verdictText() {
  const { breaches, fixes, violations, uncovered_violations: uncovered, unchecked } = figures;
  const ofAll = (count) => `${counted(count)} of ${plural(fixes, "fix", "fixes")}`;
  return [
    violations && `${ofAll(violations)} broke a bound inside the integrity envelope.`,
    uncovered &&
      `${ofAll(uncovered)} broke a bound outside the integrity envelope, where Canopy promises nothing.`,
    ...unchecked,
    breaches
      ? `Breaches of a promise: ${counted(breaches)}.`
      : unchecked.length
        ? "The rest shows no broken promise."
        : "No promise was broken.",
    !figures.eligible_seconds && "The run is too short for rates and errors, which count from 30 s.",
  ]
    .filter(Boolean)
    .join(" ");
}

function verdictClass() {
  if (!figures.passed) return "failed";
  return wrongFixes || figures.unchecked.length ? "doubtful" : "passed";
}

function writeHeadline() {
  const cards = figures.scored
    ? [
        ["Good-fix rate", percent(figures.good_fix_rate)],
        ["Wrong fixes", counted(wrongFixes), wrongFixes],
        ["Error, p95", shown(figures.error_h_m.p95, 1, " m")],
        ["Height, p80", shown(figures.height_m, 1, " m")],
      ]
    : [];
  cards.push(
    ["Availability", percent(figures.availability)],
    ["Bound, p50", shown(figures.bound_h_m.p50, 1, " m")],
    ["Latency, p99", shown(figures.latency_ms.p99, 0, " ms")],
    ["Link, kbit/s", shown(figures.link_kbit_s.value, 0)],
  );
  if (figures.guests) cards.push(["Guests, good", percent(figures.guests.good_fix_rate)]);
  for (const [name, value, isBad] of cards) {
    const card = add(byId("headline"), "div");
    add(card, "dt", {}, name);
    add(card, "dd", isBad ? { class: "failed" } : {}, value);
  }
}

function writeJumps() {
  const jumps = byId("jumps");
  const [device] = worstFirst(map.devices);
  if (device?.worst) {
    const { second, value } = device.worst;
    const text = figures.scored
      ? `Worst fix: ${value.toFixed(2)} times its ${stateAt(device, second).breaksSoundBounds ? "sound " : ""}bound`
      : `Widest bound: ${value.toFixed(0)} m`;
    addLink(jumps, { device, second }, text).id = "worst";
  }
  const [violation] = findAll(map.devices, (point) => point[4] === VIOLATION);
  if (violation) addLink(jumps, violation, "First violation").id = "first-violation";
  const outage = figures.longest_outage_s;
  if (outage.value && deviceById.has(+outage.device)) {
    const start = { device: deviceById.get(+outage.device), second: outage.epoch - run.start_epoch };
    addLink(jumps, start, `Longest outage: ${outage.value} s`).id = "outage";
  }
  const [venue] = worstVenuesFirst;
  if (venues.length > 1 && venue.rate !== null) {
    const [worst] = devicesOf(venue).sort((a, b) => (a.rate ?? 2) - (b.rate ?? 2));
    const poor = findAll([worst], (point) => point[4] !== GOOD).findLast((found) => isIn(venue, found));
    const second = poor?.second ?? firstSecondOf(worst);
    addLink(jumps, { venue, device: worst, second }, `Worst venue: ${venue.name}, ${percent(venue.rate)}`).id =
      "worst-venue";
  }
}

function writeHeader() {
  document.title = byId("title").textContent = `Canopy: ${figures.scenario}`;
  byId("subtitle").textContent = `${run.text.split("\n")[0]}; ${plural(map.devices.length, "device")} in all`;
  Object.assign(byId("verdict"), { textContent: verdictText(), className: verdictClass() });
  for (const [promise, { count, examples }] of Object.entries(figures.broken)) {
    add(byId("breaches"), "li", {}, `${promise} (${count}): ${examples[0]}`);
  }
  writeJumps();
  writeHeadline();
  byId("text").textContent = run.text;
}
