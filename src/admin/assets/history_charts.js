// The charts of /v1/history, with a mark for each failure, takeover, stall and refill.
import { getElement, makeSvgElement, renderChildren } from "./elements.js";
import { formatCompact, formatCount, formatDateTime, formatLatency, formatMinute, formatSeconds } from "./format.js";

const [LEFT, RIGHT_MARGIN, TOP, BOTTOM] = [52, 14, 16, 160];
const TICK_MINUTES = [1, 2, 5, 10, 15, 30, 60, 120, 180, 360, 720];
const MIN_TICK_SPACING = 56;
const TOUCH_RADIUS = 8;
const MARKED_KINDS = ["failure", "takeover", "stall", "refill"];

function makeLinearScale(values) {
  const peak = Math.max(2, ...values);
  const unit = 10 ** Math.floor(Math.log10(peak));
  const maximum = Math.ceil(peak / unit) * unit;
  return { ticks: [0, maximum / 2, maximum], getFraction: (value) => value / maximum, formatTick: formatCompact };
}

// One stall would flatten every other value on a linear scale.
function makeLogarithmicScale(values) {
  const lowest = Math.floor(Math.log10(Math.min(1e-3, ...values)));
  const highest = Math.ceil(Math.log10(Math.max(1e-2, ...values)));
  return {
    ticks: Array.from({ length: highest - lowest + 1 }, (_, index) => 10 ** (lowest + index)),
    getFraction: (value) => (Math.log10(value) - lowest) / (highest - lowest),
    formatTick: formatLatency,
  };
}

const CHARTS = [
  {
    id: "rate-chart",
    fields: { read: "reads_per_second", write: "writes_per_second" },
    makeScale: makeLinearScale,
    formatValue: formatCount,
  },
  {
    id: "latency-chart",
    fields: { waiting: "oldest_waiting_seconds", read: "read_p99_seconds", write: "write_p99_seconds" },
    makeScale: makeLogarithmicScale,
    showsStallDurations: true,
    formatValue: formatLatency,
  },
];

function makeTimeAxis(id, history) {
  const right = getElement(id).clientWidth - RIGHT_MARGIN;
  const [startTime, endTime] = [history.start_time, history.end_time].map(Date.parse);
  const getX = (time) => LEFT + ((right - LEFT) * (Math.min(time, endTime) - startTime)) / (endTime - startTime);
  return { right, startTime, endTime, getX };
}

function makeTimeLabels({ startTime, endTime, getX }) {
  const hasRoom = (minutes) => getX(startTime + 60000 * minutes) - LEFT >= MIN_TICK_SPACING;
  const step = 60000 * (TICK_MINUTES.find(hasRoom) ?? TICK_MINUTES.at(-1));
  const labels = [];
  for (let time = Math.ceil(startTime / step) * step; time <= endTime; time += step) {
    const x = getX(time);
    labels.push(
      makeSvgElement("line", { x1: x, x2: x, y1: BOTTOM, y2: BOTTOM + 4 }),
      makeSvgElement("text", { class: "time", x, y: BOTTOM + 16 }, formatMinute(time)),
    );
  }
  return labels;
}

function makeBand(className, { getX }, startTime, endTime, title) {
  const [x, width] = [getX(startTime), Math.max(2, getX(endTime) - getX(startTime))];
  const attributes = { class: className, x, width, y: TOP, height: BOTTOM - TOP };
  return makeSvgElement("rect", attributes, makeSvgElement("title", {}, title));
}

// The line breaks where an interval is missing or has no value. A single point is a dot.
function makeLine(points, intervalMs, getX, getY) {
  return points.map(({ time, value }, index) => {
    const position = `${getX(time + intervalMs / 2).toFixed(1)},${getY(value).toFixed(1)}`;
    return points[index - 1]?.time === time - intervalMs ? `L${position}` : `M${position}h0`;
  });
}

