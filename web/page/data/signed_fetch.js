// Requests that give nothing to whoever has taken a stopped coordinator's port, and believe nothing
// from them. See "Signed requests" in docs/reference/http-api.md.
import { signature } from "./signature.js";

const [, ROOT, TOKEN] = location.pathname.match(/^(.*)\/view\/(\w+)\//);
const instances = new Map(); // by origin: "URL RANDOM", which names one coordinator's process

// `target` is a path and its query, which is signed decoded, since a proxy may spell it otherwise.
export async function signedFetch(origin, target, signal) {
  const { pathname, searchParams } = new URL(target.replaceAll("+", "%2B"), origin);
  searchParams.sort();
  const asked = [
    decodeURIComponent(pathname),
    ...Array.from(searchParams, (it) => it.join("=")),
  ].join(" ");
  for (let tries = 0; tries < 2; ++tries) {
    const nonce = crypto.getRandomValues(new Uint32Array(4)).join("-");
    const signed = signature(TOKEN, `quorra request ${instances.get(origin)} ${nonce} ${asked}`);
    const response = await fetch(`${origin}${ROOT}/view/${signed}.${nonce}${target}`, { signal });
    const proof = signature(TOKEN, `quorra answer ${signed}`);
    if (response.headers.get("Quorra-Proof") === proof) return response;
    if (response.status !== 401) throw new Error("the answer was not a coordinator's.");
    const { instance } = await response.json();
    if (mayBeAt(origin, instance)) instances.set(origin, instance);
  }
  const error = "this link is not for the study that is here now. `quorra view` prints one.";
  return Response.json({ error }, { status: 401 }); // its own words could be a stranger's
}

// A stranger could pass on what was signed for another coordinator. Only the page's own origin may
// be a tunnel, to that which has just served the page.
function mayBeAt(origin, instance) {
  if (typeof instance !== "string") return false;
  const originOf = (text) => new URL(text.split(" ")[0]).origin;
  const known = instances.get(origin) ?? (origin === location.origin ? instance : origin);
  return originOf(instance) === originOf(known);
}
