// Which tenant is shown. A browser keeps its addresses after the token has gone, so none of them keeps a name.

/**
 * By the id in each entry of the history. It ends with the page, as the token does.
 * @type {Map<string, string>}
 */
const visits = new Map();

/** @param {string} hash */
const tenantIn = (hash) => new URLSearchParams(hash.slice(1)).get("tenant");

/** @type {(tenant: string, how: "pushState" | "replaceState") => void} */
function visit(tenant, how) {
  const id = crypto.randomUUID();
  visits.set(id, tenant);
  history[how]({ visit: id }, "", location.pathname);
}

/** Takes the name out of the address, if a link has put it there. */
export function chosenTenant() {
  const linked = tenantIn(location.hash);
  if (linked !== null) visit(linked, "replaceState");
  return visits.get(history.state?.visit);
}

/** @param {() => void} changed */
export function onChoice(changed) {
  addEventListener("popstate", changed);
  addEventListener("click", (click) => {
    const link = click.target instanceof Element ? click.target.closest("a[href^='#']") : null;
    const tenant = tenantIn(link?.getAttribute("href") ?? "");
    if (tenant === null || click.ctrlKey || click.metaKey || click.shiftKey) return;
    click.preventDefault();
    visit(tenant, "pushState");
    changed();
  });
}
