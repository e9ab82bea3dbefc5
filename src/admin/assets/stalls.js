// Stalls, from their events. Latency hides their duration, because a multipath client resends a waiting request.
import { formatSeconds } from "./format.js";

const MAX_NAME_COUNT = 10;

// `events` are newest first. A stall without an end lasts until `currentTime`.
export function listStalls(events, currentTime) {
  const stallEvents = events.filter(({ kind }) => kind === "stall");
  return stallEvents.flatMap(({ time, description }, index) => {
    if (!description.startsWith("the array is stalled")) return [];
    const [startTime, endTime] = [Date.parse(time), index > 0 ? Date.parse(stallEvents[index - 1].time) : currentTime];
    return { startTime, endTime, seconds: Math.max(1, (endTime - startTime) / 1000), isOver: index > 0, description };
  });
}

// `lastStall` is undefined, or an earlier stall, until the event of the current one is recorded.
export function describeCurrentStall(lastStall, volumes) {
  const duration = lastStall?.isOver === false ? ` for ${formatSeconds(lastStall.seconds)}` : "";
  const remainder = volumes.length > MAX_NAME_COUNT ? ` and ${volumes.length - MAX_NAME_COUNT} more` : "";
  const names = volumes.slice(0, MAX_NAME_COUNT).join(", ") + remainder;
  return `Stalled${duration}.` + (names ? ` Volumes affected: ${names}.` : "");
}
