// A venue's devices, the reasons why they had no fix or a poor one, and the hypotheses that set their bounds.

// Each cell is a text, or a function that fills it in.
function fillTable(id, headings, rows) {
  const table = byId(id);
  table.replaceChildren();
  const head = add(add(table, "thead"), "tr");
  for (const heading of headings) add(head, "th", { scope: "col" }, heading);
  const body = add(table, "tbody");
  for (const cells of rows) {
    const row = add(body, "tr");
    for (const cell of cells) typeof cell === "function" ? cell(add(row, "td")) : add(row, "td", {}, cell);
  }
  if (!rows.length) add(add(body, "tr"), "td", { colspan: headings.length }, "None");
}

function listDevices(venue, onPick) {
  const rank = (a, b) => b.wrong - a.wrong || (a.rate ?? 2) - (b.rate ?? 2);
  const rows = worstFirst(devicesOf(venue))
    .sort(rank)
    .map((device) => {
      const { worst } = device;
      const worstText =
        worst &&
        `${figures.scored ? worst.value.toFixed(2) : shown(worst.value, 0, " m")} at ${worst.second} s`;
      return [
        (cell) => (add(cell, "button", { type: "button" }, device.id).onclick = () => onPick(device)),
        percent(device.rate),
        ...(figures.scored
          ? [(cell) => add(cell, "span", { class: device.wrong ? "failed" : "" }, counted(device.wrong))]
          : []),
        worst ? (cell) => addLink(cell, { venue, device, second: worst.second }, worstText) : "no fix",
      ];
    });
  fillTable(
    "devices",
    ["Device", RATE_NAME, ...(figures.scored ? ["Wrong fixes", "Worst error / bound"] : ["Widest bound"])],
    rows,
  );
}

function listCounts(id, heading, counts, describe) {
  const rows = [...counts].sort((a, b) => b.eligible - a.eligible || b.all - a.all);
  fillTable(
    id,
    [heading, "Eligible", "In all"],
    rows.map(({ name, eligible, all }) => [(cell) => describe(cell, name), counted(eligible), counted(all)]),
  );
}

// The rows of the Causes tables in which a point of a device counts.
function causesOf(device, point) {
  const state = stateOfPoint(device, point);
  if (!state.fix) {
    const [status, code, sentence] = state.reason;
    return [`reason ${code || sentence || status}`];
  }
  const { isWide, isFarOff, hypothesis } = state.horizontal;
  const poor = isWide ? hypothesis || "unknown" : "";
  return [`hypothesis ${hypothesis}`, ...(isWide || isFarOff ? [`poor ${poor}`] : [])];
}

// Each name leads to its last case, since the first is mostly one of the warm-up.
function listCauses(venue) {
  const lastCase = new Map();
  for (const device of devicesOf(venue)) {
    for (const point of device.points) {
      if (device.stays.length > 1 && !isIn(venue, { device, second: point[0] })) continue;
      const [, code, sentence] = point[4] === NO_FIX ? map.reasons[point[5]] : [];
      for (const key of causesOf(device, point)) {
        if (!(lastCase.get(key)?.second >= point[0]))
          lastCase.set(key, { venue, device, second: point[0], sentence: code && sentence });
      }
    }
  }
  const describe =
    (kind, label = (name) => name || "not recorded") =>
    (cell, name) => {
      const found = lastCase.get(`${kind} ${name}`);
      if (!found) return cell.append(label(name));
      addLink(cell, found, label(name));
      if (found.sentence) add(cell, "div", { class: "note" }, found.sentence);
    };
  const poorLabel = (name) =>
    name ? `bound over ${limits.good_bound_m} m: ${name}` : `error over ${limits.good_error_m} m`;
  listCounts("reasons", "Seconds without a fix", venue.reasons, describe("reason"));
  listCounts("poor", "Fixes that were not good", venue.poor, describe("poor", poorLabel));
  listCounts(
    "hypotheses",
    "Hypothesis that set the horizontal bound",
    venue.hypotheses,
    describe("hypothesis"),
  );
}
