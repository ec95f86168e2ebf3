// Ties a list's feed to the controls on its card.

import {$} from './dom.js';
import {Feed} from './feed.js';

// Most lists make every member look at all its threads, so they are asked for less often than the counters.
export const EVERY_MILLIS = 7500;
const MAX_LIMIT = 100_000;

// The card has the ID NAME-card. For each parameter, controls gives the ID of its input.
// A list with a limit has a button NAME-more that doubles it, and draw(report, limit) says whether there is more.
// While narrowed() gives parameters, those are asked with in place of the controls'. All is then asked for, and draw keeps to the limit.
export function listFeed(name, controls, firstLimit, draw, narrowed = () => undefined) {
  const more = $(`${name}-more`);
  let limit = firstLimit;
  const query = () => new URLSearchParams([
    ...narrowed() ? Object.entries(narrowed()) : Object.entries(controls).map(([parameter, id]) => [parameter, $(id).value.trim()]),
    ...limit ? [['limit', narrowed() ? MAX_LIMIT : limit]] : []]);
  const feed = new Feed(() => `${name}?${query()}`, EVERY_MILLIS, ({report, error}) => {
    if (error) return;
    const hasMore = draw(report, limit);
    if (more) more.hidden = !hasMore || limit === MAX_LIMIT;
  });
  const changed = () => {
    limit = firstLimit;
    feed.refreshSoon();
  };
  for (const control of Object.values(controls).map($)) control.addEventListener(control.matches('select') ? 'change' : 'input', changed);
  more?.addEventListener('click', () => {
    limit = Math.min(2 * limit, MAX_LIMIT);
    feed.refresh();
  });
  return Object.assign(feed, {card: $(`${name}-card`)});
}
