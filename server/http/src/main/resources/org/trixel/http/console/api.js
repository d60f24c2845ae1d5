// Calls the node that served the page. Messages are those of client.proto, in protobuf's JSON.
import { showError } from "./dom.js";

let calls = new AbortController();

export const session = {
  /** Kept for this tab only. */
  get token() {
    return sessionStorage.getItem("token");
  },
  /** Forgets all that the tab has kept for its last user. */
  set token(text) {
    sessionStorage.clear();
    sessionStorage.setItem("token", text);
  },
  /** Leaves nothing of the calls so far: no later reply, and no error. */
  endCalls() {
    showError("");
    calls.abort();
    calls = new AbortController();
  },
};

export const TIMEOUT = { timeoutMillis: 30_000 };

function checked(reply) {
  if (reply.error) throw Object.assign(new Error(reply.error.message), { code: reply.error.code });
  return reply;
}

export async function request(path, options) {
  const headers = { Authorization: `Bearer ${session.token}` };
  const response = await fetch(path, { ...options, headers, signal: calls.signal });
  if (!response.ok) checked(await response.json());
  return response;
}

export async function* stream(method, message = {}) {
  const { signal } = calls;
  const response = await request(`api/${method}`, { method: "POST", body: JSON.stringify(message) });
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  let rest = "";
  for (let read = await reader.read(); !read.done; read = await reader.read()) {
    const lines = (rest + read.value).split("\n");
    rest = lines.pop();
    for (const line of lines) {
      signal.throwIfAborted();
      yield checked(JSON.parse(line));
    }
  }
  signal.throwIfAborted();
}

export async function call(method, message) {
  return (await Array.fromAsync(stream(method, message))).at(-1);
}

export function float64s(base64) {
  return new Float64Array(Uint8Array.from(atob(base64), (byte) => byte.charCodeAt(0)).buffer);
}

export function attributesOf(owner) {
  const valueOf = ({ text, integers, numbers }) => text || [...integers, ...numbers].join(" ");
  return new Map(owner?.attributes.map((attribute) => [attribute.name, valueOf(attribute)]));
}
