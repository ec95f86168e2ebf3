// The chosen thread: the links that choose it, its panel, and what can be done to it.
// The highlight, the title, the stack and the buttons all change in one step, so they are always of one thread.

import {api} from './api.js';
import {$, brief, keyed, make, named, pill, redraw} from './dom.js';
import {Feed} from './feed.js';
import {time} from './format.js';
import {keep} from './kept.js';

const ACTION_LIMIT_MILLIS = 45_000;

// The buttons rest for longer than a double click takes, since an answer can come between its two halves.
const REST_MILLIS = 1000;

let chosen;

// What had the focus when the panel was opened.
let opener;

// By thread ID: {busy, cancelled, message}.
const actions = new Map();

export const stack = new Feed(() => chosen && `threads/${encodeURIComponent(chosen)}`, 2000, drawThread);

export function threadLink(id) {
  if (!id) return '–';
  const link = keyed(id, make('button', id === chosen ? 'link chosen' : 'link', id));
  link.dataset.thread = id;
  return link;
}

// With no ID, this closes the panel.
export function choose(id) {
  chosen = id;
  keep({thread: id});
  for (const link of document.querySelectorAll('[data-thread]')) link.classList.toggle('chosen', link.dataset.thread === id);
  stack.clear();
  stack.refresh();
  drawThread();
}

// Takes the keyboard to the panel, which may be hundreds of links away.
export function chooseAndFocus(id) {
  if (!$('thread').contains(document.activeElement)) opener = document.activeElement;
  choose(id);
  $('title').focus();
}

function close() {
  const hadFocus = $('thread').contains(document.activeElement);
  choose(undefined);
  if (hadFocus) (opener?.isConnected ? opener : $('search')).focus({preventScroll: true});
}

export function drawThread() {
  const gone = [400, 404].includes(stack.error?.status);
  const shown = gone ? undefined : stack.report;
  const {busy = false, message} = actions.get(chosen) ?? {};
  if (!shown && [$('cancel'), $('kill')].includes(document.activeElement)) $('title').focus();
  for (const button of [$('cancel'), $('kill')]) Object.assign(button, {hidden: !shown, ariaDisabled: busy});
  $('close').hidden = !chosen;
  $('outcome').hidden = !message;
  $('thread').classList.toggle('open', Boolean(chosen));
  $('path').classList.toggle('stale', Boolean(shown) && stack.isStale);
  redraw('title', `Thread ${chosen ?? ''}`, ...shown?.thread.name ? [' · ', named(shown.thread.name)] : []);
  redraw('outcome', message);
  redraw('path', shown ? describePath(shown) : make('p', 'muted',
    chosen ? stack.error?.message ?? 'Looking for it…' : 'Choose a thread to see its path across the nodes.'));
}

function describePath({thread, path, moving, attempt}) {
  const awaits = thread.stateMillis == null ? null : make('p', '',
    `${thread.state === 'blocked' ? 'Queued' : 'Waiting'} ${time(thread.stateMillis)} for `, brief('object', thread.object),
    ...thread.holder ? [', held by ', threadLink(thread.holder)] : []);
  const step = ({member, object, locked, lines, missing}) => make('li', '',
    make('div', '', make('b', '', member), object && brief('object', object),
      locked ? pill('locked', 'warn') : null, missing ? pill('no answer', 'bad') : null),
    ...lines.toReversed().map(line => make('div', '', brief('frame', line))));
  return make('div', '',
    make('p', 'muted', pill(thread.state), thread.ageMillis == null ? ' began' : ` began ${time(thread.ageMillis)} ago`, ` on ${thread.origin}`),
    thread.death && make('p', 'bad', `Declared dead: ${thread.death}`),
    thread.attempt && make('p', '', 'It is a submission, whose present attempt is ', threadLink(thread.attempt)),
    thread.waitsFor && make('p', '', 'It is a submission, and has no thread now: ', make('bdi', '', thread.waitsFor)),
    awaits,
    thread.holds.length === 0 ? null : make('p', '', 'Holds', ...thread.holds.flatMap(hold => [' ', brief('object', hold.object)])),
    moving ? make('p', 'muted', 'It is moving, so this is only the start of its path.') : null,
    make('ol', '', ...path.map(step)),
    attempt && make('p', '', 'It is a retry, and waits for its present attempt, ', threadLink(attempt.thread.id)),
    attempt && describePath(attempt));
}

async function act(action) {
  const id = chosen;
  const state = actions.get(id) ?? {};
  const question = action === 'kill'
    ? `Kill thread ${id}? Its unreleased writes will be undone.`
    : state.cancelled && `Cancel thread ${id} again? That may cut its cleaning up short.`;
  if (state.busy || (question && !confirm(question))) return;
  state.cancelled ||= action === 'cancel';
  actions.set(id, Object.assign(state, {busy: true, message: `${action === 'kill' ? 'Killing' : 'Cancelling'} thread ${id}…`}));
  drawThread();
  const rest = new Promise(resolve => setTimeout(resolve, REST_MILLIS));
  state.message = await api(`threads/${encodeURIComponent(id)}/${action}`, {method: 'POST', limitMillis: ACTION_LIMIT_MILLIS}).then(
    answer => answer.message,
    error => `The ${action} of thread ${id} ${error.status < 500 ? 'was refused' : 'may or may not take effect'}: ${error.message}.`);
  drawThread();
  document.dispatchEvent(new Event('threadchange'));
  await rest;
  state.busy = false;
  drawThread();
}

document.addEventListener('click', event => {
  const id = event.target.closest('[data-thread]')?.dataset.thread;
  const byKeyboard = event.detail === 0;
  // The second half of a double click may land on a link that the first has brought up.
  if (id && event.detail < 2) (byKeyboard ? chooseAndFocus : choose)(id);
});
document.addEventListener('keydown', event => {
  if (event.key === 'Escape' && !event.target.matches('input, textarea')) close();
});
for (const action of ['cancel', 'kill']) {
  $(action).addEventListener('click', event => event.detail < 2 && act(action));
  $(action).addEventListener('keydown', event => event.repeat && event.key === 'Enter' && event.preventDefault());
}
$('close').addEventListener('click', close);
