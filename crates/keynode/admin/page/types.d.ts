// The parts of the admin API's answers that the page reads. openapi.yaml describes them in full.

type Phase = "idle" | "sweeping" | "verifying" | "proven" | "erasing" | "done";
type Deletion = "emptying" | "emptied" | null;
type Tone = "good" | "busy" | "warn" | "bad" | "muted";

interface ClusterStatus {
  time: string;
  problems: Blocker[];
  warnings: Blocker[];
  leader: string;
  storage_nodes: number;
  storage_nodes_up: number;
  key_nodes: number;
  key_nodes_up: number;
  groups: number;
  groups_degraded: number;
  tenants: number;
  jobs_open: number;
  jobs_past_deadline: number;
  bytes_left: number;
}

interface Blocker {
  kind: string;
  node: string | null;
  object: string | null;
  advice: string;
}

interface TenantSummary {
  tenant: string;
  phase: Phase;
  active_version: number;
  paused: boolean;
  suspended?: boolean;
  deletion: Deletion;
}

interface TenantStatus {
  tenant: string;
  phase: Phase;
  job: number | null;
  routine: boolean;
  suspended: boolean;
  active_version: number;
  revoked_versions: number[];
  steering: { paused: boolean; limit_bytes_per_s: number | null };
  deadline: string | null;
  destroy_at: string | null;
  deadline_at_risk: boolean;
  bytes_left: number;
  bytes_done: number;
  bytes_per_s: number;
  seconds_left: number | null;
  nodes_clean: number;
  nodes_total: number;
  nodes_unknown: number;
  deletion: Deletion;
  nodes: NodeSweep[];
  blockers: Blocker[];
}

interface NodeSweep {
  node: string;
  clean: boolean;
  unknown: boolean;
  bytes_left: number;
  bytes_per_s: number;
  seconds_left: number | null;
}

interface NodeInfo {
  name: string;
  kind: "storage" | "key-voter" | "key-learner";
  address: string;
  zone: string;
  state: string;
  up: boolean;
  settled: boolean;
  silent_s: number;
  groups_unfilled: number;
  stored_bytes: number;
  foreground_p99_us: number;
  troubles: Record<string, string>;
  disks?: NodeInfo[];
  blockers: Blocker[];
}

interface KeyInfo {
  version: number;
  state: "active" | "retired" | "revoked" | "destroyed";
  fingerprint: string;
  created_at: string;
  revoked_at: string | null;
  revoked_by: string | null;
  destroyed_at: string | null;
}

interface CertificateSummary {
  serial: number;
  tenant: string;
  versions: number[];
  destroyed_at: string;
  disks_outstanding: number;
  disks_accounted_for: number;
  has_list: boolean;
  disks_stolen: number;
  routine: boolean;
}

interface AuditEntry {
  time: string;
  actor: string;
  action: string;
  version: number | null;
  count: number;
  purpose: string | null;
  detail: string;
}

interface AuditPage {
  entries: AuditEntry[];
  next: string | null;
}

interface Sample {
  from: string;
  until: string;
  measured_ms: number;
  bytes: number;
  read_p99_us: number | null;
  write_p99_us: number | null;
}

interface WorstWindow {
  p99_us: number;
  until: string;
}

interface JobLatency {
  worst_read: WorstWindow | null;
  worst_write: WorstWindow | null;
  measured_s: number;
  over_target_s: number;
  unmeasured_s: number;
}

interface Timeline {
  job: number | null;
  from: string | null;
  until: string | null;
  latency: JobLatency;
  samples: Sample[];
}

interface Health {
  name: string;
  ready: boolean;
  trouble: string | null;
}

interface Usage {
  bytes: number;
  record_bytes: number;
  objects: number;
  quota: { bytes: number | null; objects: number | null; requests_per_s?: number; bytes_per_s?: number };
}

interface ReadIds {
  ids: string;
  has_gaps: boolean;
  only_doubtful?: string | null;
  next: string | null;
}

interface ListPart {
  versions: number;
  blake3: string;
}

interface ExposedVersion {
  bucket: string;
  key: string;
  version_id: string;
  modified: string;
  certain: boolean;
  size: number;
  held: boolean;
  chunks: string[] | null;
  late: boolean;
}

interface ExposurePage {
  job: number;
  next: string | null;
  since: string | null;
  lacks_marks: boolean;
  predates_restore: boolean;
  versions: ExposedVersion[];
  read_ids: string;
  parts: ListPart[] | null;
}

/** With each id by which a read of it is known. */
interface ListedVersion {
  version: ExposedVersion;
  ids: string[];
}

interface FoundKey {
  tenant: string;
  key: KeyInfo;
}

// What the page's charts and tiles are drawn from.

interface Scale {
  ticks: number[];
  share: (value: number) => number;
}

interface Chart {
  title: string;
  format: (value: number) => string;
  scale: (most: number) => Scale;
  series: { name: string; tone: Tone; value: (sample: Sample) => number | null }[];
  limit?: number;
}

interface Tile {
  node: NodeInfo;
  state: string;
  tone: Tone;
  text: string;
  rank: number;
  disks: Tile[];
}
