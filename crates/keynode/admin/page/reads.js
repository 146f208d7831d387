// Which object versions clients have read since a leak, as `keyfall exposure` finds that in the access log.

/** @type {(object: LoggedObject, modified: string | null) => string} */
const identify = ({ bucket, key, version_id }, modified) => JSON.stringify([bucket, key, version_id, modified]);

/** @param {AccessRecord} record */
function readBy(record) {
  const { operation, status } = record;
  if (operation === "GetObject") return status < 300 ? record : undefined;
  // A copy that failed, or whose client hung up, may have been made all the same.
  const isCopy = (operation === "CopyObject" || operation === "UploadPartCopy") && (status < 300 || status >= 499);
  return isCopy ? record.objects.at(-1) : undefined;
}

export class Reads {
  /** @type {Set<string>} */
  #versions = new Set();
  hasGaps = false;

  /** @param {AccessLogPage} page */
  note({ records, gaps }) {
    this.hasGaps ||= gaps.length > 0;
    for (const record of records) {
      const object = readBy(record);
      if (object) this.#versions.add(identify(object, record.modified));
    }
  }

  /**
   * Null if no read is known, but one may be in a gap.
   * @param {ExposedVersion} version
   */
  include(version) {
    return this.#versions.has(identify(version, version.modified)) || (this.hasGaps ? null : false);
  }
}
