// Shows objects' saved states. It asks only when the operator does, since the nodes must read them.

import {api} from './api.js';
import {$, keyed, make, redraw} from './dom.js';
import {visible} from './format.js';
import {member, parseExactly, textOf} from './json.js';

const LIMIT_MILLIS = 30_000;
const FIRST_LIMIT = 20;
const MAX_LIMIT = 10_000;

// The one request whose answer is wanted.
let awaited;

// Gives {objects, more}, for a list or for one object. Each state is kept as it was written.
function parse(text) {
  const report = JSON.parse(text);
  const exact = parseExactly(text);
  const states = (member(exact, 'objects') ?? [exact]).map(object => member(object, 'state'));
  return {objects: (report.objects ?? [report]).map((object, i) => ({...object, state: states[i]})), more: report.more};
}

// A key is shown in quotes if it could be mistaken without them, and can be entered so.
const quoted = key => /^(?!")\S+(?: \S+)*$/.test(key) && visible(key) === key ? key : visible(JSON.stringify(key));

// With nothing entered, there is no key.
function entered(text) {
  try {
    return text.startsWith('"') ? JSON.parse(text) : text || undefined;
  } catch {
    return text;
  }
}

const say = (text, tone = 'muted') => redraw('objects', make('p', tone, text));

function draw({objects, more}) {
  if (objects.length === 0) return say('This class has no objects.');
  redraw('objects', more && make('p', 'muted', 'The class has more objects than these. Give a key, or use weft export.'), ...objects.map(({class: type, key, state, error}) => {
    const details = make('details', '',
      make('summary', '', make('b', '', make('bdi', '', quoted(key))), ' ', make('span', error ? 'bad' : 'muted', error ?? textOf(state).slice(0, 200))),
      make('pre', '', `${type}\n${error ?? textOf(state, 2)}`));
    details.open = objects.length === 1;
    return keyed(`${type}[${key}]`, details);
  }));
}

async function show(type, key, limit) {
  const request = awaited = {type, key, limit};
  $('objects-more').hidden = true;
  say('Reading…');
  const path = key !== undefined ? `object?${new URLSearchParams({class: type, key})}` : `objects?${new URLSearchParams({class: type, limit})}`;
  const {report, error} = await api(path, {limitMillis: LIMIT_MILLIS, parse}).then(report => ({report}), error => ({error}));
  if (request !== awaited) return;
  if (error) return say(error.message, 'bad');
  draw(report);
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
  show($('class').value.trim(), entered($('key').value), FIRST_LIMIT);
});
$('key').addEventListener('keydown', event => {
  if (event.key !== 'Enter' || event.shiftKey || event.isComposing) return;
  event.preventDefault();
  $('look').requestSubmit();
});
$('objects-more').addEventListener('click', () => show(awaited.type, awaited.key, Math.min(2 * awaited.limit, MAX_LIMIT)));

// These are only suggestions. If they cannot be had, the request for the objects says why.
$('class').addEventListener('focus', () => api('classes', {limitMillis: LIMIT_MILLIS}).then(
  ({classes}) => redraw('classes', ...classes.map(name => make('option', '', name))), () => {}));

forgetObjects();
