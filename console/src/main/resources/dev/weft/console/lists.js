// Draws the threads, the locks and the deadlocks.

import {$, brief, keyed, make, named, pill, redraw, table, titled} from './dom.js';
import {Feed} from './feed.js';
import {count, time, visible} from './format.js';
import {keep, kept} from './kept.js';
import {EVERY_MILLIS, listFeed} from './paging.js';
import {chooseAndFocus, threadLink} from './thread.js';

const THREAD_ID = /^\d+-\d+$/;

// How many of a lock's queue, and of its waiters, are named in its row.
const NAMED = 3;

// The lock's line that the threads are narrowed to, until their search is changed: {object, state}.
let listed = kept.listed;

// The most of a line that the console names.
const MOST_NAMED = 10_000;

// That lock, with its lines in their order. The threads are asked for after each answer, so that the two fit.
export const listedLock = new Feed(() => listed && `locks?${new URLSearchParams({object: listed.object, named: MOST_NAMED})}`,
  EVERY_MILLIS, () => threads.refresh());

// An object also finds threads that have only passed it, so a line needs all that it finds.
export const threads = listFeed('threads', {search: 'search', state: 'state'}, 50, drawThreads, () => listed);
export const locks = listFeed('locks', {object: 'object'}, 20, drawLocks);
export const deadlocks = listFeed('deadlocks', {}, undefined, drawDeadlocks);

// The lock names the first of its line. The others follow by how long they have been in it.
function inLine(found, {object, state}) {
  const lock = listedLock.report?.locks.find(each => each.object === object);
  const places = new Map((state === 'blocked' ? lock?.queue : lock?.waiters)?.map((id, place) => [id, place]));
  const placeOf = thread => places.get(thread.id) ?? places.size;
  return found.filter(thread => thread.object === object)
    .sort((one, other) => placeOf(one) - placeOf(other) || other.stateMillis - one.stateMillis);
}

function drawThreads(report, limit) {
  if (listed && !listedLock.report && !listedLock.error) return false;
  const found = listed ? inLine(report.threads, listed) : report.threads;
  const threads = found.slice(0, limit);
  const matching = listed ? found.length : report.matching;
  redraw('matching', `${count(threads.length)} of ${count(matching)}`);
  table('threads', ['ID', 'Name', 'State', 'On', 'Object', '#Locks', '#Age'], threads.map(thread => [
    thread.id, threadLink(thread.id), named(thread.name), pill(thread.state),
    thread.member ?? '–', brief('object', thread.waitsFor ?? thread.object), count(thread.holds.length), time(thread.ageMillis)]), 'No thread matches.');
  return matching > threads.length;
}

// Names the first threads of a line. A button lists them all among the threads.
function line(object, state, ids, total) {
  const rest = titled('List them all', make('button', 'link', `+${count(total - NAMED)}`));
  Object.assign(rest.dataset, {object, state});
  return total === 0 ? '–' : make('span', 'line', ...ids.slice(0, NAMED).map(threadLink), total > NAMED && rest);
}

function drawLocks({locks, moreLocks, hottest, moreHottest}) {
  const filtered = $('object').value.trim() !== '';
  table('locks', ['Lock', 'On', 'Holder', 'Queue, in order', '#Longest', 'In wait()'], locks.map(lock => [
    lock.object, brief('object', lock.object), lock.member, make('span', 'line', threadLink(lock.holder), lock.holderDead && pill('dead')),
    line(lock.object, 'blocked', lock.queue, lock.queued), time(lock.queued ? lock.queuedMillis : null),
    line(lock.object, 'waiting', lock.waiters, lock.waiting)]), `No ${filtered ? 'such ' : ''}lock is held or waited on.`);
  table('hottest', ['Hottest objects', 'On', '#Calls/s', '#Queued/s'], hottest.map(hot =>
    [hot.object, brief('object', hot.object), hot.member, count(hot.callsPerSecond), count(hot.queuedPerSecond)]),
    `No ${filtered ? 'such ' : ''}object is busy.`);
  return moreLocks || moreHottest;
}

function drawDeadlocks({deadlocks}) {
  const link = ({thread, name, object, member, millis}) => [
    make('div', '',
      make('div', '', threadLink(thread), ' ', make('b', '', named(name))),
      make('div', 'muted', `queued ${time(millis)} for `, brief('object', object), ` on ${member}`)),
    make('span', 'bad', '→')];
  $('deadlocks-card').hidden = deadlocks.length === 0;
  redraw('deadlocks',
    make('h2', '', deadlocks.length === 1 ? 'Deadlock' : `${count(deadlocks.length)} deadlocks`),
    ...deadlocks.map(({cycle, blockedBehind}) => keyed(cycle[0].thread, make('div', 'cycle', ...cycle.flatMap(link),
      make('span', 'muted', `back to ${cycle[0].thread}`, blockedBehind > 0 && `, with ${count(blockedBehind)} more behind`)))));
}

function list(line) {
  listed = line;
  keep({listed});
  listedLock.clear();
}

$('locks').addEventListener('click', event => {
  const {object, state} = event.target.dataset;
  if (!object) return;
  $('search').value = visible(object);
  $('state').value = state;
  $('search').dispatchEvent(new Event('input'));
  keep({state});
  list({object, state});
  $('search').focus();
});
$('search').addEventListener('input', () => list(undefined));
$('state').addEventListener('change', () => list(undefined));
$('search').addEventListener('keydown', event => {
  const text = $('search').value.trim();
  if (event.key === 'Enter' && (THREAD_ID.test(text) || threads.report?.threads.some(thread => thread.id === text))) chooseAndFocus(text);
});
document.addEventListener('keydown', event => {
  if (event.key !== '/' || event.target.matches('input, textarea')) return;
  event.preventDefault();
  $('search').focus();
  $('search').select();
});
