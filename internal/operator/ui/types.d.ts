// The responses of api.go.

interface Page<Row> {
  first_index: number;
  end_index: number;
  rows: Row[];
  gap?: string;
  harmful_indexes?: number[];
}

interface HealthPage {
  problems: string[];
  warnings: string[];
}

interface LogPage extends Page<Summary> {
  log_name: string;
  log_id: string;
  simulation: boolean;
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
  domain: string;
  change?: { action: string; resource: string };
  endorsing_weight: number;
  rejecting_weight: number;
  threshold: number;
  total_weight: number;
  panel_size?: number;
  governance?: { operators: string[] | null; effects: string[] | null; escalation_index?: number };
}

interface Escalation extends Summary {
  state: "open" | "approved" | "denied";
}

interface EntryDetail extends Summary {
  content: string;
  log_size: number;
  validators: ValidatorVote[];
  votes: LineageVotes[];
  citations: Citation[];
  objections: { validator_count: number; cause: string; rationale?: string }[];
  resolution?: Summary;
  label?: Summary;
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
  wrong_endorsements: Distribution;
  wrong_rejections: Distribution;
  abstentions: Distribution;
}

interface Distribution {
  weights: number[];
  counts: number[];
  budget: number;
}
