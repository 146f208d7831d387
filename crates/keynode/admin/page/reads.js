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
  hasGaps = false;

  /**
   * Only these versions' ids are kept, so a log of any length fits.
   * @param {ListedVersion[]} versions
   */
  constructor(versions) {
    this.#unread = new Set(versions.flatMap(({ ids }) => ids));
  }

  /** @param {ReadIds} page */
  note({ ids, has_gaps }) {
    this.hasGaps ||= has_gaps;
    for (const id of idsIn(ids)) this.#unread.delete(id);
  }

  /**
   * Null if no read is known, but one may be in a gap.
   * @param {ListedVersion} version
   */
  include({ ids }) {
    return ids.some((id) => !this.#unread.has(id)) || (this.hasGaps ? null : false);
  }
}
