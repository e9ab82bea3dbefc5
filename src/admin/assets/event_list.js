// The list of /v1/events.
import { makeElement, renderChildren } from "./elements.js";
import { formatCount, formatDateTime } from "./format.js";

function makeEvent({ time, kind, user, address, description, result, count }) {
  const source = address === null ? "" : `${user ?? "unauthenticated"} from ${address}: `;
  const outcome = (result === null ? "" : ` → ${result}`) + (count > 1 ? ` (${formatCount(count)} times)` : "");
  return makeElement(
    "div",
    `event ${kind}`,
    makeElement("span", "number muted", formatDateTime(time)),
    makeElement("span", "state", kind),
    makeElement("span", "name", source + description + outcome),
  );
}

export function renderEvents({ events, next_page: nextPage, errors }) {
  const notes = errors.map((error) => `The list is incomplete: ${error}.`);
  if (nextPage !== null) notes.push("For older events, run `vdarray events`.");
  if (events.length + notes.length === 0) notes.push("No events in this period.");
  renderChildren("events", ...events.map(makeEvent), ...notes.map((note) => makeElement("p", "muted name", note)));
}
