// The gateway's HTTP interface. The session lasts as long as the page, and a token as long as the tab.

import { byId } from "./dom.js";

let session;
let login;

export async function ask(question, signal) {
  // The browser may send a request twice by itself, and the gateway then knows it by this.
  const request_id = crypto.getRandomValues(new Uint32Array(4)).join("-");
  const answer = await call("v1/query", { ...question, session, request_id }, signal);
  if (question.as_of === undefined) session = answer.session;
  return answer;
}

export function forgetSession() {
  session = undefined;
}

/** Throws an error that has the gateway's `code`, if the gateway gave one. */
export async function call(path, body, signal) {
  for (;;) {
    const token = sessionStorage.getItem("token");
    const response = await fetch(path, {
      signal,
      headers: token ? { authorization: `Bearer ${token}` } : {},
      ...(body && { method: "POST", body: JSON.stringify(body) }),
    }).catch((error) => {
      throw signal?.aborted ? error : new Error("the gateway does not answer");
    });
    const reply = await response
      .text()
      .then(parse)
      .catch((error) => {
        throw signal?.aborted ? error : new Error("the answer broke off");
      });
    if (response.ok) return reply;
    if (response.status !== 401) throw Object.assign(new Error(), reply.error);
    if (token === sessionStorage.getItem("token")) await askForToken(token ? reply.error.message : "");
  }
}

/** An integer that a double cannot hold is kept as its digits. */
function parse(json) {
  const isRounded = (value) => Number.isInteger(value) && !Number.isSafeInteger(value);
  return JSON.parse(json, (_, value, context) => (isRounded(value) && context?.source) || value);
}

/** Requests that are refused together share one dialog. */
function askForToken(why) {
  return (login ??= new Promise((resolve) => {
    byId("login-why").textContent = why || "`tallyfold token create` makes one.";
    byId("login").onclose = () => {
      if (byId("token").checkValidity()) sessionStorage.setItem("token", byId("token").value.trim());
      byId("token").value = "";
      login = undefined;
      resolve();
    };
    byId("login").showModal();
  }));
}