function renderChart({ id, fields, makeScale, formatValue, showsStallDurations }, history, events, allStalls) {
  const axis = makeTimeAxis(id, history);
  const intervalMs = 1000 * history.interval_seconds;
  const series = Object.entries(fields).map(([name, field]) => ({
    name,
    points: history.points
      .map(({ time, traffic }) => ({ time: Date.parse(time), value: traffic[field] }))
      .filter(({ value }) => value !== null),
  }));
  const stalls = allStalls
    .filter(({ startTime, endTime }) => endTime >= axis.startTime && startTime <= axis.endTime)
    .map((stall) => ({ ...stall, startTime: Math.max(stall.startTime, axis.startTime) }));
  const plottedStalls = showsStallDurations ? stalls : [];
  const scale = makeScale([
    ...series.flatMap(({ points }) => points.map(({ value }) => value)),
    ...plottedStalls.map(({ seconds }) => seconds),
  ]);
  const getY = (value) => BOTTOM - (BOTTOM - TOP) * scale.getFraction(value);
  renderChildren(
    id,
    ...history.gaps.map(({ start_time: start, end_time: end }) => {
      const title = `No data from ${formatDateTime(start)} to ${formatDateTime(end)}`;
      return makeBand("gap", axis, Date.parse(start), Date.parse(end), title);
    }),
    ...scale.ticks.flatMap((value) => [
      makeSvgElement("line", { x1: LEFT, x2: axis.right, y1: getY(value), y2: getY(value) }),
      makeSvgElement("text", { x: LEFT - 6, y: getY(value) + 4 }, scale.formatTick(value)),
    ]),
    ...makeTimeLabels(axis),
    ...series.map(({ name, points }) =>
      makeSvgElement("path", { class: name, d: makeLine(points, intervalMs, axis.getX, getY).join("") }),
    ),
    ...history.points.map(({ time, traffic }) => {
      const lines = Object.entries(fields).map(([name, field]) => `${name}: ${formatValue(traffic[field])}`);
      const title = [formatDateTime(time), ...lines].join("\n");
      return makeBand("interval", axis, Date.parse(time), Date.parse(time) + intervalMs, title);
    }),
    ...plottedStalls.map(({ startTime, endTime, seconds }) =>
      makeSvgElement("path", { class: "stall", d: `M${axis.getX(startTime)},${getY(seconds)}H${axis.getX(endTime)}` }),
    ),
    ...stalls.map(({ startTime, endTime, seconds, description }) =>
      makeBand("stall-band", axis, startTime, endTime, `Stall of ${formatSeconds(seconds)}\n${description}`),
    ),
    ...events
      .filter(({ kind }) => MARKED_KINDS.includes(kind))
      .filter(({ time }) => Date.parse(time) >= axis.startTime && Date.parse(time) <= axis.endTime)
      .map(({ kind, time, description }) =>
        makeSvgElement(
          "circle",
          { class: kind, cx: axis.getX(Date.parse(time)), cy: TOP - 10, r: 4 },
          makeSvgElement("title", {}, `${formatDateTime(time)}\n${description}`),
        ),
      ),
  );
}

// A touch screen shows no tooltips. A finger is imprecise, so a mark or a stall near it precedes an interval.
function findTitleNear(chart, clientX) {
  const getDistance = (element) => {
    const { left, right } = element.getBoundingClientRect();
    return Math.max(0, left - clientX, clientX - right) + (element.matches(".interval, .gap") ? TOUCH_RADIUS : 0);
  };
  const elements = [...chart.querySelectorAll("rect, circle")];
  return elements.sort((first, second) => getDistance(first) - getDistance(second))[0]?.textContent ?? "";
}

// A click on a chart calls `onSelect` with the time at that position and its description.
export function renderCharts(history, events, stalls, onSelect) {
  // A page whose controller does not respond gets no further history, and a phone can be rotated.
  window.onresize = () => renderCharts(history, events, stalls, onSelect);
  for (const chart of CHARTS) {
    renderChart(chart, history, events, stalls);
    getElement(chart.id).onclick = ({ currentTarget, clientX }) => {
      const { right, startTime, endTime } = makeTimeAxis(chart.id, history);
      const fraction = (clientX - currentTarget.getBoundingClientRect().left - LEFT) / (right - LEFT);
      onSelect(startTime + fraction * (endTime - startTime), findTitleNear(currentTarget, clientX));
    };
  }
}
