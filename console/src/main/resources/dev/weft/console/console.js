// Signs the operator in and out, and keeps the page's parts polling.

import {forgetToken, isSignedIn, keepToken, tokenEvents} from './api.js';
import {$, make, redraw} from './dom.js';
import {forgetChoices, kept} from './kept.js';
import {deadlocks, listedLock, locks, threads} from './lists.js';
import {forgetObjects} from './objects.js';
import {drawHealth, overview} from './overview.js';
import {slow} from './slow.js';
import {choose, drawThread, stack} from './thread.js';
import {warnings} from './warnings.js';

const TICK_MILLIS = 200;

const lists = [deadlocks, threads, locks, slow];
const feeds = [overview, stack, listedLock, ...lists];
let wasStale = false;

function showTrouble(lines) {
  $('trouble').hidden = lines.length === 0;
  redraw('trouble', ...lines.map(line => make('div', '', line)));
}

// A hidden tab asks nothing of the cluster.
function tick() {
  $('login').hidden = isSignedIn();
  $('session').hidden = !isSignedIn();
  document.querySelector('main').hidden = !overview.report;
  if (!isSignedIn()) return;
  if (!document.hidden) feeds.forEach(feed => feed.poll());
  if (overview.isStale !== wasStale) drawHealth();
  wasStale = overview.isStale;
  for (const part of [$('tiles'), $('members'), $('objects')]) part.classList.toggle('stale', wasStale);
  for (const list of lists) list.card.classList.toggle('stale', wasStale || list.isStale);
  if (stack.isStale) drawThread();
  showTrouble(warnings(lists));
}

function signOut(...reasons) {
  forgetToken();
  choose(undefined);
  forgetChoices();
  forgetObjects();
  feeds.forEach(feed => feed.clear());
  drawHealth();
  showTrouble(reasons);
  tick();
  $('token').focus();
}

$('login').addEventListener('submit', event => {
  event.preventDefault();
  keepToken($('token').value);
  $('token').value = '';
  tick();
});
$('logout').addEventListener('click', () => signOut());
tokenEvents.addEventListener('rejected', ({detail: status}) => signOut(status === 403
  ? 'That is the dispatchers\' token, which only runs calls. Sign in with http.token.'
  : 'That is not this cluster\'s token.'));
document.addEventListener('threadchange', () => [stack, listedLock, ...lists].forEach(feed => feed.refreshSoon()));
document.addEventListener('visibilitychange', tick);

// The thread's panel sticks just below the header and its warnings, whose height varies.
new ResizeObserver(() => document.documentElement.style.setProperty('--top', `${$('top').offsetHeight}px`)).observe($('top'));

if (isSignedIn() && kept.thread) choose(kept.thread);
setInterval(tick, TICK_MILLIS);
tick();
$('token').focus();
