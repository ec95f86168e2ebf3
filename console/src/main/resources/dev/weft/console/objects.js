// Shows objects' saved states. It asks only when the operator does, since the nodes must read them.

import {api} from './api.js';
import {$, keyed, make, redraw} from './dom.js';

const LIMIT_MILLIS = 30_000;
const FIRST_LIMIT = 20;
const MAX_LIMIT = 10_000;

// The one request whose answer is wanted.
let awaited;

// A long or a BigDecimal may have more digits than a number here.
const reviver = (_, value, context) => typeof value === 'number' && context ? JSON.rawJSON(context.source) : value;

const say = (text, tone = 'muted') => redraw('objects', make('p', tone, text));

function draw(objects) {
  if (objects.length === 0) return say('This class has no objects.');
  redraw('objects', ...objects.map(({class: type, key, state, error}) => {
    const details = make('details', '',
      make('summary', '', make('b', '', make('bdi', '', key)), ' ', make('span', error ? 'bad' : 'muted', error ?? JSON.stringify(state).slice(0, 200))),
      make('pre', '', `${type}\n${error ?? JSON.stringify(state, null, 2)}`));
    details.open = objects.length === 1;
    return keyed(`${type}[${key}]`, details);
  }));
}

async function show(type, key, limit) {
  const request = awaited = {type, key, limit};
  $('objects-more').hidden = true;
  say('Reading…');
  const path = key ? `object?${new URLSearchParams({class: type, key})}` : `objects?${new URLSearchParams({class: type, limit})}`;
  const {report, error} = await api(path, {limitMillis: LIMIT_MILLIS, reviver}).then(report => ({report}), error => ({error}));
  if (request !== awaited) return;
  if (error) return say(error.message, 'bad');
  draw(key ? [report] : report.objects);
  $('objects-more').hidden = !report.more || report.objects.length < limit || limit === MAX_LIMIT;
}

export function forgetObjects() {
  awaited = undefined;
  $('look').reset();
  $('objects-more').hidden = true;
  redraw('classes');
  say('Name a class to see its objects as they were last saved.');
}

$('look').addEventListener('submit', event => {
  event.preventDefault();
  show($('class').value.trim(), $('key').value, FIRST_LIMIT);
});
$('objects-more').addEventListener('click', () => show(awaited.type, awaited.key, Math.min(2 * awaited.limit, MAX_LIMIT)));

// These are only suggestions. If they cannot be had, the request for the objects says why.
$('class').addEventListener('focus', () => api('classes', {limitMillis: LIMIT_MILLIS}).then(
  ({classes}) => redraw('classes', ...classes.map(name => make('option', '', name))), () => {}));

forgetObjects();
