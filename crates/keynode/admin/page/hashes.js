// Checks an exposure list against its certificate's hashes. Browsers have no BLAKE3, and the page has no packages.

const BLOCK_BYTES = 64;
const CHUNK_BYTES = 1024;
const [CHUNK_START, CHUNK_END, PARENT, ROOT] = [1, 2, 4, 8];
const IV = [0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19];
const PERMUTATION = [2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8];
/**
 * The four columns of the state, and then its four diagonals.
 * @type {[number, number, number, number][]}
 */
const QUARTERS = [
  [0, 4, 8, 12],
  [1, 5, 9, 13],
  [2, 6, 10, 14],
  [3, 7, 11, 15],
  [0, 5, 10, 15],
  [1, 6, 11, 12],
  [2, 7, 8, 13],
  [3, 4, 9, 14],
];

/** @type {(words: number[], nth: number) => number} */
const at = (words, nth) => words[nth] ?? 0;
/** @type {(word: number, bits: number) => number} */
const rotated = (word, bits) => (word >>> bits) | (word << (32 - bits));

/** @type {(chain: number[], block: number[], counter: number, length: number, flags: number) => number[]} */
function compress(chain, block, counter, length, flags) {
  const v = [...chain, ...IV.slice(0, 4), counter, 0, length, flags];
  for (let round = 0; round < 7; round++) {
    QUARTERS.forEach(([a, b, c, d], nth) => {
      for (let half = 0; half < 2; half++) {
        v[a] = (at(v, a) + at(v, b) + at(block, 2 * nth + half)) | 0;
        v[d] = rotated(at(v, d) ^ at(v, a), half ? 8 : 16);
        v[c] = (at(v, c) + at(v, d)) | 0;
        v[b] = rotated(at(v, b) ^ at(v, c), half ? 7 : 12);
      }
    });
    block = PERMUTATION.map((from) => at(block, from));
  }
  return chain.map((_, nth) => at(v, nth) ^ at(v, nth + 8));
}

/** @type {(bytes: Uint8Array, firstChunk: number, root: number) => number[]} */
function hashTree(bytes, firstChunk, root) {
  if (bytes.length > CHUNK_BYTES) {
    let chunks = 1;
    while (2 * chunks * CHUNK_BYTES < bytes.length) chunks *= 2;
    const left = hashTree(bytes.subarray(0, chunks * CHUNK_BYTES), firstChunk, 0);
    const right = hashTree(bytes.subarray(chunks * CHUNK_BYTES), firstChunk + chunks, 0);
    return compress(IV, [...left, ...right], 0, BLOCK_BYTES, PARENT | root);
  }
  let chain = IV;
  for (let from = 0; from === 0 || from < bytes.length; from += BLOCK_BYTES) {
    const [block, words] = [bytes.subarray(from, from + BLOCK_BYTES), Array(16).fill(0)];
    block.forEach((byte, nth) => (words[nth >> 2] |= byte << (8 * (nth & 3))));
    const flags = (from === 0 ? CHUNK_START : 0) | (from + BLOCK_BYTES >= bytes.length ? CHUNK_END | root : 0);
    chain = compress(chain, words, firstChunk, block.length, flags);
  }
  return chain;
}

/** @type {(number: number, bytes: number) => number[]} */
const littleEndian = (number, bytes) =>
  Array.from({ length: bytes }, (_, nth) => Math.floor(number / 256 ** nth) % 256);

/**
 * In hexadecimal.
 * @param {Uint8Array} bytes
 */
export function blake3(bytes) {
  const hash = hashTree(bytes, 0, ROOT).flatMap((word) => littleEndian(word >>> 0, 4));
  return hash.map((byte) => byte.toString(16).padStart(2, "0")).join("");
}

/**
 * As docs/evidence.md lays them out.
 * @param {ExposedVersion} version
 */
function lastingFields({ bucket, key, version_id, size, modified, certain }) {
  const texts = [bucket, key, version_id].map((text) => new TextEncoder().encode(text));
  return Uint8Array.from([
    ...texts.flatMap((text) => [...littleEndian(text.length, 4), ...text]),
    ...littleEndian(size, 8),
    ...littleEndian(Date.parse(modified), 8),
    Number(certain),
  ]);
}

/** @type {(versions: ExposedVersion[], parts: ListPart[]) => Promise<boolean>} */
export async function matchesParts(versions, parts) {
  let from = 0;
  for (const part of parts) {
    const fields = new Blob(versions.slice(from, (from += part.versions)).map(lastingFields));
    if (blake3(new Uint8Array(await fields.arrayBuffer())) !== part.blake3) return false;
  }
  return from === versions.length;
}
