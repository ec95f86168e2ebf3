// Sends requests to the console, with the token that this tab has been given.

// Hears "rejected", with the status as its detail, when the token is wrong or allows too little.
export const tokenEvents = new EventTarget();

export const isSignedIn = () => Boolean(sessionStorage.token);

// A header cannot hold every character, and a token has none of the others.
export const keepToken = token => sessionStorage.setItem('token', token.trim().replace(/[^!-~]/g, '?'));

export const forgetToken = () => sessionStorage.removeItem('token');

// An error has a status only if the console answered.
export async function api(path, {method = 'GET', limitMillis, parse = JSON.parse}) {
  const token = sessionStorage.token;
  let response, body;
  try {
    response = await fetch(`v1/${path}`,
      {method, headers: {Authorization: `Bearer ${token}`}, cache: 'no-store', signal: AbortSignal.timeout(limitMillis)});
    body = (response.ok ? parse : JSON.parse)(await response.text());
  } catch (cause) {
    throw new Error('the console does not answer', {cause});
  }
  if ([401, 403].includes(response.status) && token === sessionStorage.token) {
    tokenEvents.dispatchEvent(new CustomEvent('rejected', {detail: response.status}));
  }
  if (!response.ok) throw Object.assign(new Error(body.error), {status: response.status});
  return body;
}
