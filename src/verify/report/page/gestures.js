// Moves and zooms a view by mouse, touch and keyboard. A plain wheel or an upward swipe still scrolls the page.
// The view has pan(right, down), zoom(factor, [x, y]), reset(), save() and pick([x, y]), all in the element's pixels.

const ZOOM_STEP = 1.4;
const PAN_STEP_PIXELS = 40;
const TAP_PIXELS = 5;

function listenToPointers(element, view) {
  const pointers = new Map();
  let travelled = 0;
  let restore = null;
  const grip = () => {
    const [a, b = a] = pointers.values();
    return { middle: [(a[0] + b[0]) / 2, (a[1] + b[1]) / 2], spread: Math.hypot(a[0] - b[0], a[1] - b[1]) };
  };
  element.onpointerdown = (event) => {
    if (event.button !== 0) return;
    travelled = pointers.size ? Infinity : 0;
    restore = pointers.size ? null : view.save();
    pointers.set(event.pointerId, [event.offsetX, event.offsetY]);
    element.setPointerCapture(event.pointerId);
  };
  element.onpointermove = (event) => {
    if (!pointers.has(event.pointerId)) return;
    const before = grip();
    pointers.set(event.pointerId, [event.offsetX, event.offsetY]);
    const after = grip();
    const [right, down] = [0, 1].map((k) => after.middle[k] - before.middle[k]);
    travelled += Math.hypot(right, down);
    view.pan(right, down);
    if (before.spread && after.spread) view.zoom(after.spread / before.spread, after.middle);
  };
  element.onpointerup = (event) => pointers.delete(event.pointerId);
  // The browser takes a swipe over only after its first moves, which were meant for the page too.
  element.onpointercancel = (event) => {
    pointers.delete(event.pointerId);
    restore?.();
  };
  element.onclick = (event) => {
    if (travelled < TAP_PIXELS) view.pick([event.offsetX, event.offsetY]);
  };
}

function listenToKeys(element, view) {
  const actions = {
    "+": () => view.zoom(ZOOM_STEP),
    "=": () => view.zoom(ZOOM_STEP),
    "-": () => view.zoom(1 / ZOOM_STEP),
    0: () => view.reset(),
    ArrowLeft: () => view.pan(PAN_STEP_PIXELS, 0),
    ArrowRight: () => view.pan(-PAN_STEP_PIXELS, 0),
    ArrowUp: () => view.pan(0, PAN_STEP_PIXELS),
    ArrowDown: () => view.pan(0, -PAN_STEP_PIXELS),
  };
  element.onkeydown = (event) => {
    if (!actions[event.key] || event.ctrlKey || event.metaKey || event.altKey) return;
    event.preventDefault();
    actions[event.key]();
  };
  byId("zoom-in").onclick = actions["+"];
  byId("zoom-out").onclick = actions["-"];
  byId("reset").onclick = actions[0];
}

function listenToGestures(element, view) {
  listenToPointers(element, view);
  listenToKeys(element, view);
  // A touchpad's pinch also arrives as a wheel with Ctrl, in many small steps.
  element.onwheel = (event) => {
    if (!event.ctrlKey && !event.metaKey) return;
    event.preventDefault();
    view.zoom(ZOOM_STEP ** -Math.min(Math.max(event.deltaY / 40, -1), 1), [event.offsetX, event.offsetY]);
  };
}
