// The responses of api.go, lists.go and health.go.

/** The names of the badges that later entries give to an entry, by its index. */
type Marks = Record<number, string[] | undefined>;

interface Page {
  first_index: number;
  end_index: number;
  rows: Summary[];
  gap?: string;
  harmful_indexes?: number[];
  marks: Marks;
  search_gap?: string;
  approval_index?: number;
}

interface LogPage extends Page {
  log_name: string;
  log_id: string;
  simulation: boolean;
}

interface EscalationsPage {
  harmful_indexes?: number[];
  groups: { group: number; escalation_reason: string; lineages?: string[]; domain: string; client: string; plan: string; oldest_time: string; indexes: number[] }[] | null;
  gap?: string;
  rows: Summary[];
  marks?: Marks;
  older_count: number;
  commands?: string[];
}

interface HealthPage {
  problems: string[];
  warnings: string[];
  epoch: number;
  term: number;
  leader?: string;
  validator_count: number;
  quorum_size: number;
  ready_count: number;
  open_escalations: number;
  domains?: { name: string; state: string; threshold: number; total_weight: number; margin: number; profile_expires_at_ms?: number }[];
  lineages?: { name: string; state: string; validator_count: number; responsive_count: number; usable_count: number; quarantined_count: number }[];
  validators: ValidatorHealth[];
  slow: { validator: string; phase: string; description: string }[];
  decisions: DecisionLatency;
}

interface ValidatorHealth {
  name: string;
  lineage: string;
  endpoint: string;
  ready: boolean;
  has_fault: boolean;
  state: string;
  version: string;
  error?: string;
  log_size: number;
  lag_blocks: number;
  pending_proposals: number;
  latency: { judge_ms: number; disk_ms: number; round_trip_ms: number; host_delay_ms: number; decisions: DecisionLatency };
}

interface DecisionLatency {
  count: number;
  median_ms: number;
  p99_ms: number;
}

interface Summary {
  index: number;
  outcome: string;
  escalation_reason?: string;
  lineages?: string[];
  reason: string;
  proposal_id: string;
  time: string;
  client: string;
  caller?: string;
  domain: string;
  change?: { action: string; resource: string };
  endorsing_weight: number;
  rejecting_weight: number;
  threshold: number;
  total_weight: number;
  panel_size?: number;
  waived_lineage?: string;
  claim?: { claim_id: string; entry_indexes: number[] | null; note?: string };
  governance?: { operators: string[] | null; effects: string[] | null; escalation_index?: number };
}

interface Rationale {
  validator: string;
  lineage: string;
  verdict: string;
  text?: string;
  error?: string;
  awaits_dispersal?: boolean;
}

interface EntryDetail extends Summary {
  content: string;
  log_size: number;
  validators: ValidatorVote[];
  votes: LineageVotes[];
  citations: Citation[];
  evidence?: EvidenceItem[];
  objections: { validator_count: number; cause: string; rationale?: string }[];
  resolution?: Summary;
  label?: Summary;
  execution?: Summary[];
  denials?: Summary[];
  withdrawal?: string;
  unusability?: string;
  redaction?: string;
  marks?: string[];
  restriction?: Summary;
  commands?: string[];
  harmful: boolean;
  warnings?: string[];
}

interface ValidatorVote {
  validator: string;
  lineage: string;
  state: "endorse" | "reject" | "abstain" | "unconfirmed" | "missing" | "outside_panel" | "quarantined";
  reason?: string;
  counted: boolean;
}

interface LineageVotes {
  lineage: string;
  weight: number;
  endorsing: number;
  rejecting: number;
  rejection_budget: number;
  minimum: number;
}

interface EvidenceItem {
  name: string;
  kind: string;
  attestor?: string;
  excerpt: string;
  truncated?: boolean;
}

interface Citation {
  verdict: string;
  obligation?: string;
  validators: string[];
  lineages: string[];
  item: number;
  location: string;
  item_name?: string;
  attestor?: string;
  excerpt?: string;
  truncated?: boolean;
}

interface Calibration {
  domain: string;
  health: { state: string; cause?: string };
  profile: Profile | null;
  threshold: number;
  total_weight: number;
  byzantine_weight: number;
  panel_count: number;
  wrong_endorsements: Distribution;
  unusable_votes: Distribution;
  lineages: LineageCalibration[];
}

interface Profile {
  provenance: string;
  expires_at: string;
  delta: number;
  epsilon: number;
  harmful_cases: number;
  valid_cases: number;
}

interface LineageCalibration {
  lineage: string;
  weight: number;
  minimum: number;
  wrong_endorsements: Distribution;
  wrong_rejections: Distribution;
  abstentions: Distribution;
}

interface Distribution {
  weights: number[];
  counts: number[];
  budget: number;
}

interface ReportCell { text: string; indexes?: number[] }

interface ReportSection { title: string; verified: boolean; headings: string[]; rows: ReportCell[][]; notes: string[] | null; state?: string; summary?: string }

interface ReportPage { period: string; sections: ReportSection[] }
