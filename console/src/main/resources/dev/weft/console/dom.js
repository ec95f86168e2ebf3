// Builds and updates the page's elements. Users' text only ever becomes text nodes and attribute values.

import {visible} from './format.js';

export const $ = id => document.getElementById(id);

const isShown = child => child != null && child !== false && child !== '';

export function make(tag, className, ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children.filter(isShown));
  return element;
}

export const pill = (text, tone = text) => make('span', `pill ${tone}`, text);

export const titled = (title, element) => Object.assign(element, {title: title ?? ''});

// By a class's simple name: the packages in which the page has met it.
const packages = new Map();

// Gives the package, the class and the rest.
const partsOf = name => name.match(/^((?:[a-z_]\w*\.)*)([^.[(]*)(.*)$/s).slice(1);

// Shows a Java name without its package, which is left to the tooltip. A redraw puts it back if another package has such a class.
export function brief(className, name) {
  if (name == null) return make('span', className, '–');
  const [home, type, rest] = partsOf(name);
  packages.set(type, (packages.get(type) ?? new Set()).add(home));
  return titled(name, make('span', `${className} brief`, visible(type + rest)));
}

function restorePackages(model) {
  for (const element of model.querySelectorAll('.brief')) {
    if (packages.get(partsOf(element.title)[1]).size > 1) element.textContent = visible(element.title);
  }
  return model;
}

// Shows a name that a user has chosen.
export const named = name => make('bdi', 'name', visible(name ?? '–'));

// An element with a key stands for one thing. No redraw uses it for another, so focus and clicks stay with that thing.
export function keyed(key, element) {
  element.dataset.key = key;
  return element;
}

// A row is its key, and then its cells. A heading that starts with # is that of a column of numbers.
export function table(id, headings, rows, whenEmpty) {
  const row = (tag, cells) =>
    make('tr', '', ...cells.map((cell, i) => make(tag, headings[i].startsWith('#') ? 'number' : '', cell)));
  redraw(id, rows.length === 0
    ? make('p', 'muted', whenEmpty)
    : make('table', '',
      row('th', headings.map(heading => heading.replace('#', ''))),
      ...rows.map(([key, ...cells]) => keyed(key, row('td', cells)))));
}

// Gives the element these children. Only what differs is changed, which keeps selected text, focus and scrolling.
// The given elements may be thrown away, so they must have no listeners.
export function redraw(id, ...children) {
  updateChildren($(id), restorePackages(make('div', '', ...children)));
}

function updateChildren(parent, model) {
  const unused = Map.groupBy([...parent.childNodes].reverse(), kindOf);
  const children = [...model.childNodes].map(wanted => {
    const existing = unused.get(kindOf(wanted))?.pop();
    return existing ? update(existing, wanted) : wanted;
  });
  unused.forEach(nodes => nodes.forEach(node => node.remove()));
  arrange(parent, children);
}

const kindOf = node => `${node.nodeName} ${node.dataset?.key ?? ''}`;

function update(node, model) {
  if (node.nodeType === Node.TEXT_NODE) {
    if (node.data !== model.data) node.data = model.data;
    return node;
  }
  node.getAttributeNames().filter(name => !model.hasAttribute(name)).forEach(name => node.removeAttribute(name));
  for (const {name, value} of model.attributes) {
    if (node.getAttribute(name) === value) continue;
    // The page's security policy lets a script set a style, but not as an attribute.
    if (name === 'style') node.style.cssText = value;
    else node.setAttribute(name, value);
  }
  updateChildren(node, model);
  return node;
}

// A node that is moved loses its focus and selection. So the one in use stays, and the others move around it.
function arrange(parent, children) {
  const inUse = [getSelection().anchorNode, document.activeElement];
  const fixed = children.find(child => inUse.some(node => child.contains(node)));
  let next = parent.firstChild;
  for (const child of children) {
    if (child === next || child === fixed) next = child.nextSibling;
    else parent.insertBefore(child, next);
  }
}
