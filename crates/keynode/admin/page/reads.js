// Which object versions clients have read since a leak. The key node decides what counts as a read.

const ID_BYTES = 16;

/**
 * In hexadecimal, as a version names its chunks.
 * @param {string} base64
 */
export function idsIn(base64) {
  const digits = Array.from(atob(base64), (byte) => byte.charCodeAt(0).toString(16).padStart(2, "0"));
  return Array.from({ length: digits.length / ID_BYTES }, (_, nth) =>
    digits.slice(nth * ID_BYTES, (nth + 1) * ID_BYTES).join(""),
  );
}

export class Reads {
  /** @type {Set<string>} */
  #unread;
  /** @type {Set<string>} */
  #undoubted;
  hasGaps = false;

  /**
   * Only these versions' ids are kept, so a log of any length fits.
   * @param {ListedVersion[]} versions
   */
  constructor(versions) {
    this.#unread = new Set(versions.flatMap(({ ids }) => ids));
    this.#undoubted = new Set(this.#unread);
  }

  /** @param {ReadIds} page */
  note({ ids, has_gaps, only_doubtful }) {
    this.hasGaps ||= has_gaps && !only_doubtful;
    for (const id of idsIn(only_doubtful ?? "")) this.#undoubted.delete(id);
    for (const id of idsIn(ids)) this.#unread.delete(id);
  }

  /**
   * Null if no read is known, but one may be in a gap or have a wrong date.
   * @param {ListedVersion} version
   */
  include({ ids }) {
    const isInDoubt = this.hasGaps || ids.some((id) => !this.#undoubted.has(id));
    return ids.some((id) => !this.#unread.has(id)) || (isInDoubt ? null : false);
  }
}
