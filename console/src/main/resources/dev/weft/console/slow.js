// Draws where the time of calls goes.

import {brief, make, table} from './dom.js';
import {count, time} from './format.js';
import {listFeed} from './paging.js';
import {threadLink} from './thread.js';

export const slow = listFeed('slow', {by: 'by', minutes: 'minutes'}, 10, drawSlow);

// A row's key, and its first cell.
const named = name => [name, brief('object', name)];

// A bar's length is the total time, beside the longest in its table.
function bar(millis, longest) {
  const parts = {own: millis.own, onward: millis.onward, lock: millis.lock, wait: millis.waiting};
  const element = make('div', 'bar', ...Object.entries(parts).map(([name, part]) => {
    const piece = make('span', name);
    piece.style.width = `${100 * part / longest}%`;
    return piece;
  }));
  element.title = Object.entries(parts).map(([name, part]) => `${name} ${time(part)}`).join(', ');
  return element;
}

function drawSlow({by, methods, busiest, slowest}, limit) {
  const shown = millis => millis === 0 ? '–' : time(millis);
  const longest = times => Math.max(...times.map(millis => millis.total));
  const longestMean = longest(methods.map(method => method.meanMillis));
  table('methods', ['Method, mean times', '#Calls', '#Own', '#Onward', '#Lock', '#Wait', ''], methods.map(({type, method, calls, meanMillis: mean}) => [
    ...named(`${type}.${method}`), count(calls), ...[mean.own, mean.onward, mean.lock, mean.waiting].map(shown),
    bar(mean, longestMean)]), `No call with any ${by} time has ended lately.`);
  table('busiest', ["Objects with a large share of a method's time, mean times", '#Calls', '#Share', '#Own', '#Onward', '#Lock', '#Wait'],
    busiest.map(({type, key, method, calls, percent, meanMillis: mean}) => [
      ...named(`${type}[${key}].${method}`), count(calls), `${percent}%`, ...[mean.own, mean.onward, mean.lock, mean.waiting].map(shown)]),
    `No object has a large share of a method's ${by} time.`);
  const longestCall = longest(slowest.map(call => call.millis));
  const ranked = by === 'total' ? 'own' : by;
  table('slowest', ['Slowest calls', `#${ranked[0].toUpperCase()}${ranked.slice(1)}`, '#Total', '', 'On', 'Thread', '#Ago'], slowest.map(call => [
    ...named(`${call.type}[${call.key}].${call.method}`), shown(call.millis[ranked === 'wait' ? 'waiting' : ranked]),
    time(call.millis.total), bar(call.millis, longestCall), call.member, threadLink(call.thread), time(call.agoMillis)]),
    `No call has had over 1 ms of ${by} time.`);
  return [methods, busiest, slowest].some(rows => rows.length === limit);
}
